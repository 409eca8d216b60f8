# D53: An agent exceeds its shutdown timeout or its memory limit

Both are open, and their cases are expected to fail. No fix has been attempted.

| Found by | Symptom | Cause | Case |
|---|---|---|---|
| [Tests](restored-tests.md#the-shutdown-timeout) | Exit code 1 during a disk stall of 18 s | `--shutdown-timeout` also covers the final flush | `stalled_disk_aborts_final_flush` |
| [The audit](audit.md) | 142 MiB of RSS, against a limit of 131 MiB, after 2.5 million trims of one byte | Indexes are in memory, and their limit is per overlay | `fragmented_overlays_exceed_memory_limit` |
