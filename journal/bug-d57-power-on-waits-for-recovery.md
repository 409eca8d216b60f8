# D57: A power-on waited for the overlay that it discards

**Found by.** An independent review by a model (guests and hosts). Release 0.3.0 has the bug too.

**Symptom.** After a host's boot, `virsh start` on a throttled disk took 17 s for a desktop with 200 MiB of writes, and under 2 s for one without.
With 900 MiB on a slower disk, the hook's call exceeded 120 s, and the start failed.

**Cause.** A starting agent recovered every overlay, which reads the whole file and holds the desktop's mutex.

**Fix.** If a desktop has an owner, no client and no guest that may be saved, the agent only measures the file. A client's open recovers it. The same holds after a failed start.

**Cost.** The first tool, or QEMU with a `-uuid` but without libvirt, waits for that recovery. Until then, `desktop list` and `diagnose` report a missing overlay, but no damage
within one, and the overlay is not compacted. A resume still waits for the recovery of its own overlay.

**Test.** `power_on_waits_for_discarded_overlay`.
