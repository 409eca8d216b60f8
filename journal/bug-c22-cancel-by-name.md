# C22: `image remove NAME --cancel` cancelled nothing

**Found by** an independent review by a model, of the operator's tools.

**Symptom.** The command exited 0, and the timer deleted the image's pending version.

**Cause.** `NAME` selected the current version, which is never pending.

**Fix.** It selects all pending and retired versions of the image. This costs nothing.

**Tests.** The fault case `cancel_by_name_keeps_removal_pending`.
