# C20: a domain lost its assigned version

**Found by** an independent review by a model, of the operator's tools.

**Symptom.** After an offline move, a prune deleted the version that `desktop reset ID --image` had assigned, and the domain booted the
current one.

**Cause.** A moved domain has no desktop until its next power-on, and only the assignments of labels prevented a removal.

**Fix.** `image prune` and the timer keep a version that is assigned to a desktop. `image remove NAME@VERSION` still releases that of a
deleted domain.

**Cost.** Prunes keep the version of a deleted domain, and say so.

**Tests.** The fault case `prune_deletes_version_of_moved_domain`.

## A pending removal that never completed

**Found by** an independent review by a model, of the operator's tools.

**Symptom.** `image remove` of such a version stayed pending while a host was off, and the timer then kept the version for ever.

**Cause.** The timer also counted the assignments that this command had overridden.

**Fix.** A pending mark overrides the assignments before it. Only `image remove` writes that mark for an assigned version; a prune or the timer
that meets a concurrent assignment withdraws the removal.

**Cost.** A mark that a prune of 0.3.0 has written overrides them too, as it did in that release.

**Test.** The fault case `timer_skips_removal_of_former_pilot`.
