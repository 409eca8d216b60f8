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
