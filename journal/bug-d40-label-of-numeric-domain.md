# D40: A failed start kept another domain's saved guest from resuming

**Found by.** An independent review by a model (lifecycle), as a lead that was reproduced later.

**Symptom.** Another hook failed the start of a domain that had got the ID 5. The running domain named `5` was then saved, and its
resume was refused.

**Cause.** The hook labels a guest with `virsh metadata ID`. If no guest has that ID any more, virsh takes it for a name.

**Fix.** The argument starts with a newline, which virsh skips in a number, and which libvirt refuses in a name. The UUID was rejected,
because a late command would label the domain's next run.

**Cost.** None.

**Tests.** `run_label_reaches_numeric_domain`.
