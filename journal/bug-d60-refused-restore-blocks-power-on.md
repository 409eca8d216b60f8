# D60: A refused restore blocks the power-on of a domain with two desktops

**Found by.** An independent review by a model (recent fixes).

**Symptom.** A restored guest wrote only to its second desktop, and its host crashed. The outdated image was correctly refused, but `virsh start` then failed too.

**Cause.** The hook reports the restore to one desktop after another. The first becomes `saved` before the second refuses, and a power-on is refused in that state.

**Open.** No fix was built. The hook would need a call that checks every desktop without changing it. No write is lost, and `desktop reset --force` permits the power-on.

**Test.** `refused_restore_blocks_power_on` is expected to fail.
