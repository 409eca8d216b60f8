# D15: A failed save blocked the next power-on

**Found by.** An independent review by a model (libvirt).

**Symptom.** After `virsh destroy` during `virsh save`, which leaves no image, every start was refused.

**Cause.** The hook took a running save job for a completed one.

**Fix.** The hook prefers the reason in libvirt's domain log. A first version required that line to be newer than the status file,
and failed in about half of the runs: `destroy` writes both within a millisecond.

**Cost and limits.** None. Without a readable log, the start is still refused.

**Tests.** `interrupted_save_blocks_power_on`, `libvirt_files_test.cc`.
