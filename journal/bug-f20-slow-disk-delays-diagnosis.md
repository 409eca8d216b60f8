# F20: one slow data disk delayed `diagnose --all-hosts` for minutes

**Found by** an independent review by a model, of the operator's tools.

**Symptom.** With 100 ms of latency on an agent's data disk and a boot set of 512 blocks, the command had not ended after 120 s.

**Cause.** The disk tier bypasses such a disk, and probes it about twice per second. The verification waited for one probe for each block,
and each probe's completion restarted its timeout of 10 s.

**Fix.** Only a disk that has recovered restarts the timeout. The command then failed after 15 s, and named the host.

**Cost.** A disk that completes fewer than 20 of the verification's reads per second now fails `diagnose --all-hosts` and `image warm`.

**Test.** The fault case `slow_disk_delays_diagnosis`.
