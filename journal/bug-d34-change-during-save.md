# D34: A reset or a write at the end of a save changed the saved disk

**Found by.** An independent review by a model (clients and connectors).

**Symptom.** `desktop reset`, `desktop delete` or a tool's write succeeded between QEMU's exit and the hook's report.

**Cause.** A running guest whose process had exited counted as powered off.

**Fix.** The disk is protected from the guest's disconnect until the report, and both commands wait up to 3 s for that report.

**Cost and limits.** If the agent cannot see QEMU, or the guest started before the upgrade, only that wait protects the disk, and
a tool can still write in the interval.

**Tests.** `reset_during_save_discards_saved_guest`, `write_before_save_is_reported`.
