# D1: Saved memory resumed on a newer disk

**Found by.** An independent review by a model (libvirt and lifecycle).

**Symptom.** `virsh restore` accepted a snapshot's memory file, and an older image with a copied or missing label. `virsh start`
resumed a managed save after which the guest had continued.

**Cause.** A label names a run, not a state of the disk, and the hook saw only the XML that libvirt passed.

**Fix.** The hook finds the image among libvirtd's open files, and reports its own label and modification time. The record has the
earliest valid time: the start of the last save, or the guest's last write. A managed image that is older than the stop does not
count as that stop's save. A guest that ended with its host resumes only if libvirt's log shows a save. Every restore now adds a
label. The labels alone were rejected, because libvirt calls no hook at a snapshot.

**Follow-up.** A model that tested the fix found that a snapshot's memory file still resumed with libvirt 11.3, if the agent had
restarted since the last write. The save's start was the status file's modification time, and that release rewrites the file after
QEMU's exit. The hook now reads the job's `asyncStarted` attribute.

**Cost and limits.** Record format 5. **Still open:** an outdated image of the last run, or one with a forged label, resumes if
its modification time was renewed (`cp` without `-p`, `save-image-define`). Its header and XML then equal a valid copy's, and the
hook never learns the valid image's path. On a file server, times get a tolerance of 5 minutes for its clock. An image that the
hook cannot read is checked by its label only.

**Tests.** `memory_snapshot_resumes_on_newer_disk`, `restore_trusts_copied_or_missing_label`,
`power_on_resumes_outdated_managed_save`, `test_libvirt_evidence.py`, `desktop_evidence_test.cc`,
`snapshot_resumes_on_libvirt_11` (which showed the bug only on Debian 13).

**Search for other evidence.** With libvirt 9.0, a snapshot's memory file and a later save of the same run had equal sizes (721,032 bytes), and
equal headers, XML and cookies (67,993 bytes). The hook cannot record a digest instead: no call of it ran at the snapshot, and at the save
the image's path was in neither the XML, the status file, the log nor any open descriptor. Refusing every image that is newer than the stop
would also refuse a copy of the valid one. `copied_memory_snapshot_resumes` is expected to fail.
