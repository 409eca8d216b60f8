# C9: a cancelled removal became pending

**Found by** an independent review by a model, of the repository's commands.

**Symptom.** After `image remove --cancel` had succeeded, the timer deleted the version.

**Cause.** The cancelled command marked the removal as pending, because an agent had stopped answering.

**Fix.** The catalog's state has each version's last cancellation. A removal retires the version, or marks it as pending, only if that
is unchanged since it began. This costs nothing.

**Tests.** The fault case `cancelled_removal_becomes_pending`.
