# D60: A refused restore blocks the power-on of a domain with two desktops

**Found by.** An independent review by a model (recent fixes).

**Symptom.** A restored guest wrote only to its second desktop, and its host crashed. The outdated image was correctly refused, but `virsh start` then failed too.

**Cause.** The hook reports the restore to one desktop after another. The first becomes `saved` before the second refuses, and a power-on is refused in that state.

**Fix.** A desktop whose resumed guest ended without a write already accepts a power-on once the domain's other desktop has. It now also does so after a restore that never reached `prepare`.
The record shows that history by its announced restore and the epochs that it skipped. Reporting to the written desktop first was rejected, because both are listed as `unknown`.

**Test.** `refused_restore_blocks_power_on`.
