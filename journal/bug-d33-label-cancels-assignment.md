# D33: A new label discarded a pending assignment

**Found by.** An independent review by a model (the operator's tools).

**Symptom.** After `desktop reset ID --image` on one host and a new label on another, the domain booted its former version.

**Cause.** One serial covers both the label's orders and assignments by ID.

**Fix.** A change of label first applies the assignment by ID.

**Cost and limits.** None.

**Tests.** `relabel_discards_pending_assignment`.
