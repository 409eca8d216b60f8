# One idle machine before 0.5.0

## Problem

The figures of [core pinning](core-pinning.md) and [group commit](group-commit.md) came from a busy machine, and those of earlier releases from a replay that
[subtracted its timer lag](time-tables.md). This entry compares 0.4.0 (`220d23f1`) with `aa9f5c0` on an otherwise idle virtual machine with 32 AMD EPYC cores.
Later commits, including `c6f9563` (long flushes on a fast disk) and changes to the load plan, were not measured.

## Method

Three alternated runs, 0.4.0 first, with the `bootcache-bench` of `aa9f5c0` for both. `/var/tmp` is ext4 on a virtual disk. Each run has three phases:

```sh
storm() {
  local cores=$1
  shift
  taskset -c "$cores" bootcache-bench storm --workload recorded --array-reads-per-second 15000 --bootcache "$PRODUCT" "$@"
}
HOST="--hosts 1 --window 0 --no-read-back"
WARM="--cache-state warm --node-disk 0"

storm 0-1 $HOST --images 1 --desktops 40 $WARM --frontend vhost-user &
storm 8-9 $HOST --images 1 --desktops 40 $WARM &
storm 16-17 $HOST --images 1 --desktops 40 --system local-copy &
wait    # The slow-flush case also runs in this phase, on cores 20-31.

storm 0-11 $HOST --desktops 200 $WARM --frontend vhost-user &
storm 16-27 $HOST --desktops 200 --system local-copy &
wait

storm 0-31 --hosts 8 --desktops 160 --window 30s --frontend vhost-user --directory /dev/shm
```

The slow-flush case is that of [group commit](group-commit.md): 40 warm boots of two images within 10 s over NBD, without preloading, with overlays on ext4 on a
memory-backed disk whose flush takes 3 ms plus the unflushed bytes at 450 MB/s.

**The storms of one phase share the disk.** The two 40-boot storms overlapped each other, and each limit overlapped their warm-up boots.

## Results

Boot times are in seconds, in the order of the runs. The limit does not use the product, so its two columns are six runs of one program.
**Bold** medians miss their target. No completed run had a wrong byte or a failed request; only the last two cases read their writes back.

| Figure | 0.4.0 | `aa9f5c0` | Its median | Target |
|---|--:|--:|--:|--:|
| 40 warm boots on two cores, p50: limit | 12.82, 12.45, 12.80 | 12.65, 12.07, 13.18 | 12.65 | |
| vhost-user | 15.72, 19.63, 18.51 | 16.44, 15.51, 16.49 | **16.44** | Limit + 0.75 = 13.40 |
| NBD | 18.95, 22.48, 24.85 | 20.20, 19.28, 20.08 | **20.08** | Limit + 4 = 16.65 |
| 200 warm boots on 12 cores, p99: limit | 26.10, 23.35, 48.98 | 27.09, 32.68, 26.75 | 27.09 | |
| vhost-user | 22.46, 22.50, timeout | 23.64, 27.36, 23.48 | 23.64 | Limit + 2; undecided |
| Slow flushes, p99 | 30.36, 32.03, 33.10 | 20.20, 19.59, 20.45 | **20.20** | 20 |
| Cold storm, p99 | 15.41, 15.05, 17.39 | 15.26, 16.00, 14.41 | **15.26** | 13 |

The third run of 0.4.0 was disturbed: the machine's vCPUs waited 61 s for the hypervisor, against 6 to 15 s in the other runs. Its 200 boots were stopped by a timeout of
110 s for the whole command, warm-up included.

| Other figures | 0.4.0 | `aa9f5c0` |
|---|--:|--:|
| 40 boots, mean boot time: limit | 12.99, 12.69, 13.07 | 12.80, 12.23, 13.35 |
| vhost-user | 16.02, 19.93, 18.93 | 16.87, 15.88, 16.88 |
| NBD | 19.36, 22.92, 24.56 | 20.66, 19.73, 20.66 |
| 40 boots, mean flush in ms: limit | 1.45, 1.45, 1.70 | 1.43, 1.30, 1.89 |
| vhost-user | 1.46, 2.50, 1.96 | 3.15, 2.41, 3.33 |
| NBD | 1.73, 2.64, 2.54 | 3.76, 3.57, 3.88 |
| 40 boots, daemon CPU s per GiB: vhost-user | 0.74, 1.02, 0.97 | 0.95, 0.86, 0.95 |
| NBD | 0.96, 1.23, 1.29 | 1.16, 1.11, 1.17 |
| 200 boots, mean boot time: limit | 20.98, 18.69, 37.60 | 21.13, 26.79, 21.54 |
| vhost-user | 18.91, 19.21 | 19.60, 22.11, 19.63 |
| 200 boots, mean flush in ms: limit | 28.2, 21.3, 83.2 | 28.0, 48.8, 30.5 |
| vhost-user | 2.7, 2.7 | 9.1, 11.4, 9.1 |
| 200 boots over vhost-user, daemon CPU s per GiB | 1.17, 1.17 | 1.33, 1.54, 1.28 |
| 200 boots over vhost-user, background p99 in ms | 2.4, 2.4 | 8.9, 209.7, 9.4 |
| Slow flushes, p50 | 17.0, 18.1, 18.7 | 14.3, 13.9, 14.3 |
| Slow flushes, device flushes | 7,766, 7,818, 7,813 | 3,574, 3,618, 3,608 |
| Cold storm, p50 | 12.62, 12.13, 13.12 | 12.00, 12.47, 11.61 |
| Cold storm, mean | 12.76, 12.31, 13.38 | 12.21, 12.61, 11.78 |
| Cold storm, daemon CPU s per GiB | 4.19, 3.49, 4.30 | 3.21, 3.52, 2.73 |
| Cold storm, array reads / floor | 2.68, 2.68, 2.69 | 2.69, 2.68, 2.66 |
| Cold storm, background p99 in ms | 2.9, 2.8, 3.3 | 3.2, 3.3, 2.8 |
| Cold storm, steal time in cores | 0.09, 0.13, 1.09 | 0.10, 0.30, 0.02 |

