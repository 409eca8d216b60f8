# F8: `diagnose --all-hosts` exited 0 although boots failed

**Found by** independent reviews by a model (the repository, installation and upgrade, and export).

| How it showed | Cause | Fix |
|---|---|---|
| The data disk had an ext4 error, and every boot got `EROFS` | The check called only `access` and `statvfs`, and the mount stayed `rw` | The agent writes, syncs and deletes a file in each of its three directories |
| A misspelled key in `bootcache.toml` failed every power-on | The check only searched the hook's text for `bootcache` | The agent runs the installed hook, which must reach that same agent |
| The run directory was emptied | Sockets were examined only if QEMU's user was known | The agent connects to its control socket, and looks for the placeholder disk and each desktop's socket |
| An interrupted removal had retired the current version | The command resolved names more leniently than a boot | It uses the boot's function |

Each check had inferred health instead of performing the operation. A search for the same mistake found three more: only the data file of a version
was read, and not its map; `--all-hosts` ignored damaged desktops; and it hid the checks that an agent had skipped. `status` with stale mounts had another
cause, the comparison of catalogs by length, which [C7](bug-c7-false-success-around-restore.md) describes.

**The hook's probe** is a `prepare` and a `release` for the domain `bootcache/diagnose`. No real domain can have that name, and the hook only asks the agent
for its directory. It runs with systemd's `PATH` and without the agent's `BOOTCACHE_*` variables. Checking only the configuration file was rejected,
because that misses CRLF line ends, a missing program and a wrong `run-directory`. The packaged agent is not root, so a site's own hook that
fails for lack of privileges is reported as not checked.

**Cost.** Three synced writes and two runs of the hook on each host, for each `diagnose`. The command waits up to 30 s for them instead of 5 s.
`status` performs none of these operations, and still means only that the daemons answer and can read the repository.

**Tests.** The fault cases `diagnose_passes_with_failed_data_disk`, `diagnose_passes_with_failing_hook`, `emptied_run_directory_passes_diagnosis` and
`diagnose_passes_retired_current_version`, and `tests/integration/test_start_checks.py`.

**An agent that is cut off from a node** also passed, because only the command's own connections were tested. An independent test by a model, of the read
path, suggested this from the code, and the fault case `diagnose_passes_partitioned_agent` shows it. Each agent now calls every undrained node, and the command
reports those that answer it but not the agent. That adds up to 10 s if a node is silent. Agents up to 0.3.0 skip this check.
