# C20: a domain lost its assigned version

**Found by** an independent review by a model, of the operator's tools.

**Symptom.** After an offline move, a prune deleted the version that `desktop reset ID --image` had assigned, and the domain booted the
current one.

**Cause.** A moved domain has no desktop until its next power-on, and only the assignments of labels prevented a removal.

**Fix.** `image prune` and the timer keep a version that is assigned to a desktop. `image remove NAME@VERSION` still releases that of a
deleted domain.

**Related fixes.** A reset of several desktops records the order for those that were reset, even if others failed. With `--force`, it
names the previous owner instead of matching every domain. The catalog keeps an assignment for each domain with the same desktop ID.

**What remains.** A desktop that has no owner has no UUID, so its assignment matches every domain with that ID.

**Cost.** Prunes keep the version of a deleted domain, and say so.

**Tests.** The fault cases `prune_deletes_version_of_moved_domain`, `partial_reset_records_no_order`,
`forced_reset_assigns_other_domain` and `assignment_confuses_equal_desktop_ids`.
