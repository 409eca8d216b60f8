# D47: A hot attach counted as a start without the hook

**Found by.** An independent review by a model, as a lead that was reproduced later.

**Symptom.** After a refused `virsh attach-device`, the desktop had `has_missed_hook`, which fails `diagnose`.

**Cause.** Every unannounced open by libvirt's QEMU counted as a start, but libvirt calls no hook for an attach.

**Fix.** An open by the running guest of another desktop does not count.

**Tests.** `hot_attach_counts_as_missing_hook`.

**Cost.** None is known, and none was measured.
