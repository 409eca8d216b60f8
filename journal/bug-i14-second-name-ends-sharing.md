# I14: Publishing equal bytes under a second name ended a version's block sharing

**Found by** an independent review of publishing by a model.

**Symptom.** A version with 1 MiB of changes grew to a full copy of 63 MiB.

**Cause.** A publish replaces the data file of its digest, which repairs it. The new file was cloned only from a version of the same name.

**Fix.** If the digest already has a data file, the command clones that one, rewrites the blocks that differ from its own copy, and installs
the clone.

**Cost.** Such a publish reads both files once more, and still needs space for its copy while it runs.

**Tests.** The fault case `second_name_unshares_version`. `test_second_name_repairs_a_cloned_version` shows that the repair remains.
