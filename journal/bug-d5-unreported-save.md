# D5: An unreported save did not protect the guest's writes

**Found by.** An independent review by a model (libvirt and upgrade).

**Symptom.** After a save without the hook, or under release 0.1, `desktop reset` or `virsh start` discarded the writes.

**Cause.** A guest that had exited without a report counted as powered off.

**Fix.** The agent records that a guest closed its disk. Until a stop is reported, reset, delete and writes are refused. The hook
reads the last stop's reason from libvirt's domain log, which permits or refuses a power-on. `desktop reset` and `delete` also
look for managed saves and logged saves of desktops in the state `unknown`. Refusing in every unreported case was rejected: a
power failure, or a shutdown that kills guests after libvirtd, would block the morning.
A save in the log's newest backup counts until the next start. Any other stop there is ignored, because a later log may be missing.

**Cost and limits.** One record update per disconnect. After an unreported managed save and `managedsave-remove`, a power-on needs
`reset --force`. **Still open:** after a host reboot or an upgrade from 0.1, only libvirt's files show the save, so a deleted log,
one that was compressed or rotated twice, or a `reset` by a user who cannot read them, leaves it unprotected.

**Tests.** `save_without_hook_is_unprotected`, `upgrade_unprotects_saved_guest`, `desktop_evidence_test.cc`,
`libvirt_model_test.cc`, `rotated_log_hides_unreported_save`, `libvirt_files_test.cc`. `deleted_log_hides_unreported_save` is expected to fail.
