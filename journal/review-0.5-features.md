# Review of the features of 0.5.0

This is an independent review by a model, which wrote none of these features. It followed the manual on real processes, on one busy machine, and compared the bytes that
clients got back. Each experiment ran once unless a count is given. The review of changed tests is in [replaced tests](replaced-tests.md).

## Findings

| Finding | Effect | State |
|---|---|---|
| A labelled desktop that names its version booted during an outage without libvirt. Its host then read an order that it had missed | **Flushed writes were discarded** after the client disconnected, even on a desktop that was created after the order. Release 0.4.0 keeps them | Fixed: that boot waits for the catalog. `MissedOrderDiscardsNoLaterWriteOfAClientWithoutLibvirt` |
| No test covered the commit that follows a failed append, once zero filling was gone | Without that commit, all 59 overlay tests passed, and power loss could leave an overlay refused | The product was right. `JournalTest.RecordsOfAFailedAppend...` now fails without it |
| A power-off within 5 minutes of an ignored `virsh reboot` keeps the disk ([D42](bug-d42-ignored-reboot.md)) | The next user gets the previous user's disk. Its case passed only with a timeout of 0.1 s | Open, and a known issue again |
| A patch with a stored profile lost the blocks that its predecessor's desktops had read | 100 misses in a boot that had none in 0.4.0 | Fixed, and its test has the original setup again |
| After `image unpin`, an agent that restarts without `--mount` does not report the files that the mount holder keeps open | `image remove` deletes that version, and the reader gets `EIO` | Fixed [later](image-files.md#a-holder-that-dies-and-an-agent-without-the-option) |
| Without systemd, nothing replaces a mount holder that has died | The agent's next restart, however much later, fails every open file | Fixed [later](image-files.md#a-holder-that-dies-and-an-agent-without-the-option) |

For the first finding, deferring the missed order to the next power-on was considered. A QEMU without libvirt keeps its writes across runs, so its next start would still have lost them.

## What held

| Feature | Experiment | Result |
|---|---|---|
| Image files | Eight sizes from 512 bytes to 130 MiB, most with a partial last sector or holes. Each was read, copied sparsely, cloned to a name with XML and shell characters, converted in two cache modes, and published again | Every copy had the right bytes |
| | Four clones on two hosts, written by `qemu-io` and compared whole, beside two readers. In 70 s: 72 agent kills and stops, 14 of them repeated during the start, 17 node kills, and 17 publishes with prunes | 167 comparisons and 35,241 reads were right, and none failed |
| | A Linux guest under libvirt boots, is snapshotted, saved, resumed and reverted, with a publish, a prune and 10 to 15 agent kills; four runs | The guest verified its disk each time. While the agent is down, `virsh destroy` took 10 s in one run and over 20 s in another |
| | An agent restarts while the array hangs or is gone | A cached clone opens and reads at once |
| | A damaged block on the array | The read waits, and returns no wrong byte |
| Pins and confirmations | A clone against `image remove`, `image prune` and `host remove` of both releases, with its host stopped or removed. A rollback to a version that a host has confirmed, then a clone, then another removal | No version in use was deleted. Commands of 0.4.0 refuse to write after `image pin` |
| `--sha256` | A truncated file; an empty, short, upper-case or prefixed digest; a byte order mark; `certutil`'s output; the digest of an archive's content | Each was accepted or refused as documented |
| `boot report` | Each grouping, with agents of both releases, and invalid periods | Counts match the boots, and errors name the value |
| The log | Standard error is a full pipe, or a closed one, during 30 boots | Every request completes. The agent stops within 1.2 s |
| The load plan | Profiles learned by 0.4.0; new agents with old nodes, and an old agent with new nodes; a truncated, an empty and an altered plan file; every node killed in a first boot; a profile of 30,064 blocks on an old agent | Every read was right. The new agents prefetched all 600 blocks each time |
| Mapping by file | 25 publishes of an ext4 partition with 0, 30 or 3,000 damaged metadata bytes | Each succeeded within 1.4 s, six with a warning |
| A named version in an outage | A missed order for a used desktop; a removed version after an agent crash | No earlier user's write was read, and the version was refused |
| The flush journal | `shared_journal_loses_flushed_writes`, which this review added, at 40 rounds and two seeds | All 40,468 flushed writes survived |
| | `storm_cluster` at two seeds, one beside 0.4.0, and `storm_disk` eight times, in all six modes | 547 faults and 715,550 checked reads, with no violation |

The journal's power losses shut ext4 down on a loop device, which tears no sector. Only the unit tests cover torn writes.
Packaged services, vhost-user beyond the storms, and NTFS were not tried.

## Second review: writes, the loader and managers

Another independent review by a model found no wrong byte, lost write or hang.

**One gap in the fault cases.** With `RWF_DSYNC` removed from the journal's writes, `shared_journal_loses_flushed_writes` still passed, because its loop device keeps every write that it has received.
The product was right. `flush_skips_device_cache` now fails without that flag.

The write storms ran on a FUSE block device with a volatile cache, which keeps a random subset of the unflushed sectors at each power loss. Ten desktops, or 24 in one run, wrote, trimmed and flushed over NBD and
vhost-user, and `storm/history_checker.py` checked the record. Without `RWF_DSYNC`, it reported lost writes within 20 s.

| Feature | Experiment | Result |
|---|---|---|
| The write path | 16 storms on ext4, XFS and Btrfs, with device flushes of 0 to 4 ms: 110 power losses, agent kills and stops, full disks, write errors, idle desktops, and an upgrade from 0.4.0 | All 571,829 reads were right |
| `--volatile-writes` | Two of those storms; 13 sequences of kills, stops, reboots, crashes and resets; running and saved libvirt guests | Writes survived all but a crash. After one, opens, exports and resumes were refused, and a power-on got a clean disk |
| Desktop threads | Clients that keep changing cores, and `taskset` of the running agent | No thread left the agent's cores |
| Upgrade under libvirt | A guest of 0.4.0 that runs, is saved in either way, or is off; then a libvirtd restart, a save onto a full disk, saves and a power-on | Memory and disk matched each time |
| The snapshot blocker | 48 combinations of `save`, `managedsave` and `dump` with a recent start, a paused guest, and restarts of the agent and libvirtd | All worked, except a second dump of a paused guest, which QEMU refuses. Most dumps of the 32 MiB guest ended between two polls and left it unblocked, as [D63](bug-d63-qmp-snapshot-load.md) says |
| The loader | 12 events during `image warm` and 9 during preloading: killed, emptied, paused, added and drained nodes, and a hung, failing or corrupting array | The next boot needed no array read |
| | Damaged and deleted blocks on the array, a node and an agent; small and full disks; both releases mixed | `--check` failed until the blocks were loaded again. On a full disk, `image warm` fails after 60 s, as in 0.4.0 |
| Pins | 149 races of a clone, link or open against `image remove`, about 30% with an agent kill | No version that a command had obtained was deleted |
| iSCSI | Four initiators compare a `tgt` export while the agent is down for 1 to 40 s | All 16 comparisons were right |
| Proxmox VE | 16 odd volume names, with stubs for its Perl modules | Each was linked, or refused with its cause |

One more storm, on Btrfs, failed through its own fault: a client process survived the power loss, and the unsynced [client list](../docs/formats/desktop-clients.md) still named its previous boot. A real reboot voids that list, so later storms deleted it.

`image warm` uses the nodes of its start, so `--check` can fail just after it if a node was added or resumed meanwhile. `image clone` prints invalid XML for a path that is not UTF-8, or that has a control character other than a tab or a newline.

## Third review: pacing, bulk misses and mapping

A third independent review by a model found no wrong byte, lost write or hang. It ran on two cores of a machine with a load average of 60 to 400, so its times are upper bounds.

| Finding | Before | After the fix |
|---|---|---|
| A scan's misses that hang in an array outage kept all 16 slots. Another desktop that read in bulk then waited for each block, although a node had it | 5 reads in 10 s, each 2.0 s | 193 and 190 reads, at about 2 ms, as without the outage. A miss stops counting after 1 s |
| The wait for a slot, up to 2 s, preceded the detection of a slow link. Two of four nodes' links had 2 Mbit/s | 155 of 900 reads took over 6 s, and the slowest 6.8 s. Without the limit it took 4.8 s | None, and at most 5.8 s in each of three runs. The wait is at most 1 s |
| The mapping dropped the files of a renamed directory, which offsets would have predicted | Recall 0.00, against 1.00 by offset | 1.00 on ext4 and NTFS |
| An inserted partition, or an unreadable one, renumbered the file systems behind it | Recall 0.00 | 1.00 on both |
| Times outside the years 1678 to 2262 overflowed in `boot list` and `boot report` | `--until 9999-12-31` blamed the agents, and `--since 1600-01-01` reported no boot | Times are clamped |
| With every node at a remote site, `image warm` said that all were drained or unregistered | | The message names that cause |
| `-DCMAKE_UNITY_BUILD=OFF` failed | 13 files lacked an include | It builds. No test stage checks it |

The first attempt at the first finding showed nothing, because another desktop had filled the nodes, so that the plan predicted the scan. Filling them with `image warm` reproduced it.

| Feature | Experiment | Result |
|---|---|---|
| Paced writeback | Four storms of 90 s on ext4, XFS and Btrfs, on a loop device with 0.3 to 3 ms per request. Seven raw NBD clients and `qemu-io` never flushed; one storm had a Linux guest too. 20 agent kills, 10 stops, 26 hangs of the disk for 3 s, 14 full disks, 70 resets and 52 deletions | 89,658 writes of 256 KiB, and all 18,513 checked reads were right. The longest write took 6.7 s, a reset or deletion 4.3 s, and a stop 1.1 s. On XFS, `qemu-io` got one `ENOSPC`, and one range then differed, presumably that write's |
| | Under libvirt, 192 MiB of unflushed writes, and then at once `managedsave`, an agent kill or `destroy` | Each took under 5 s, and the disk was right |
| Bulk misses | Four scans, one of which disconnects with 47 pending reads after every 100, beside other misses. A paused node, a killed one, all paused, and all nodes' mounts hung; two runs | No wrong byte or leaked slot. The slowest read took 4.1 s |
| Mapping | ext4 and NTFS on GPT (also with 4,096-byte sectors), MBR, a logical partition or none; fragmented, sparse and compressed files; ext3, and five variants of ext4's layout | Recall 0.98 to 1.00, against 0.04 to 0.26 by offset |
| | NTFS with 150,000 files, 25,000 directories and 25,000 hard links | 13 s of CPU time, and under 180 MiB |
| | Nine damaged NTFS volumes; a shrunk and a truncated disk; a missing mapper; a previous `--no-copy` source that is gone or overwritten | Every publish succeeded. The first eleven were also verified, warmed and compared |
| Commands | About 80 uses of `boot report`, `--sha256`, `--site`, `--volatile-writes` and `--outage-boots` | As documented, except as above. An agent that was paused during a publish booted the new version in the next outage |

**Left as it is:**

- The Sleuth Kit 4.11 gives no file for ext4 with `bigalloc`, or for an MBR disk with 4,096-byte sectors. Agents then use offsets, and the manual says so. Renamed files that have also moved are not found.
- With all four nodes' links at 2 Mbit/s, reads took up to 48 s, and those of scans 109 s. That extends [R10](bug-r10-degraded-node-deadline.md).
- `BOOTCACHE_SHA256` and `BOOTCACHE_VOLATILE_WRITES` are ignored with a warning, because those options have [only the forms with the command's name](../docs/configuration.md#precedence).
- An agent that is killed during `desktop delete` can leave the desktop's socket file. A later `desktop create` replaces it.

In the first storm, one client reconnected after `desktop reset --force`, and was refused as documented. The storms had no power loss, and no real Windows disk was mapped.
