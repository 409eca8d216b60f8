# D32: assignments confused domains with equal desktop IDs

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

## Open: orders that cannot name the domain

Both cases are expected to fail, and no fix was built. The only other key is the empty UUID, which reaches every domain with that desktop ID.

- `unprivileged_assignment_misses_domain`: the command cannot read the domain's UUID, and the XML has another creation ID than the desktop.
- `old_agent_ignores_ownerless_assignment`: no domain is defined yet, so the order names the creation ID, which an agent of release 0.3.0 does not know.
