# Faults of ordinary use in 0.4.0

An independent review by a model ran 0.4.0 under the conditions that users of similar systems report. This lists each item of the resulting work, and its evidence.
The named cases are in `tests/faults/cases`, and the `test_` files in `tests/integration`.

| Item | State | Evidence |
|---|---|---|
| `virsh blockcopy` wrote an empty disk | Fixed, with snapshots, backups and the other block jobs ([D62](bug-d62-placeholder-operations.md)) | `blockcopy_writes_empty_disk`, `test_libvirt_placeholder.py` |
| An ignored `virsh reboot` kept the disk | It ends after `reboot-timeout`. Within that time it is [still open](bug-d42-ignored-reboot.md) | `ignored_reboot_expires`, `slow_reboot_loses_writes`, `repeated_reboot_loses_writes`. `ignored_reboot_keeps_disk` is an expected failure |
| A moved domain got another desktop's image or label | Fixed. The settings have one owner and one set of rules, but [still three stores](domain-settings.md#why-copies-remain) | `moved_domains_keep_settings`, `config_copies_leftover_settings`, `leftover_desktop_overrides_image`, `image_reset_before_move_keeps_outdated_label` |
| `diagnose --all-hosts` passed although boots would be slow, and named no small node | Fixed ([F23](bug-f23-diagnosis-ignores-slow-boots.md)) | `diagnose_ignores_assigned_version`, `diagnose_passes_with_minimal_memory_cache`, `full_node_not_named` |
| A restarted node reread a large disk tier | Fixed ([disk tier](disk-tier.md)) | `large_disk_tier_restart_rereads` |
| QMP `snapshot-load` resumed old memory | Reproduced and refused. Under libvirt, [a short interval after a start or job remains](bug-d63-qmp-snapshot-load.md) | `snapshot_load_resumes_old_memory`, `snapshot_load_through_libvirt`, `test_libvirt_snapshot_blocker.py` |
| `image publish --sha256` | Added | `test_image_checksum.py` |
| A blocked log stopped desktops | Fixed ([F22](bug-f22-blocked-log.md)) | `blocked_log_stalls_desktops` |
| Versions were never freed while a host was off, or after a pilot | Fixed ([C16](bug-c16-pending-removal.md), [C20](bug-c20-moved-domain-version.md)). The changelog has the upgrade step | `confirmed_host_refuses_pending_version`, `old_agent_confirmation_accumulates`, `timer_skips_removal_of_former_pilot`, and the [reviewed replacement](replaced-tests.md) of `pending_version_boots_after_confirmation` |
| Pruning took cubic time, and a timeout per version | Fixed | `prune_time_cubic`, `silent_host_timeout_per_version` |
| Whether RSS grows without bound | A heap profile of a 40-minute soak test [found one leak](memory-growth.md), which is fixed. One rise under the profiler is unexplained | `ClosedObjectKeepsNoThread` |
| `boot report`, and the cause of a slow lab | Added ([method](boot-report.md)) | `test_boot_report.py` |
| The README's table of known issues | The README has under 700 words and two bugs | [All open bugs](../docs/known-issues.md) are on one page |
| Three wrong test records | Corrected | [Replaced tests](replaced-tests.md) lists `single-fallback` as looser, and has 8913b41, 65a98d6 and `--confirm-hosts`. `slow_link_delays_boots` asserts 6 s |
