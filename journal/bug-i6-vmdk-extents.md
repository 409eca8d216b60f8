# I6: VMDK extents were dropped, repeated or truncated

**Found by** an independent review of publishing by a model.

**Symptom.** A 16 MiB disk was published with 12 or 20 MiB. A flat extent with an offset lost its end without an error.

**Cause.** QEMU skips `ZERO` and `RDONLY` extents, and reads an extent again after each blank line before it. The size check used
QEMU's list, which also lacks the offsets.

**Fix.** The command parses the descriptor, refuses any line that it does not understand, and checks each file against its line. QEMU gets
a generated descriptor, in which a `ZERO` extent is a sparse file. Encrypted VMDKs, which were published as ciphertext, are refused.

**Rejected.** Replacing only the file names through QEMU's `extents.N` options cannot work: by its source, QEMU refuses an option for a
name that the descriptor also gives.

**Cost.** None.

**Tests.** The fault cases `vmdk_descriptor_extents` and `vmdk_offset_extent_truncated`, and `test_image_references.py`.
