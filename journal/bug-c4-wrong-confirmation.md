# C4: a prune deleted a version that an unasked desktop used

**Found by** an independent review by a model, of overlays and the repository's commands.

**Symptom.** Running desktops got `EIO` after a prune, if their agent had started without its data disk, ran under another host's name,
or had been removed with `--force`.

**Cause.** One answer from a registered address stood for all desktops of a host, and a forced removal forgot the host.

**Fix.** A data directory has a random ID, which version changes, lab orders and `host drain --wait` record in the catalog. An answer
with another ID counts as silence until `host add --replace`. Before the first record, agents remember each other's IDs, also in
their run directories, so a cluster's only agent remembers its own across a restart. An agent asks
other hosts which process they reach under its name. If that is another one, it boots nothing and tells that process, which then
confirms no removal. A forcibly removed host is still asked, and only its silence is ignored.

**Rejected.** Recording the ID in `desktop create`. That host's mount may be a stale copy, which the record would fork.
Counting an unrecorded directory without desktops as silence: after a reboot, it equals the directory of a new idle host, whose first
prune must complete.

**What remains.** Without any evidence, a removal proceeds: if a duplicate is off or reaches no other host, if a forcibly removed host
is silent, which is what `--force` declares, or if [nothing outside a missing disk](#a-disk-without-any-trace) has ever seen it.

**Cost.** A reinstalled host needs `host add --replace` before removals complete. A forcibly removed host that drops packets delays
each removal command by 5 s. Each agent makes four calls a minute.

**Tests.** The fault cases `first_prune_lacks_data_disk`, `unmounted_data_disk_allows_removal`, `duplicate_host_name_deletes_used_version` and
`forced_host_removal_deletes_used_version`, and `test_cluster_restore.py`.

## Gaps in the first fix

An independent review by a model, of this fix, found these.

| Symptom | Cause | Fix |
|---|---|---|
| After an address change, a prune accepted an agent without its disk | Every `--replace` erased the ID | Only one that changes no address does, and only if the agent does not answer with that ID |
| The same after `host remove` and `host add` | An erased ID disabled the agents' memory until the next record, and removals recorded none | The agents' memory starts anew under another key, and removals record IDs |
| A silent, forcibly removed host cost 10 s for each version | Both queries of each version waited for it | A command stops asking it after one failure. A prune of 2 versions takes 5 s, not 20 s |
| `diagnose --all-hosts` passed while a reinstalled host delayed all removals, and `host remove` gave no reason | Only removals compared IDs | Both name the host and the remedy |
| A restore brought back a reinstalled host's old ID | It took only addresses from the daemons | It also takes their IDs |

A host that is reinstalled with a new address needs `--replace` twice, and `--replace` waits up to 5 s for a silent agent. After a
restore that reaches no daemon, `--replace` must be repeated. Commands of 0.3.0 compare no IDs.
Recording the IDs at a removal's first query put their records before the retirement, which `cancelled_removal_becomes_pending` detected.
They now follow the last query.

The tests are the fault cases `address_change_erases_directory_id` and `forced_host_delays_every_removal`, and
`test_cluster_restore.py`.

## Gaps in the second fix

An independent review by a model, of the second fix, found these.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a reboot without its disk, a cluster's only agent confirmed a removal | Only agents remembered IDs | Nodes do too, including the host's own | `first_prune_lacks_data_disk_after_reboot` |
| Removals stayed pending after the disk was mounted again | The empty mount point's ID counted as a second one | An agent adds its ID only if none is known, or if it has desktops | `remounted_data_disk_blocks_removals` |
| The agent started although the source of its bind mount did not exist | `ENOENT` counted as no evidence | It refuses, unless another file system is mounted there, whose source a sandbox may hide | `bind_mount_source_is_missing` |
| A repeated `host add --replace` erased the ID of a host that was off | Silence counted as a new directory | Only an agent's answer with another ID does | `test_replace_keeps_the_directory_id_of_a_stopped_agent` |
| Removals stayed pending if the host without its disk had started first | Silence counted as "no ID is known" | Another host must answer | `power_failure_blocks_removals` |
| The check of a bind mount's source refused a mount that was in place | A `remount` line replaced the source with `none` | Such lines, and sources that the mount hides, are no evidence | `fstab_remount_line_stops_agent` |
| A reboot without the disk, just after `--replace`, allowed a removal | The command only erased the old ID | It informs the daemons and records the new one | `replace_forgets_accepted_directory` |
| After a restore, `--replace` could leave the new directory unaccepted | Daemons filed IDs under that record's sequence number, which the restore reused | They use its checksum | `replace_fails_after_restore` |
| The agent started without a disk whose entry in `/etc/fstab` has a symbolic link | No entry was resolved, because the array may hang | Entries of local file system types are; bind mounts and the type `auto` still need the real path | `linked_mount_point_is_unchecked` |
| With that fix, an agent's start waited for a hung mount | An unrelated local entry below it was resolved | Entries below a mount of another type are not. Open: one that only a link leads there still is, and no fix was tried | `fstab_entry_below_hung_mount`; the expected failure `fstab_link_into_hung_mount` |
| After a restore, a host that had been added again confirmed without its disk | The restore's record discarded the IDs that daemons had seen | It writes none if nothing has changed. Otherwise it records the ID that they have seen | `restore_forgets_seen_data_directory`, `restore_forgets_directory_of_readded_host` |
| After a restore, a host whose removal was unconfirmed confirmed with its former disk | Only registered hosts got their newer IDs | Unconfirmed ones do too | `restore_loses_directory_of_unconfirmed_host` |

If desktops were created on the mount point, or only hosts that did not know the disk answered, both IDs count. The message then names `--replace`.

## A disk without any trace

Take a cluster of one host, whose node and agent share a disk that `/etc/fstab` does not list. In run A, the operator registers the
host and publishes two versions; the daemons start with the disk; a desktop boots version 1; the host reboots without the disk. In run
B, the daemons start for the first time, on the root file system. Daemons cannot write the repository, and only the data and run
directories are writable and shared between their starts, so every readable byte is the same in both runs. The first prune of B must
delete version 1, so that of A does too. Any command that changes a version while the agent runs ends this state.
The expected failure is `first_prune_lacks_shared_data_disk`.
