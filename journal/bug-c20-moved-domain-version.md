# C20: a domain lost its assigned version

**Found by** an independent review by a model, of the operator's tools.

**Symptom.** After an offline move, a prune deleted the version that `desktop reset ID --image` had assigned, and the domain booted the
current one.

**Cause.** A moved domain has no desktop until its next power-on, and only the assignments of labels prevented a removal.

**Fix.** `image prune` and the timer keep a version that is assigned to a desktop. `image remove NAME@VERSION` still releases that of a
deleted domain.

**Cost.** Prunes keep the version of a deleted domain, and say so.

**Tests.** The fault case `prune_deletes_version_of_moved_domain`.
