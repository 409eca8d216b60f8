# D54: A libvirtd crash confirmed a start that had not finished

**Found by.** An independent review by a model (clients and connectors), with the system daemon of libvirt 11.3.

**Symptom.** If libvirtd was killed after it had spawned QEMU, a saved guest could never resume, and a failed power-on discarded the previous writes.

**Cause.** The restarted daemon drops the start's job from the status file before it calls `stopped`. The hook took a file without a job for the power-off
of a guest that had run.

**Fix.** As for [D17](bug-d17-forgotten-save.md), only the job `destroy` shows that. Without a job, the log or `release` gives the reason. `daemon` means that the
guest has not run, and after `crashed` or `unknown` the agent relies on the report of `started`.

**Cost.** If a restarted libvirtd kills a restored guest that has not written, that guest counts as saved again.

**Tests.** `libvirtd_crash_confirms_unfinished_start`, which removes the job itself for libvirt 9.0. The review's own script passes with libvirt 11.3.
