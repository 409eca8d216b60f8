# D32: assignments confused domains with equal desktop IDs

Release 0.5.0 replaced the mechanisms below with [domain settings](domain-settings.md), and every case named here now passes.

**Found by** two independent reviews by a model, of desktops and of the operator's tools.

**Symptom.** `desktop reset ID --image --force` made another host's domain boot a staged version. Any such reset also erased that
domain's own assignment.

**Cause.** The command read the owner after `--force` had cleared it, and an empty UUID matches every domain. The catalog kept one
assignment for each ID.

**Fix.** The order names the owner from before the reset, and the catalog keeps an assignment for each domain.

A desktop without an owner has no UUID, so its order names its [creation ID](bug-d45-leftover-desktop-image.md) instead.

**Cost.** A desktop from release 0.3.0 has no such ID. Without an owner it gets the image only on its host, and the command warns.
Agents of that release ignore an order for a creation ID, and keep only the last assignment.
After `--force`, a domain with a new UUID gets the image only on that host.

**Tests.** The fault cases `forced_reset_assigns_other_domain`, `assignment_confuses_equal_desktop_ids` and
`ownerless_assignment_reaches_other_domain`, and `test_libvirt_migration.py`.

## Follow-up

An independent review by a model of that fix found two regressions.

- **The order missed the domain if its XML had another creation ID,** as after `desktop delete` and `create`. The command now looks for the one defined domain
  that uses the desktop, and prefers it to a former owner (`ownerless_assignment_misses_domain`). A creation ID that is derived from the host was rejected,
  because it would reach an earlier domain that has moved away. A user who cannot read libvirt's files still gets the order by creation ID.
- **A later order by UUID left the earlier one by creation ID, which kept its version.** The command now reassigns both, at the cost of one more record
  (`superseded_assignment_blocks_prune`, `test_libvirt_migration.py`).

## Open in 0.4.0: orders that cannot name the domain

Both cases were expected to fail. In each, two histories leave the same evidence and need opposite results, so the command only warns (`uncertain_assignment_is_silent`).

- `unprivileged_assignment_misses_domain`: the desktop was deleted and created again after `desktop config`, and the command cannot read libvirt's files. If the domain
  is still defined here, the image must follow it. If it moved away before the deletion, it must keep its image. Neither defining nor undefining calls the hook, so the
  record, the catalog and the XML are the same in both histories.
- `old_agent_ignores_ownerless_assignment`: an agent of release 0.3.0 matches only the domain's UUID, or the empty one. No domain is defined yet, and `desktop config`
  stores nothing, so the command writes the same order whether the XML of a domain came from this desktop or from another host's with that ID. The empty UUID
  reaches both, which is the original bug, and any other key reaches neither. A fix needs `desktop config` to store UUIDs, in a new format.

**Cost.** An order by creation ID asks the agents that have received it for their release. One that is off is not named in the warning.