## Conclusions

- **Only the slow-flush case has a gain beyond the noise:** 12 s, with half of the device flushes. One of its three runs meets the target.
- **The medians of 40 boots fell by 2.1 and 2.4 s, but lie within 0.4.0's range.** The best NBD run is 0.4.0's.
- **200 boots are slower than with 0.4.0,** by 1.0 to 4.9 s against its two completed runs. Their mean flush takes over three times as long, and the daemons use more CPU time.
  The background client, which shares the 12 cores, missed its 30 ms in one run. The causes were not isolated.
- **The limit of 200 boots is no lower bound here.** It is slower than the product, with a mean flush of 21 to 83 ms, so the target cannot be judged.
  Running it beside the product's warm-up on one disk was a mistake; repeat each alone.
- **The cold storm is unchanged.** The array was 18% busy, and no block was read twice. The peer was not run.

## 200 boots again, each storm alone

Three alternated runs of the same commands at `a7278b2`, which includes `c6f9563`, with nothing else on the machine.

| 200 warm boots on 12 cores | 0.4.0 | `a7278b2` | Limit |
|---|--:|--:|--:|
| p99, s | 24.5, 22.1, 26.4 | 22.7, 20.9, 20.4 | 28.8, 19.0, 26.3 |
| Mean, s | 20.9, 18.7, 21.0 | 19.1, 17.6, 17.4 | 22.9, 16.2, 22.3 |
| Mean flush, ms | 2.6, 2.2, 4.7 | 5.6, 5.3, 5.0 | 36.3, 13.9, 34.0 |

Boots are no longer slower than 0.4.0's, although flushes on this fast disk still are. The limit's 200 separate syncs make it no lower bound here;
the median p99 is 1.9 s over its best run.

## After paced readahead

Paced and wide readahead spend more CPU time on first boots, so the cold cases could have become slower. These runs are of `d27ef96`, whose `bootcache-bench` drove both products.
All storms but the slow-flush case had `--no-read-back`. The cold storm ran alone, alternated with 0.4.0. **The other cases ran only with `d27ef96`,** side by side after each cold storm:
40 boots on cores 0-1, 2-3 and 4-5 (the limit), [60 cold images](loader.md#sixty-cold-images) on 8-19 with `--directory /dev/shm`, and the slow-flush case on 20-31.

| Figure | 0.4.0 | `d27ef96` | Its median | Target |
|---|--:|--:|--:|--:|
| Cold storm, p99 | 14.64, 22.64, 14.98 | 14.10, 14.10, 14.23 | **14.10** | 13 |
| p50 | 11.94, 13.17, 11.99 | 11.53, 11.46, 11.55 | 11.53 | |
| Daemon CPU s per GiB | 3.41, 3.59, 3.26 | 2.74, 2.60, 2.78 | 2.74 | |
| Array reads / floor | 2.70, 2.61, 2.68 | 2.63, 2.63, 2.64 | 2.63 | |
| Steal time in cores | 0.01, 5.10, 0.04 | 0.01, 0.01, 0.03 | | |
| 60 cold images on 12 cores, p99 | | 11.65, 11.71, 11.67 | 11.67 | |
| Daemon CPU s per GiB | | 20.6, 20.7, 21.5 | 20.7 | |
| Array reads / floor | | 2.02, 2.02, 2.02 | 2.02 | |
| 40 warm boots on two cores, p50: limit | | 12.94, 12.53, 12.90 | 12.90 | |
| vhost-user | | 15.33, 15.43, 15.28 | **15.33** | Limit + 0.75 = 13.65 |
| NBD | | 19.98, 18.43, 18.72 | **18.72** | Limit + 4 = 16.90 |
| 40 boots, daemon CPU s per GiB: vhost-user | | 0.79, 0.79, 0.79 | 0.79 | |
| NBD | | 1.12, 0.99, 1.02 | 1.02 | |
| Slow flushes, p99 | | 19.67, 19.63, 19.88 | 19.67 | 20 |
| Device flushes | | 3,754, 3,733, 3,614 | 3,733 | |

No run had a wrong byte or a failed request. The second run of 0.4.0 was disturbed: the vCPUs waited 244 s for the hypervisor, against at most 6 s in the others.
The cold storm is 0.4 to 0.9 s faster than in 0.4.0's other two runs. Those are faster than all of its earlier ones, so part of the change from 15.26 s is the machine's.

An earlier series on another machine of the same type, with read-back, compared 0.4.0 with `be0ca21`. A timeout of 130 s per run was too short for the 60 images on four cores.
It ended one run of 0.4.0 and all three of `be0ca21` before they printed any figure; the vCPUs waited 36 to 476 s in those. The two completed runs of 0.4.0:

| 0.4.0 | p99 | Daemon CPU s per GiB | Array reads / floor |
|---|--:|--:|--:|
| Cold storm | 15.86, 15.01 | 4.03, 3.67 | 2.68 |
| 60 cold images on 12 cores | 11.65, 12.16 | 18.1, 21.4 | 1.68 |
| 60 cold images on 4 cores | 14.46, 18.84 | 15.7, 20.4 | 1.68 |

On 12 cores, 60 images take as long as with 0.4.0, with 20% more array reads. On four cores, where CPU time limits them, `d27ef96` was not measured.
