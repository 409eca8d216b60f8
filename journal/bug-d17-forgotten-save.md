# D17: A save was forgotten or made unusable

**Found by.** An independent review by a model (lifecycle).

**Symptom.** A saved guest lost its disk after a libvirtd crash during its resume, a full `/run`, a full data disk without the
agent, or an earlier incomplete managed save.

**Cause.** The hook took a missing daemon for a missing image, a stale status file for a power-off, and any file for a managed
save.

**Fix.** A `prepare` with the label that `restore` wrote is always a resume, and a hook whose caller has exited reports no start.
The domain log gives the stop's reason, also at the next power-on if the report was lost. Only a complete image counts as a
managed save.

**Follow-up.** With `/run` and the log's disk both full, libvirt 9.0 leaves no trace of a save. The first fix checked for free space in `/run`, which failed if
space was freed during the save. The hook now needs positive evidence of a power-off: libvirt handles every power-off, crash and `virsh destroy` in the
job `destroy`, which it writes to the status file. Without that job and a line in the log, the reason is unknown, which protects the disk.

**Cost.** With libvirt 9.0 and a full log, the next power-on needs `reset --force` if `/run` was full too, or if QEMU exited while libvirtd was down.

**Tests.** `libvirtd_crash_invalidates_managed_save`, `full_run_directory_invalidates_save`,
`partial_managed_save_discards_saved_guest`, `save_on_full_disk_without_agent`, `full_run_and_log_directories_invalidate_save`,
`run_directory_freed_during_save`, and `full_log_blocks_power_on` for the opposite direction.
