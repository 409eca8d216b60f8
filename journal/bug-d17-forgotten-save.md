# D17: A save was forgotten or made unusable

**Found by.** An independent review by a model (lifecycle).

**Symptom.** A saved guest lost its disk after a libvirtd crash during its resume, a full `/run`, a full data disk without the
agent, or an earlier incomplete managed save.

**Cause.** The hook took a missing daemon for a missing image, a stale status file for a power-off, and any file for a managed
save.

**Fix.** A `prepare` with the label that `restore` wrote is always a resume, and a hook whose caller has exited reports no start.
The domain log gives the stop's reason, also at the next power-on if the report was lost. Only a complete image counts as a
managed save.

If the log lacks the stop and `/run` has no space for a status file, the stop's reason is unknown, which protects the disk.

**Cost and limits.** With libvirt 9.0, a power-off while both file systems are full makes the next power-on need `reset --force`.
**Still open:** with both full, that release's save is forgotten if `/run` gains space during the save, or if the log also missed
the guest's start.

**Tests.** `libvirtd_crash_invalidates_managed_save`, `full_run_directory_invalidates_save`,
`partial_managed_save_discards_saved_guest`, `save_on_full_disk_without_agent`, `full_run_and_log_directories_invalidate_save`.

`run_directory_freed_during_save` is expected to fail. Its hook call, status file and log equal those of a power-off with only the log's
disk full, after which a power-on must succeed.
