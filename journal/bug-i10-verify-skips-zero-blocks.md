# I10: `image verify` passed a disk whose zero ranges were cut off or overwritten

**Found by** two independent reviews by a model, of publishing and of the repository.

**Symptom.** The command exited 0, although QEMU alone would have read a wrong disk from the data file.

**Cause.** It read only the blocks that daemons read, and not the file's size. It also ignored the stored profile.

**Fix.** It compares the size, reads each zero block that is not a hole, and checks the profile. Holes come from `SEEK_DATA` in the file
server process, so that a hung mount cannot keep the command from exiting, or from NBD block status.

**Rejected.** Reading every zero block would make the time depend on a sparse image's size.

**Cost.** One query for each run of zero blocks. Where holes are not reported, as on block devices and NFS before 4.2, the whole disk is read.

**Tests.** The fault case `verify_misses_damage`, `test_verify_finds_data_in_place_of_a_hole` and `test_verify_finds_a_damaged_profile`.
