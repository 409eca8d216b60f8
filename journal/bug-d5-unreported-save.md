# D5: An unreported save did not protect the guest's writes

**Found by.** An independent review by a model (libvirt and upgrade).

**Symptom.** After a save without the hook, or under release 0.1, `desktop reset` or `virsh start` discarded the writes.

**Cause.** A guest that had exited without a report counted as powered off.

**Fix.** The agent records that a guest closed its disk. Until a stop is reported, reset, delete and writes are refused. The hook
reads the last stop's reason from libvirt's domain log, which permits or refuses a power-on. `desktop reset` and `delete` also
look for managed saves and logged saves of desktops in the state `unknown`. Refusing in every unreported case was rejected: a
power failure, or a shutdown that kills guests after libvirtd, would block the morning.
A save in the log's newest backup counts until the next start. Any other stop there is ignored, because a later log may be missing.

**Follow-up.** A model that tested the fix found a regression: a power failure soon after a resume lost the log's start line, so the
previous run's save blocked every power-on. The hook now syncs the log, its newest backups and their directory before it reports
`started`. Ignoring the log for a guest that never disconnected was rejected: it would not cover a QEMU that the agent cannot see,
and would unprotect a save whose disconnect the agent missed.

**Second follow-up.** The guest's monitor keeps the log open, and reports a save that the hook has missed, so the record has it before a
reboot. The agent ignores that report once another start has begun. `reset` and `delete` refuse a desktop in the state `unknown` if
the user cannot read the system daemon's files.

**Cost and limits.** One record update per disconnect, and one sync of the log per start.
If the log's file system is full at a resume, a power failure during that run makes the next power-on need `reset --force`.
After an unreported managed save and `managedsave-remove`, a power-on needs
`reset --force`. **Still open:** if the monitor misses the save too, only libvirt's log shows it after a host reboot or an upgrade from 0.1. Once that log
is deleted, compressed or rotated twice, the evidence equals that of a guest which a host shutdown killed, whose power-on must succeed.

**Tests.** `save_without_hook_is_unprotected`, `upgrade_unprotects_saved_guest`, `desktop_evidence_test.cc`,
`libvirt_model_test.cc`, `rotated_log_hides_unreported_save`, `libvirt_files_test.cc`,
`power_failure_after_resume_blocks_power_on`, `deleted_log_hides_unreported_save`, `unprivileged_reset_ignores_libvirt_files`.
`unmonitored_save_is_unprotected` is expected to fail.
