# D61: An order discarded a guest that was saved while the data disk failed

**Found by.** An independent review by a model (guests and hosts). It is a regression of [D8](bug-d8-lost-order.md)'s fix.

**Symptom.** The data disk became read-only, and `virsh managedsave` succeeded. After the disk's repair and an agent restart, an order deleted the overlay, so the guest could not resume.

**Cause.** A record without the guest's disconnect counted as proof that the guest had ended with its host. The failing disk had stored neither that disconnect nor the stop.

**Fix.** Such a guest no longer counts as powered off, so an order waits for the power-on, at which the hook reads libvirt's files.

**Cost.** After a host crash, the last guest's writes stay on the disk until the next power-on or `desktop reset ID`, as in release 0.3.0.

**Tests.** `order_discards_guest_saved_on_failed_disk`, `power_on_after_host_crash_applies_order`.

## A tool's write before the resume

The agent did not know of that save, so it admitted a tool's write, and the saved memory then resumed on the changed disk (`tool_changes_disk_of_unrecorded_save`).

**Fix.** If the hook started a guest, and its process is gone without a reported stop, the desktop is read-only until the next start, resume or reset.
Invalidating the save at such a write was rejected, because that loses the saved guest.

**Cost.** After a host crash, a tool can read the last guest's disk, but not write to it. A power-on needs no operator.

**Limit.** The agent cannot see the exit of a guest whose process is hidden from it ([D34](bug-d34-change-during-save.md)).

## Open: a guest that started under release 0.3.0

An independent review by a model found `tool_changes_upgraded_guest_after_crash`, which is expected to fail. That release's record does not say whether the hook started the guest,
so only a reboot makes its unreported exit count.

**Attempt.** Every such record counted. The case passed, but a tool could then no longer write to the desktop of a plain QEMU that had exited before the upgrade. That is ordinary use, so it was reverted.
