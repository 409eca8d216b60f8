# D53: An agent exceeds its shutdown timeout or its memory limit

Both are open, and their cases are expected to fail. Neither loses a write.

| Found by | Symptom | Cause | Case |
|---|---|---|---|
| [Tests](restored-tests.md#the-shutdown-timeout) | Exit code 1 during a disk stall of 18 s | `--shutdown-timeout` also covers the final flush | `stalled_disk_aborts_final_flush` |
| [The audit](audit.md) | 142 MiB of RSS, against a limit of 131 MiB, after 2.5 million trims of one byte | Indexes are in memory, and their limit is per overlay | `fragmented_overlays_exceed_memory_limit` |

## Failed attempts

Each made its case pass, and was reverted.

- **Stopping the timer when the final flush begins.** On a frozen file system, the agent then never exited: `test_shutdown.py` gave up after 60 s.
  A stall cannot be told from a hang until it ends, so any finite timeout aborts some flush. The unflushed writes stay in the page cache, and the next agent commits them.
- **One limit of 1,048,576 extents for all overlays.** RSS peaked at 81 MiB, but a new desktop's first write of 4 KiB then failed with `ENOSPC`: one guest could stop all others.
  An ordinary guest can need one extent for each 4 KiB of its disk, which is 320 MiB for 40 GiB, so a quota that fits the memory limit refuses valid writes.
  Only an index that is paged from the disk would close this. That has not been built.
