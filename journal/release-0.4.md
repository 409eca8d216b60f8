# What the fixes of release 0.4.0 cost

Release 0.3.0 (336a786) and 688f730 ran alternately, three times each, on one otherwise idle virtual machine with 32 AMD EPYC cores. Every storm was cold,
and checked every byte. The fixes after 688f730 were not measured.

```sh
bootcache-bench storm --workload recorded --hosts 8 --desktops 160 --window 30s --array-reads-per-second 15000 --directory /dev/shm
bootcache-bench storm --workload write-heavy --hosts 4 --desktops 40 --window 10s --images 1 --image-size 2GiB --array-reads-per-second 15000
```

| Each run | 0.3.0 | With the fixes |
|---|--:|--:|
| `recorded`, boot p50 in s | 12.2, 12.0, 12.6 | 11.8, 12.3, 12.2 |
| `recorded`, boot p99 in s | 15.0, 14.7, 16.3 | 14.7, 14.9, 15.8 |
| `recorded`, array reads | 79,298; 79,572; 79,001 | 80,840; 81,247; 81,389 |
| `recorded`, wait for overlay reads in ms per desktop | 19, 20, 21 | 27, 37, 49 |
| `write-heavy`, boot p50 in s | 13.5, 13.4, 16.4 | 14.5, 15.0, 14.2 |
| `write-heavy`, boot p99 in s | 15.3, 15.1, 18.0 | 16.4, 16.9, 16.0 |
| `write-heavy`, mean flush in ms | 0.9, 1.0, 1.7 | 1.6, 2.0, 1.6 |

In the third run of 0.3.0, the virtual cores waited 274 s for the host's, against 25 to 97 s in the other runs.

The recorded storm's boots are unchanged within that noise, and it reads the array 2% more often. A write-heavy boot takes about 1 s longer, which fits
[the second sync of each flush](bug-d13-damage-reads-as-image.md). The causes of the additional array reads and of the longer overlay reads were not isolated.

## Checks outside CI

Each ran once.

| Check | Commit | Result |
|---|---|---|
| The system test | 188a1af | 24 of 24 tests pass |
| Simulation seeds 1 to 10,000 | b75d965 | No wrong byte or failed request; 17 seeds [exceed the 6 s limit](bug-r10-degraded-node-deadline.md#open-overlapping-faults) |
| `scripts/demo` | 09545e3 | Passes |
| A cold `recorded` storm of 16 desktops on 4 hosts, with one node killed after 3 s | 09545e3 | No wrong read, lost write, failed request or incomplete boot. 917 blocks were read twice |
