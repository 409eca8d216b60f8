# Independent audit

## Problem

The unit tests and the simulation share their authors' assumptions. `tests/audit/` was written from
the promises, the manual and `--help`, without reading the implementation.

## Design choices

| Choice | Alternative | Reason |
|---|---|---|
| An NBD array in Python, with one port per daemon | nbdkit's log filter | P4 needs each read's reader and fingerprint, and faults such as a flipped bit on one daemon's path |
| Batches of concurrent requests without conflicts | A linearizability search | Each read has one correct result, so a CRC-32 suffices. Overlapping concurrent writes are not tested. |
| One process per boot | One thread per desktop | The agent identifies clients by process, so it could refuse a shared process's resets after a restart |
| Checksums per sector, only after a crash | Always | Only then has a sector several permitted contents |

## Results

No run had a wrong byte, a lost durable write, a wrong version or a hung request. Reads failed only
during injected array corruption.

| Run | Commit | Boots | Compared | Faults | Findings |
|---|---|--:|--:|---|---|
| 6 hosts, nodes with 8 MiB of memory | 4c99a1c | | 6 GB | None: 6,918 array reads for 6,918 fingerprints | |
| 13 local runs of 45 to 200 s; 1 to 4 hosts; `--memory` from 8 MiB; `--disk` from 0 | up to 169703a | | 1 to 12 GB each | Every local kind, lasting up to 75 s | 1 |
| AddressSanitizer and ThreadSanitizer builds | 7d12bca | | 14 GB | The same kinds; no sanitizer report | 3 |
| 15 machines, 290 s | 21599a8 | 709 | 86 GB | 18 power losses, 10 partitions (4 one-way), 38 kills, 29 pauses | |
| 15 machines, 215 s, 3% packet loss, half the disks at 400 IOPS | 21599a8 | 548 | 40 GB | 50 power losses, 14 host crashes, 2 partitions, 14 kills, 10 pauses | 2 |
| 15 machines, 180 s, after the last fix | 126b4e7 | 519 | 53 GB | 16 power losses, 2 partitions, 19 kills, 12 pauses, 4 empty disks | |
| Soak of 30 minutes, 334 publishes, 353 removals | 7d555a0 | 2,131 | 125 GB | 970 | |
| Soak of 10 minutes on a directory, 566 publishes, 631 removals | 70cad41 | 2,449 | 19 GB | Process and disk faults | 4 |

On the 15 machines, crashes reverted unflushed data in 6,858 of 61,606 written blocks, which shows
that the power losses were effective.

The 30-minute soak's daemons that were never restarted, as medians of the second and last quarter:

| Daemon | RSS in MiB | Threads | Descriptors, maximum | Disk in MiB, maximum |
|---|---|---|--:|--:|
| Node 1 | 51.1, 56.7 | 48, 48 (70 in the last minutes) | 73 | 90 |
| Node 2 | 51.2, 51.5 | 47, 47 | 75 | 90 |
| Agent 1 | 51.0, 54.0 | 20, 22 | 56 | 254 |
| Agent 2 | 53.8, 54.8 | 20, 21 | 48 | 272 |

That is within the tolerance of 10% plus 4 MiB, but does not exclude a slow leak.

## Findings

1. **Fixed.** After an I/O error, a node probed the array by reading a whole manifest, which is a
   second read of its fingerprint. The probe is now 4 KiB, and is not counted as a block read.
2. **Documented.** With 3% packet loss and a round trip of 20 ms, agents declared live nodes failed at the
   start of a cold storm, which caused 23 extra reads among 1,746. Each was by another owner, so P4
   holds, but the checker reported them because the packet loss was not recorded as a fault.
3. **Fixed in 169703a.** A node that was paused for 2.8 s during a disk read bypassed its healthy
   disk afterwards, and read up to 142 cached blocks from the array again. It needs a pause during
   disk I/O, so it first appeared in the slow ThreadSanitizer build. A directed test of the release
   build had rereads after 2 of 5 pauses, and after none of 15 with the fix.
4. **Fixed.** A node's thread count rose in steps and never fell: 56 to 67 and 38 to 59 in the
   10-minute soak, which therefore failed D7. Idle pool threads now exit after 10 s. The same soak
   then had no violation, with 21 to 20 and 22 to 19 threads.

One wrong assumption in the audit itself: a daemon with an empty data directory exits with code 1
during an array outage. That is a documented limit, so the driver now restarts it, as systemd does.

## Release 0.1.1

This release changed threading, failover, memory bounds, prefetch and array scheduling. The audit gained
checks of the RSS limit (D8) and the failover deadline (D9, at 8 s), and upgrades from 0.1.0. It does
not check a reader's share of the array. Staggered prefetch was audited only before 3dbb225 restricted
it to slow networks: the later runs had loopback or 15 hosts.

