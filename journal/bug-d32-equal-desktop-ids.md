# D32: assignments confused domains with equal desktop IDs

**Found by** two independent reviews by a model, of desktops and of the operator's tools.

**Symptom.** `desktop reset ID --image --force` made another host's domain boot a staged version. Any such reset also erased that
domain's own assignment.

**Cause.** The command read the owner after `--force` had cleared it, and an empty UUID matches every domain. The catalog kept one
assignment for each ID.

**Fix.** The order names the owner from before the reset, and the catalog keeps an assignment for each domain.

**What remains.** A desktop that had no owner has no UUID, so its assignment matches every domain with that ID. Agents of release 0.3.0
still keep only the last assignment.

**Cost.** After `--force`, a domain with a new UUID gets the image only on that host.

**Tests.** The fault cases `forced_reset_assigns_other_domain` and `assignment_confuses_equal_desktop_ids`.
