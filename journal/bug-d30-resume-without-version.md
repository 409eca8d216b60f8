# D30: A guest resumed although a restore had lost its version

**Found by.** An independent review by a model (the operator's tools).

**Symptom.** `virsh start` consumed the managed save image, and the guest's reads failed.

**Cause.** The resume did not look up the boot's digest.

**Fix.** It is refused unless the catalog has that digest.

**Cost and limits.** A catalog read, only if the agent's copy lacks the digest.

**Tests.** `resume_without_version_after_restore`.