No run had a wrong byte, a lost durable write, a wrong version or a hung request that the product caused.
Two runs had [false violations](#errors-in-the-audit).

| Run | Commit | Boots | Compared | Faults | Findings |
|---|---|--:|--:|---|---|
| 3 runs; 4 and 18 hosts; `--memory` from 8 MiB; `--disk` from 0 | c1870da | 762 | 25 GB | 335 | |
| 5 hosts without disk tiers; the slowest read took 6.4 s | 34695b7 | 226 | 13 GB | 49 of up to 40 s, only on nodes | |
| 8 hosts: 4,237 array reads for 4,237 fingerprints | 34695b7 | 233 | 19 GB | 48 pauses of agents | |
| 3 upgrades from 0.1.0; 3 to 18 hosts | up to 1728cf5 | 690 | 27 GB | 339 | |
| 5 ThreadSanitizer and 4 AddressSanitizer runs; 2 to 17 hosts | up to 1728cf5 | 1,651 | 53 GB | 956; no sanitizer report | |
| Churn for 15 minutes, 1,179 publishes | 34695b7 | 8,364 | 62 GB | 557 | 6 |
| The same seed after the fix, 1,209 publishes | 1728cf5 | 8,325 | 62 GB | 557 | |
| 15 machines, 280 s | 1728cf5 | 1,250 | 125 GB | 14 power losses, 5 partitions (2 one-way), 40 kills, 41 pauses, 18 host crashes, 22 old, 30 empty and 12 corrupt disks | |
| Soak of 30 minutes, 246 publishes, 361 removals | 1728cf5 | 2,177 | 134 GB | 944 | 7 |

On the 15 machines, crashes reverted 815 of 18,010 written blocks, and the slowest read through a healthy
agent took 3.1 s. No RSS sample of a run with the D8 check exceeded 83% of its limit. This is the churn run:

```sh
tests/audit/run local --directory /var/tmp/churn --seed 113 --duration 900 --host-count 2 \
  --never-restarted-host-count 1 --image-mib 4 --storm-interval 0.2 --think-time 0.01 \
  --command-interval 0.03 --max-fault-duration 2 --node-options '--memory 8MiB --disk 96MiB' \
  --agent-options '--memory 8MiB' --allow-eviction --check-rss-limit
```

The median RSS, in MiB, of the daemons that were never restarted:

| Run | Daemon | Minutes 0-5 | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 |
|---|---|--:|--:|--:|--:|--:|--:|
| Churn at 34695b7 | Node | 39.9 | 45.3 | 48.0 | | | |
| | Agent | 46.2 | 51.2 | 57.1 | | | |
| Churn at 1728cf5 | Node | 38.4 | 39.2 | 39.8 | | | |
| | Agent | 45.3 | 49.0 | 50.0 | | | |
| Soak at 1728cf5 | Node 1 | 44.9 | 49.3 | 50.0 | 51.1 | 53.0 | 57.2 |
| | Node 2 | 47.4 | 49.2 | 48.6 | 48.9 | 49.9 | 50.3 |
| | Agent 1 | 49.1 | 54.6 | 55.9 | 57.2 | 56.4 | 57.6 |
| | Agent 2 | 51.0 | 55.8 | 56.5 | 56.8 | 57.4 | 58.7 |

The soak's descriptors, threads and disk use have no trend after the first 5 minutes.

### Findings in 0.1.1

5. **Fixed in fd8592e.** A comparison of the tests with 0.1.0's showed that 2aecd4e had relaxed the
   workload of `JitterDelaysNoBoot`. With the original workload, jitter delayed a young boot's read by
   2 s. The original workload is back, and passes.
6. **Fixed in 1728cf5.** The churn run failed D7. Most of the growth was free memory that glibc kept:
   in 10 minutes the agent's rose from 3.3 to 13.4 MiB (to 6.7 MiB in 0.1.0), and its live heap from
   3.8 to 7.3 MiB. Heap profiles showed linear growth only in the boot history, which is bounded, and
   in the catalog, which is not. Daemons now trim the heap and append to their copy of the catalog.
   The two changes were measured only together.
7. **Explained, not changed.** The soak passes D7, but RSS is not flat. After the first 5 minutes, three daemons grew by 1
   to 3 MiB, and node 1 by 8 MiB. That node grew in steps of 2 to 4 MiB, the last two of which coincide
   with pauses of the node, and was flat in between. The largest sample was 74% of the limit.
   A further 5-minute run sampled three nodes' mappings, and found steps of the same size in the block buffer arena, which
   grew from 22 MiB to 24 to 28 MiB. It keeps its peak, in 2 MiB pages, and the limits on queued replies and disk
   I/O bound that peak. All other anonymous memory, the catalog included, grew from 5 MiB to 7.1 to 7.9 MiB.

### Errors in the audit

Both are corrected in d71a02c, and both need an agent whose data directory is erased.

- After a host crash, the recorder ran `desktop create` before it resumed a boot. If the directory had
  just been erased, it resumed on a new desktop, and the checker reported D1, P1, P2 and P3. Twenty such
  pairs of faults gave 35,127 violations before the correction, and none after it.
- The checker took a failed reset of an erased desktop as use of its version, and reported D4.

Two earlier soaks, of 43 minutes at 34695b7 and 28 minutes at 270eac1, were stopped for finding 6's fix and
do not count: the recorder was edited while they ran, so restarted recorders failed.

## Release 0.1.2

This release added the node's miss queue, and changed recovery from local disk errors. The manual has no
new promise that needs a check. The audit injects no local disk errors, so only unit and simulation tests cover
those fixes, and it does not check the stated RSS margin for 150 paused agents.

No run had a wrong byte, a lost durable write, a wrong version or a hung request. Three runs failed:
one violated D7, and two had errors in the audit. Commits c93bbe6 and 1f74532 have the same product code.
Nodes had `--memory 8MiB`, except in the soak (16 MiB) and on 7 of the 15 machines (256 MiB).

| Run | Commit | Boots | Compared | Faults | Findings |
|---|---|--:|--:|---|---|
| 3 hosts with 10 desktops each, 150 s | c93bbe6 | 333 | 26 GB | 79 | 9 |
| The same seed | 1f74532 | 314 | 24 GB | 79 | 10 |
| The same seed, with the corrected array | 1f74532 | 330 | 37 GB | 79 | |
| Upgrade from 0.1.0, 5 hosts | c93bbe6 | 176 | 13 GB | 67 | |
| 2 hosts with 48 desktops each | 1f74532 | 945 | 23 GB | 15 pauses, 5 host crashes, 17 array faults | |
| Frequent node restarts, 3 hosts | 1f74532 | 172 | 18 GB | 208, of which 71 restarts | |
| 2 ThreadSanitizer runs | c93bbe6 | 716 | 21 GB | 89; no sanitizer report | |
| Churn for 15 minutes, 1,263 publishes, 1,879 removals | 1f74532 | 8,360 | 62 GB | 557 | 8 |
| Churn for 5 minutes, to classify descriptors | 1f74532 | 2,677 | 19 GB | 191 | |
| 15 machines, 280 s | 1f74532 | 1,237 | 121 GB | 12 power losses, 5 partitions (2 one-way), 73 kills, 43 pauses, 16 host crashes, 43 old, 15 empty and 11 corrupt disks | |
| Soak of 30 minutes, 256 publishes, 367 removals | 1f74532 | 2,110 | 136 GB | 987 | |
| The 15-minute churn after the fix, same seed | f9c9fce | 8,303 | 53 GB | 556 | |
| 15 machines, 280 s | f9c9fce | 1,220 | 122 GB | 12 power losses, 5 partitions (2 one-way), 72 kills, 42 pauses, 16 host crashes, 41 old, 15 empty and 12 corrupt disks | |
| Soak of 30 minutes; RSS grew by 2 to 8 MiB from the second 5 minutes to the last | f9c9fce | 2,210 | 123 GB | 1,008 | |

On the 15 machines at 1f74532, crashes reverted 1,094 of 20,535 written blocks, and the slowest read through a healthy
agent took 1.3 s. No RSS sample of a run with the D8 check exceeded 82% of its limit.

These workloads seldom use the miss queue. `bootcache_node_queued_misses` was above zero in 7 of 543
samples with 48 desktops per host, with a maximum of 162, and in one sample of each ThreadSanitizer run.

The soak's daemons that were never restarted, at 1f74532, as medians of 5 minutes:

| Daemon | RSS in MiB | Descriptors | Disk in MiB |
|---|---|---|---|
| Node 1 | 47.0, 50.4, 50.6, 51.0, 52.3, 53.4 | 48, 49, 51, 47, 52, 52 | 85, 88, 88, 87, 88, 87 |
| Node 2 | 49.2, 51.1, 51.3, 51.7, 51.8, 52.2 | 45, 44, 47, 50, 49, 52 | 74, 87, 88, 88, 88, 88 |
| Agent 1 | 51.4, 53.3, 54.7, 54.7, 55.6, 56.2 | 51, 52, 52, 52, 52, 51 | 38, 52, 56, 61, 80, 67 |
| Agent 2 | 50.9, 55.8, 55.8, 56.7, 57.1, 57.7 | 53, 52, 53, 52, 53, 52 | 39, 64, 66, 33, 62, 47 |

As in finding 7, RSS is not flat: each daemon grew by 1 to 3 MiB after the first 5 minutes. In the churn
run, the medians were 38.3, 39.9 and 40.4 MiB for the node, and 43.2, 48.0 and 50.4 MiB for the agent.

### Findings in 0.1.2

8. **Fixed in f9c9fce.** The 15-minute churn run failed D7: the agent's median descriptor count rose from 61 to 76, with a
   limit of 75. The count oscillated: it reached 144 in minute 8, and 42 in minute 12. In 5-minute runs of the
   same seed, connections to the NBD array varied from 0 to 46, and from 0 to 84 in 0.1.1, while all other
   descriptors stayed between 39 and 51. That indicates bursts of array connections, and neither a leak nor a
   regression. The failed run's descriptors were not classified. A daemon kept each array file's connection, of two
   descriptors, for 30 to 60 s after its last use, and now keeps it for 10 s. One run of the unchanged test then had
   medians of 56 and 49, and a maximum of 104. The agent's RSS still grew in it, from 41 to 53 MiB.
9. **Error in the audit.** A node exited with `SIGHUP`, a violation of D6. It was paused when the shell that had
   started the run in the background exited. A paused `sleep` gets the same signal in that situation.
10. **Error in the audit, corrected in 7a6ec34.** The checker reported that a node had read one block twice. The
    first read was logged 41 ms after an array hang, during which the node had restarted, and was for the file
    of the previous process's hung read. The array served such buffered requests of closed connections; a test
    now reproduces that.
11. **Fixed in 6a246ea.** A comparison of the tests with 0.1.1's found one with less coverage.
    `OnlyOneFetchOfAFirstReadIsSubjectToBootAdmission` started at a guest's read. Its replacement,
    `SaturatedArrayDelaysDataBlocksOfANewBootButNotMapBlocks`, measures the delay, but passes the file kind to the
    scheduler itself, so it would not detect a caller that passes the wrong kind.
    `SchedulerReceivesTheFileOfEachBlock` now checks that.

The paused-agent test became stricter, since it has no allowance for pending requests. With its new wait conditions,
every request had reached the node before the array resumed, in 4 of 4 runs. Without the wait for the new metric,
0.1.1 fails its case of 20 agents, with 101.4 MiB against a limit of 97.6 MiB.

## Independent review of the fixes after 0.1.2

An independent review read the fixes for gaps, and then tried other cases on real processes: libvirt 9.0 and 11.3, QEMU
and ext4. Each fixed finding has a test. The fixes for these findings have had no second review.

| Kind | Held | Findings |
|---|---|---|
| Ownership | Power cycles, reset, repeated managed saves, `--force-boot`, a renamed and a transient domain, a killed QEMU, a host reboot with a saved guest, live XML defined as persistent, plain QEMU four times in a row. On 9.0, guests that ran or were saved across the upgrade, on an unaligned image, with either hook script | **Fixed:** any NBD disk, or another desktop, passed for the domain's desktop, so a snapshot layer was accepted. A saved guest's writes were discarded without force after a failed restore that the hook could not report, or if the guest had been idle since the upgrade. **Documented:** `restore --xml` drops the run label, so an older save image resumes. `virsh create` without a UUID is refused the second time |
| Older bytes | A closed connection's buffered trims, zeroes and small writes; a lost trim; failed writeback with cached pages; a failed flush and a reboot; power loss with a persistent run directory | None. A wrong guess: `cache='unsafe'` loses no saved guest's write, because QEMU still sends NBD's flush |
| Publishing | Damaged and concatenated files of five compressors; truncated backing files, extents, VHD, VHDX, VDI and tar; damaged ZIP and tar.gz | **Fixed:** bzip2 and LZ4 files ended silently at a damaged header of a later frame. A qcow2 without its header, UTF-16 text and six other formats were published as raw. **Documented:** a zeroed end, and files without a signature. **Unchanged:** a truncated SquashFS, and a qcow2 file that is the content of another, are published |
| Reads | A hung, killed and restarted array with paused nodes; a hung mount during a map fetch; a data or map file that is missing for 5 s; a frozen node disk; image reads while 300 desktops write to a frozen disk | None |
| Availability | Restarts with garbage or empty auxiliary files, a full or read-only disk, and ports in use. The units under systemd 257 in a container with the system libvirtd: 8 kills in 8 s, save and restore | **Documented:** a boot is refused if another program has filled the run directory or the agent's disk. 0.1.2 needed no space in the first, and freed the old overlay first |
| Isolation | At the space limit, 12 s each of overwrites, `NO_HOLE` zeroes, 1-byte writes and 1-byte trims: a neighbour's slowest write took 0.04 s | **Fixed:** 400 desktops that read overlays from a hung disk took 140 MiB with a limit of 131, and 116 MiB with at most 64 concurrent reads. **Documented:** a trim can fail on a file system that another program has filled |

A stale mount with a second fault was not tried; [P3](../docs/guarantees.md#p3-one-version-per-boot) states that limit. In the
container, one `virsh destroy` directly after a restart of libvirtd found the guest stopped. The guest survived five further restarts; the
likely cause is that the command killed QEMU while libvirtd reconnected.

The changed tests were reviewed too:

| Test | Verdict |
|---|---|
| `StarvedNodesAndASlowArrayCauseNoFailover` | The same assertions and pauses on an easier input. The original claimed more than the design gives, so the guarantees now state the limit |
| `ExcessMissesWaitWithoutAFailover` | As strict: an exact count, and all 256 blocks arrive on one connection |
| `test_damaged_copy_gives_errors_until_it_is_republished` | The same assertions. `DamagedBlockFailsAfterTheRetryTimeoutWithFewReadsPerAgent` bounds the reads during retries |
| The three connection tests of `ClusterSourceTest` | As strict for agents, which are their subject |
| The audit's disk size | An upgrade audit reported three defects of 0.1.2: the size, the last sector and reordered writes. It now allows the old size until an agent's first restart, and avoids the other two. Other audits are unchanged |
| The overlay property test | Seeds 6, 11 and 15 were added |

## Second independent review

A second independent review read the first one's fixes, found no defect in them, and tried other cases on real processes after the changes to
prefetch, preloading and threads.

| Kind | Held | Fixed |
|---|---|---|
| Ownership | A record with the longest name and label; a save image after a second run that ended while the agent was down, or after a delete | `restore --xml` without the run label. The record now says that the last save had one. A second `virsh create` without a UUID: the record has a checksum of the domain's name, which a clone does not share |
| Older bytes | An agent killed every second under 6 writers, with each front end; a lost write in the second overlay file | |
| Publishing | Zero-padded and cut xz, bzip2, LZ4 and Zstandard files; qcow2 with subclusters or snapshots. Zero-padded Zstandard is refused | A container inside a container, also in xz or an OVA; a truncated SquashFS |
| Reads | An agent's disk cache that fails, is frozen or is overwritten; a paused node, a killed node and a paused array during speculation | |
| Availability | Garbage, empty files or directories in place of the agent's cache, profiles and catalog; 100 desktops on one core; a boot 0.9 s after another program filled the disk, because the cache shrank | A full run directory. Skipping the acknowledged end would hide a lost write, so a sparse file's length holds it |
| Isolation | A writer got 187 MiB of a disk with 170 MiB free, and its neighbours wrote and booted; beside 8 scans and 32 clients that take no replies, the slowest read took 0.06 s | |
| `boot list` | A boot with three pauses of 16 s is recorded whole | It blamed the array for a paused agent, and omitted a boot that waits for the catalog |

**Not closed:** a stale mount with a paused peer boots the old version, and so does a restarted agent with a stale mount and a dead peer.
Both were reproduced. The first host sees exactly what a healthy host sees when its peers are down, which must boot (P5). The second sees
what it would after a restored backup. A power-on still needs a free block on the agent's disk, because it keeps the previous writes.

## Release 0.2.0: independent review

The audit missed most of this release: its blocks did not compress, and its daemons did not preload. It now has both, serial
requests, throttled daemons, damaged agent caches and a stale catalog, and reports the daemons' counters. Every run was on one
heavily loaded machine, so none had a partition or a real power loss.

No run had a wrong byte, a lost acknowledged write, a wrong version or a hung request. Two churn runs failed D7.

| Run | Commit | Boots | Compared | Faults | Findings |
|---|---|--:|--:|--:|---|
| 4 runs: default, disk faults, upgrade from 0.1.2, stale catalog | 11fb2ae | 340 | 27 GB | 155 | |
| ThreadSanitizer and AddressSanitizer builds, without relays; no report | about fc499d9 | 105 | 10 GB | 121 | |
| Upgrade on a directory repository | dbaf588 | 68 | 6 GB | 83 | |
| 2 upgrades, of only the agents and of only the nodes | 0578102 | 117 | 13 GB | 91 | |
| Faults of up to 75 s; 20 desktops per host on 12 threads | 0578102 | 348 | 12 GB | 73 | |
| Churn for 12 minutes, 446 publishes | dbaf588 | 6,401 | 45 GB | 443 | 12, 13, 14 |
| The same seed with finding 12's fix, 11 minutes, 481 publishes | 981c2e4 and 0f398db | 5,699 | 48 GB | 409 | 13 |
| The same with the agent's `--disk 96MiB`, 12 minutes, 538 publishes | 981c2e4 and 0f398db | 6,285 | 52 GB | 445 | |
| **Final:** 4 hosts with disk faults | 979d81a | 66 | 6 GB | 89 | |
| **Final:** 5 hosts | 979d81a | 69 | 7 GB | 58 | |
| **Final:** upgrade from 0.1.2 | 979d81a | 68 | 6 GB | 64 | |
| **Final:** only throttling; 731 array reads for 731 fingerprints | 979d81a | 56 | 9 GB | 13 | |
| **Final:** a stale catalog | 979d81a | 89 | 4 GB | 40 | |

Simulation seeds 1 to 3,000 pass at 979d81a, with 186,318 faults and 7.4 million requests. Seeds up to 4,000 passed at 0578102,
where 11 of the first 100 marked a node as slow. The planted bugs were not run again.

The five final runs exercised:

| Mechanism | Evidence |
|---|---|
| Compression | 10.9 of 31.2 GB saved |
| Speculation; preloading at nodes | 1,665 and 6,718 blocks |
| Boot sets | 14,599 blocks preloaded; 2.1 GB read from them; 774 failed disk reads; 83 warnings of no space |
| Profiles | 581,631 prefetches; 11 damaged files ignored. No run isolates a profile that came from the disk |
| Following a client's core | Only 34 samples of a pinned thread |
| Catalog reads through peers | 18 boots during an outage of the agent's array path; 32 boots on the stale host |
| Relays | 43,170 fetches |

### Findings in 0.2.0

12. **Fixed in 0f398db.** An agent kept, polled and saved each removed version's profile for an hour. Its RSS grew from 47.1 to
    55.9 MiB between the second and the last quarter, and by 4.0 and 4.3 MiB in the two runs with the fix. That passes D7, but is not flat. A further
    step of 3 to 5 MiB follows in minute 11; in the one run that was observed then, the agent had just rewritten its boot history.
13. **Documented.** An agent's disk tier keeps removed versions' boot sets until `--disk` is full, as a node's does. With the default
    16 GiB it grew by 23 MiB a minute, which fails D7. The soak now limits both tiers to 96 MiB.
14. **Error in the audit, corrected in e687d29.** A guest that aborted a connection raised an exception if its image was
    smaller than the oversized write, which the checker reported as P5.

| Changed test | Verdict |
|---|---|
| `ColdIsTheSlowestCacheState` | Weaker: it no longer required a warm storm to read the array. `WarmStormReadsItsNewTailBlocksFromTheArray` now does, on an application region that speculation cannot cover |
| `ReadaheadHidesMostMissesOfSequentialRuns` | Weaker: a shorter boot, and 4 times its blocks instead of 1.3 times. The original boot and its limit on waiting are back. The looser limit on reads is deliberate, and now has its own test: the original boot reads 1.95 times its blocks, and the shorter one 3.2 times (at 96d2782) |

## Release 0.3.0: independent review

The audit now also checks lab orders (D10), `image prune`, pending removals, and guests that start, save and resume with libvirt's
hook calls (D11, D12). These checks follow the manual, but their author had read the hook's and the agent's code.

No run had a wrong byte of an image, a wrong version or a hung request. One lost a saved guest's writes (finding 15).
Starts are power-ons and resumes through the hook. In the runs after the last fix, the agent exited during 384 of them.

| Run | Commit | Boots | Starts | Compared | Faults | Findings |
|---|---|--:|--:|--:|--:|---|
| Soak of 30 minutes | 831c5d4 | 2,147 | | 171 GB | 936 | 17 |
| 4 runs: disk faults, a stale catalog, throttling, an upgrade from 0.2.0 | about dcddbfa | 319 | | 14 GB | | 20 |
| 4 runs with disk faults, one under AddressSanitizer | about dcddbfa | 553 | 1,354 | 33 GB | 1,818 | 15, 18 |
| **After the last fix:** those two findings' seeds, and a third | 3470863 | 430 | 1,711 | 16 GB | 3,047 | |
| 10 machines, 200 s: every daemon killed each minute, 15 power losses, 2 partitions | a75606c | 725 | 768 | 46 GB | 331 | |
| 10 machines, 150 s: a stale catalog, 12 power losses | a75606c | 518 | 514 | 29 GB | 208 | |
| 10 machines, 60 s: 2,497 array reads for 2,497 fingerprints, and 161,054 relayed fetches | a75606c | 264 | 252 | 18 GB | 0 | |
| Soak of 14 minutes; RSS grew by 4.4 MiB in the nodes and 0.5 MiB in the agents | a75606c | 1,021 | 2,147 | 87 GB | 447 | |

Two of the machines had 15 ms of delay and 10 ms of jitter. In the first two runs, two others had failing disks, and crashes
reverted unflushed data in 4,257 of 76,456 written blocks. The slowest read through a healthy agent took 3.5 s.

In the 30-minute soak, RSS grew by 0.2 to 2.4 MiB from the second to the last quarter, and stayed below 70% of its limit.

Simulation seeds 1 to 10,000 pass at 831c5d4, and at 3470863 with 611,764 faults and 25 million requests. The simulation found none of the
defects below: it has no orders and no hook. It detects all 12 [planted bugs](simulation.md#planted-bugs), one of them in only 1 of 500 seeds.

| Fuzzer | Input | Runs without a failure |
|---|---|--:|
| `agent_files` | Desktop records, queued stops, boot and read histories | 18,000 |
| `method` | The arguments of nine methods | 24,000 |
| `image_source` | Containers, compressed files and archives, after finding 16 | 157,000 |
| `archive_contents` | OVF descriptors and member names | 3,200,000 |
| `domain_xml` | libvirt domains | 2,100,000 |
| `profile`, `catalog` | Now also live profiles, and orders | 450,000, 529,000 |

The first two start a simulated host for each input, so they are shallow. Nothing fuzzes the files of cgroups, AppArmor and libvirt's
daemon, or the replies of the new methods.

### Findings in 0.3.0

15. **Fixed in 3470863.** After a disk error, an agent took every save of one guest for a power-off. It refused the resume, and a power-on
    discarded the writes. The hook had been queuing a stop when the disk failed. If that happens during a rename, ext4 without a journal can
    keep the file readable while `unlink` reports `ENOENT`; a separate script reproduced that in 2 of 14 attempts. The run's disk was not kept, but a
    stop file that reappears has the same effect in a unit test. A queued stop now names its epoch.
16. **Fixed in 3fe1b23.** `image publish` died with `SIGSEGV` on a tar or OVA file with a damaged first header.
17. **Fixed in 962b0bb.** If catalog reads failed instead of hanging, an open skipped a lab order at once, not after 2 s, and saw the
    previous writes. The soak had 22 such opens.
18. **Fixed in 2205f80.** An open that completed while the agent was stopping skipped its order too.
19. **Fixed in a14cc2c.** Each `desktop config` read the image's first block from the array, unverified, which violates P4. The agent now reads it.
20. **Errors in the audit.** Its first order could precede the first labelled desktop. The new checker did not expect that a host crash before a
    guest's first write restores the previous writes, or that an emptied disk has none. A stop that the hook queued during `empty_disk` ended one
    soak's fault injection after 2 minutes, so that run was discarded.

At commit 2660094, the full 30-minute soak then compared 178 GB without a violation. Four local runs, with disk faults, a stale catalog,
slow nodes and an upgrade from 0.2.0, had none either.

## Two failures of the short audit under AddressSanitizer

**An agent bypassed a live successor (P4). Fixed in dbedc20.** The audit's seed pauses a node for 0.85 s, which is the heartbeat timeout. A silent node's requests failed with `kTimeout`,
and a fetch read the node's health only when it resumed. If the late reply came between the two, it saw a timeout of a healthy node, took that for its own host's overload, and read the array.
`ReplyThatCrossesTheTimeoutCausesNoFallback` reproduces that deterministically. The failed run's log is lost, and 29 more runs did not repeat it, so this is the only known cause, not a proven one.

**A node bypassed one that had not started. An error in the audit.** On a loaded machine, the first node began to preload before the third one listened. That failed 2 of the first 21 of those runs.

## Release 0.5.0: an independent review by a model

The audit had no network faults or power loss on one machine, one site, no image files, and too few boots to meet a lease. Its rules follow the manual;
their author had read the code of the journal, the announcements and the pins.

| Choice | Alternative | Reason |
|---|---|---|
| Power loss shuts down an outer file system that holds the loop device's file | Shutting down only the agent's file system, as the fault cases do | Their device keeps every write that it has received, so they cannot detect a missing cache flush |
| `SIGSTOP` before that shutdown | `SIGKILL` after it | The agent would see disk errors, which a real power loss never shows it |
| A namespace for each host, and nftables | Pausing daemons | A lease matters only on a host that runs, and misses an announcement |
| Resets instead of drops for `command_partition` | Drops | A command that waits for a silent host outlasts the lease anyway. A first run of 150 s with mostly drops had 8 boots within 1 s after a missed change; the `leases` scenario has 91 in 75 s |
| Probes that read one sector | Shorter storms | Ordinary desktops boot once in 5 s or more |
| The link's bytes from its interface | `bootcache_link_received_bytes_total` | The product would check itself |

### Results

No run had a wrong byte, a lost durable write, an outdated version, a removed pinned version or a hung request. The runs were on four cores of a loaded machine, on
three commits from shortly before 2789ac08 to that one. Only the first run of each scenario but `power-xfs` lacks finding 21's fix. The disks were in memory, except in one run.

| Scenario | Seeds | Seconds | Boots | Compared | Faults | Findings |
|---|---|---|--:|--:|---|---|
| `power-ext4` | 601, 701 | 75, 150 | 211 | 16 GB | 242: 35 power losses, 78 partitions | 21, 22 |
| `power-xfs` | 702 | 150 | 125 | 11 GB | 69: 37 power losses | |
| Power loss on ext4 on a real disk | 901 | 150 | 81 | 2.5 GB | 52: 30 power losses | |
| Upgrade from 0.4.0 | 902 | 100 | 39 | 1.4 GB | 49: 8 power losses, 20 partitions | |
| `disk-errors` | 603 | 75 | 83 | 3.4 GB | 74 | |
| `leases` | 604, 804 | 75, 120 | 3,762 | 0.6 GB | 80 partitions | |
| `outages` | 605, 805 | 75, 120 | 3,342 | 0.6 GB | 48: 22 partitions | |
| `link` | 606, 806 | 75, 120 | 71 | 2.0 GB | 45 link cuts | |
| `sites` | 607, 807 | 75, 120 | 3,678 | 3.1 GB | 99: 20 link cuts, 19 partitions | |
| `files` | 608, 708 | 75, 150 | 225 | 5.0 GB | 251 | 23 |
| `groups` | 609, 809 | 75, 120 | 386 | 4.1 GB | 106: 33 partitions | |

Link cuts are counted once per remote host. Together, these runs exercised:

| Mechanism | Evidence |
|---|---|
| Power loss | It reverted 3,724 of 49,716 written blocks over NBD, and 4,767 of 48,496 over vhost-user. 465 overlays were linked to a journal at that moment. 66 volatile desktops were refused |
| Leases | 2,130 boots within 1 s after a change; 249 of them on a host that was partitioned throughout the command |
| Outage boots | 1,167 probe boots while every array path was down. 20 commands reported no majority |
| Sites | The link had carried 31 to 59% of the distinct blocks' size at the first fault, and 63% in a run that preloaded them all. 27 named versions booted during a cut |
| Image files | 283 clones, links and paths; 22,717 reads, 762 of them on a file that was opened before an agent's restart; 83 removals of versions in all runs |
| Bulk transfers | 123,472 blocks; other agents delivered 14,937 |

### Planted bugs

Each was a change of one or two lines in the product. `test_feature_checkers.py` also has a violating record for each new rule.

| Bug | Run | Reported |
|---|---|---|
| The journal is written without `RWF_DSYNC` | 30 s | D2 150 times, P2 |
| A commit does not sync | 30 s | D2 10,980 times, P2, P5, D12 |
| Commands do not wait for leases | 30 s | P3, once |
| A vote needs no majority | 50 s | P3, 7 times |
| Votes always fail | 50 s | D13, 6 times |
| A removal ignores a host's pins | 40 s | D14, once |
| A removal ignores open files | 200 s | D14, 7 times. Runs of 40 and 60 s missed it |
| Remote agents ask the main site's nodes | 15 s | D15: 73 MB against a limit of 33 |
| Remote nodes read the array | 15 s | P4, 90 times |

### Findings in 0.5.0

21. **Fixed.** After an agent restart in an outage in which the array fails reads, the first open of an image file returned `EIO`. It waited only for an array that hangs.
    `test_first_open_after_a_restart_waits_for_an_array_that_fails_reads` reproduces it.
22. **Not changed.** An agent that stops normally with no open file unmounts, so an `open` fails until it is back. The manual said that it waits. The behavior is deliberate and has a test, since an
    abandoned mount blocks `df`. The manual and the guarantees now state it, and the checker permits it.
23. **Errors in the audit.** The checker did not know the versions of killed publishers. And after an agent's first empty disk, the product rightly refuses every removal until `host add --replace`, which
    the audit never ran, so D4 checks nothing from then on. Runs with `--image-files` now run that command; the others still do not.
    The first `power-xfs` run ended early and does not count: the driver did not expect that XFS shuts itself down.

One promise of 0.3.0 is narrower: a version whose removal is pending no longer boots on the hosts that have confirmed it. The changelog has that as an upgrade step.

### After the last change

The same checker ran ten more histories of 100 to 150 s on the release's source, with seeds 2001 to 2009 and 2020: the nine scenarios of `run-release`, and an upgrade from 0.4.0 with power losses.
**Nine have no violation. `link`, with seed 2006, has seven of P4,** and 4 of its 607 array reads were repeated.

All seven came within a second of a link's recovery. The remote nodes readmitted the main site's first node up to 2.4 s before its second, and meanwhile asked the first for the second's blocks.
P4 permits a second owner in a partition, but the checker expects that a cut link never gives the main site one. Neither the product nor the checker was changed, and it is a known issue.

### Not covered

- P4 is weak where faults are dense, because any partition or starvation excuses a read: only 4,537 of 20,825 array reads had an owner without a fault. `link` had 973 of 988, and `groups` and `sites` none.
- A power loss keeps the kernel's boot ID and the host's node, and tears no sector. No counter shows that paced writeback ran; with power losses, a sixth of the boots never flush.
- An agent that sends wrong bytes to its group, a link with delay or loss, two remote sites, and adding, removing or moving hosts under leases.
- QEMU, qcow2 and `io_uring` on image files, the mount under systemd, and libvirt's power-on of a named version in an outage.
- Memory growth (D7): no run lasted 10 minutes.
