# D50: A power-on after a failed restore got the saved guest's disk

**Found by.** An independent review by a model (clients and connectors).

**Symptom.** With a QEMU that the agent could not see, `virsh start` within 60 s of a failed `virsh restore` booted on the saved guest's
disk. Its first write made the save image unusable.

**Cause.** libvirt reports no failure between `restore` and `prepare`, and the agent took the next `prepare` for part of that restore.

**Fix.** That `prepare` needs evidence: the label that `restore` wrote, a managed save image, or an image that libvirt has open.

**Cost and limits.** A hook script that discards the output of `restore` cannot restore an unlabelled, unmanaged image. A caller other
than a libvirt daemon has no such files, so its sequence of calls is still trusted.

**Tests.** `power_on_after_failed_restore_gets_saved_disk`, `test_libvirt_evidence.py`.
