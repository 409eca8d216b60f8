# D31: a partly failed reset recorded no order

**Found by** an independent review by a model, of the operator's tools.

**Symptom.** After `desktop reset A B --image X` had failed for B, A booted X on its host, and its former version on any other.

**Cause.** The command returned at the error, before it recorded the assignment.

**Fix.** It records the assignment for the desktops that were reset, and then reports the error. This costs nothing.

**Tests.** The fault case `partial_reset_records_no_order`.
