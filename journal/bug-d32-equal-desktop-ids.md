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

## Open findings of a later review

An independent review by a model found the following, for which no fix has been merged.
Two regressions of the creation ID: an ownerless desktop's assignment does not follow its domain (`ownerless_assignment_misses_domain`),
and a superseded one keeps its version (`superseded_assignment_blocks_prune`).
