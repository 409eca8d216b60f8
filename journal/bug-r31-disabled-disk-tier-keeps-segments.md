# R31: `--disk 0` left the old segments on the disk

**Found by** an independent review by a model, as a lead that was reproduced later.

**Symptom.** After a restart with `--disk 0`, all segment files stayed, although `--disk 8MiB` deleted the excess.

**Cause.** A disabled tier never listed its directory.

**Fix.** It deletes the segments in the background when it starts. Enabling it again therefore starts with an empty tier.

**Test.** The fault case `disabled_disk_tier_keeps_segments`.

**Cost.** One start with `--disk 0` loses the warm disk tier.
