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

**Cost and limits.** Record format 5. On a file server, times get a tolerance of 5 minutes for its clock. An image that the
hook cannot read is checked by its label only.

**Tests.** `memory_snapshot_resumes_on_newer_disk`, `restore_trusts_copied_or_missing_label`,
`power_on_resumes_outdated_managed_save`, `test_libvirt_evidence.py`, `desktop_evidence_test.cc`,
`snapshot_resumes_on_libvirt_11` (which showed the bug only on Debian 13).

## A logged save of a guest that continued

An independent review by a model killed libvirtd between the log's `reason=saved` and QEMU's exit. The next daemon continued the guest, and after a host crash that line let
the outdated image resume. At `reconnect`, the hook now appends and syncs a line that cancels such a stop (`logged_save_of_continued_guest_resumes`). A time in the agent's
record was rejected, because the line would still have made the next power-on look like one after a save.

## Copies of a snapshot's memory

A copy without `cp -p` still resumed (`copied_memory_snapshot_resumes`), because its label and time equal those of a copy of the valid image.

- The monitor sees the job `snapshot` in the status file, and then increments the label's epoch. The agent adopts that epoch at the stop, so the snapshot's label
  is outdated (`moved_memory_snapshot_resumes`).
- The monitor misses a snapshot of under 200 ms. So the hook also compares an image that is newer than the stop with the memory files in libvirt's snapshot metadata, and uses
  the original's time if they are equal.

**Cost.** One `virsh` call per snapshot, and one read of both files if their sizes are equal.

A model that tested this found a regression: if a host crash lost the stop's report, the agent never learnt the new epoch. It refused the valid image, or gave the next run that image's label.
The label now counts its snapshots, which raises the epoch's upper limit by as much, and a restore adopts the image's epoch (`snapshots_block_unreported_save`). Dropping that limit
for unreported stops let a save resume on an older copy of the data directory (`save_resumes_on_older_data_directory`).

**Still open:** the monitor misses the snapshot or a save follows at once, and the metadata or the original is gone too (`unmonitored_memory_snapshot_resumes`); or an operator
edits the last label into an older image.

**Why no fix is possible there.** Take two runs with the same guest. In one, the file is a snapshot, after which the guest writes and is saved elsewhere. In the other, the file is a copy of
the final save. The first must be refused, and the second must resume. libvirt calls no hook at a snapshot and waits for no other process, and it does not name the save's file afterwards. With libvirt 9.0,
the path was in neither the XML, the status file, the log nor an open descriptor, and both images had equal sizes (721,032 bytes), headers, XML and cookies (67,993 bytes). Only the guest's own
state differs, and the host has no copy of the valid one to compare it with. Refusing every image that is newer than the stop would refuse the second run's too.

## An epoch that a later run reused

An independent review by a model found a regression of the relabelling (`reused_epoch_resumes_snapshot`). A resumed guest got two snapshots before it wrote, and its
host crashed, so the record never learnt their labels. The same image resumed again with an epoch that a snapshot already had, and that snapshot's memory then
resumed on the newer disk.

When a resumed run has started and its earlier image stays valid, the record now skips 4,096 epochs. The lower limit for images does not change before the next
run writes or stops, so no valid image is refused. Comparing snapshot counts instead needs a field in the record, and both runs can have equal counts.

**Limit.** A guest that gets more than 4,096 snapshots between its resume and its first write.

## A host crash just before a save's report

An independent review by a model found `crash_before_save_report_resumes_snapshot`. The record learnt the incremented label only at the stop. If a host crash
lost that report, a copy of a snapshot's memory with a new modification time had a valid label, and libvirt's log showed a save.

The monitor now reports each new label as a `started` event, and repeats that while the agent is down. The agent adopts the epoch, and confirms it for a guest that has written.
The monitor reads the label from libvirt's status file, so every later save has at least that epoch. The agent of release 0.3.0 takes the event for a repeated start, which changes nothing.

A model that tested this found a regression: the monitor waited for that report, and missed a second snapshot if the data disk was slow (`slow_disk_hides_snapshot`).
The report now runs beside the monitor's loop. `label_report_blocks_last_save` checks that the last save still resumes with an agent that is down or of release 0.3.0.

**Cost.** One record update per snapshot.

**Limit.** The agent is down from the snapshot until the crash.

## Open: two snapshots with an agent of release 0.3.0

An independent review by a model found `old_agent_refuses_save_after_snapshots`, which is expected to fail. That agent accepts a label that is at most one epoch ahead, and the monitor adds one
for each snapshot. The image resumes once the agent is upgraded, which the package does together with the hook. No fix was built: without the second label, the second snapshot's memory would resume on a newer disk.
