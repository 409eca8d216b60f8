# One machine and 0.5.0

## Problem

The figures of [core pinning](core-pinning.md) and [group commit](group-commit.md) came from a busy machine, and those of earlier releases from a replay that
[subtracted its timer lag](time-tables.md). This entry compares 0.4.0 (`220d23f1`) with `aa9f5c0` on an otherwise idle virtual machine with 32 AMD EPYC cores.
Later sections repeat that as the code changed, and [the last](#the-release) measures the release.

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

## The release

Four series ran, each on a fresh virtual machine of that type. [performance.md](../docs/performance.md#one-machine) has the commands. Cells list every run in order, with times in seconds.
No run had a wrong byte or a failed request. One `bootcache-bench` drove 0.4.0 and 0.5.0; the baseline used its own. Later commits were not measured.

**Cases shared the machine,** on disjoint cores, and at most one measured storm used the disk at a time. Busy neighbours still slow a case, so compare only equal core counts.

### Warm hosts

At `6be00f5`. In the third round, the hypervisor withheld 0.6 cores from 0.4.0's 200 boots.

| Figure | 0.5.0 | 0.4.0 | Limit or peer |
|---|--:|--:|--:|
| 40 boots, ext4, p50: vhost-user | 17.42, 16.34, 15.43 | 16.58, 15.92, 15.77 | 12.23, 12.68, 12.27 |
| Daemon CPU s per GiB | 0.97, 0.89, 0.82 | 0.82, 0.78, 0.75 | |
| NBD | 18.40, 18.00, 18.07 | 21.98, 22.31, 24.08 | |
| On tmpfs: vhost-user | 15.57, 16.44, 15.05 | | 12.50, 11.77, 11.84 |
| NBD | 18.86, 20.45, 18.17 | | |
| vhost-user on tmpfs at `74ea852`, all six at once | 15.17, 15.77, 15.60 | 15.35, 15.52, 15.00 | 11.89, 12.06, 12.30 |
| 200 boots, ext4, p99: vhost-user | 20.88, 20.51, 21.11 | 23.79, 26.06, 30.84 | 20.73, 25.06, 23.08 |
| NBD | 23.08, 22.74, 23.95 | | |
| Its background p99, ms | 40.9, 10.5, 17.3 | | |
| On tmpfs: vhost-user | 19.91, 19.78, 21.21 | | 12.41, 12.45, 12.45 |
| 6 boots, median I/O wait: NBD | 1.29, 1.31, 1.54 | | 2.52, 2.60, 2.87 |
| vhost-user | 0.94, 1.03, 0.84 | | |
| No think time, GiB/s: NBD | 5.88, 5.12, 5.51 | | 0.72, 0.69, 0.65 |
| vhost-user | 6.58, 6.68, 7.21 | | |
| CPU s per GiB: NBD | 1.70, 1.86, 1.77 | | 2.21, 2.28, 2.43 |
| vhost-user | 1.51, 1.50, 1.47 | | |
| Image files, CPU s: `qemu-nbd` | 10.9, 10.0, 11.1 | 13.5, 13.6, 14.8 | |
| `file-direct` | 10.0, 10.4, 10.5 | | |
| `file` | 4.2, 4.0, 4.0 | | |
| Publishing 2 GiB: copy; the peer is `dd` | 1.59, 1.43, 1.59 | 1.61, 1.46, 1.61 | 1.55, 1.49, 1.53 |
| `--no-copy` | 0.43, 0.41, 0.40 | 0.43, 0.41, 0.49 | |
| A sparse 1 TiB | 0.06, 0.06, 0.05 | 0.06, 0.06, 0.07 | |

The first row looked like a regression, but the run side by side shows no difference beyond the variation. Forty boots over vhost-user are no faster than with 0.4.0.

**CPU time stands in the way of 40 and 200 boots.** In the median run of 40 on tmpfs, the agent used 12 CPU s and the replay 13, which together fill two cores for 12.5 s. The limit's replay alone uses 12 to 15.
For 200, they use 97 and 99 CPU s, which fill 12 cores for 16 s; the limit uses 85. Reads under 2 ms add 3.5 and 4.2 s to a boot, against the limit's 0.3 s, and flushes under 0.1 s.
[Even an empty server](hit-path.md#roofline) misses the target of 0.75 s.

### Peak throughput

**This is a regression, which core pinning causes.** The case has 40 warm boots without think time on 32 cores, over NBD. A preloaded library made the named system calls do nothing.

| Build | GiB/s | Agent's CPU s |
|---|--:|--:|
| 0.4.0 | 9.65, 10.83, 8.43 | 17.7, 16.4, 16.1 |
| `74ea852`, alternated with it | 6.09, 6.62, 6.41 | 25.6, 25.1, 25.4 |
| With `--skip-writes`: 0.4.0; `7ddf65d` | 11.34; 9.16 | 11.6; 18.7 |
| `7ddf65d`, with 0.5 cores of steal time | 4.50 | 32.7 |
| Without `sched_setattr`, so with the default time slice | 6.42 | 25.0 |
| Without `sched_setaffinity`, so without pinning and following | 9.80 | 17.5 |
| Without both | 9.51 | 18.0 |

It is not fixed. Pinning and following [halve a read's latency](hit-path.md#design-following-the-clients-core) when guests have think time, so removing them is no fix.
Releasing a thread whose client never pauses was not tried. The misses of CPU time per GiB have the same cause in part: without pinning it is 1.13 s, which is half of the peer's.

### Cold storms

At `7ddf65d`. The storms on 16 cores ran two at a time. The first runs of 0.5.0, NBD and the peer lost 0.3, 0.9 and 1.2 cores to the hypervisor.

| Storm | Cores | p50 | p99 | Daemon CPU s per GiB |
|---|--:|--:|--:|--:|
| Limit | 8 | 10.77, 10.77, 10.70 | 11.07, 11.07, 11.09 | |
| vhost-user | 32 | 11.86, 11.47, 11.51 | 15.14, 14.00, 14.07 | 3.00, 2.65, 2.67 |
| 0.4.0, vhost-user | 32 | 12.21, 11.85, 11.99 | 14.96, 14.96, 14.88 | 3.69, 3.29, 3.34 |
| Incompressible, vhost-user | 16 | 12.65, 12.66, 12.53 | 16.95, 17.16, 16.83 | 3.31, 3.22, 3.17 |
| NBD | 16 | 15.31, 13.47, 13.46 | 22.55, 18.58, 18.37 | 4.40, 3.58, 3.63 |
| During a publish | 16 | 13.81, 13.96, 13.68 | 18.71, 20.04, 19.50 | 3.78, 3.72, 3.70 |
| During a verify | 16 | 13.67, 14.03, 13.66 | 19.23, 20.36, 19.69 | 3.78, 3.74, 3.69 |
| Baseline | 16 | 14.76, 14.15, 13.85 | 29.61, 26.83, 26.54 | 4.08, 3.68, 3.61 |
| Tiered peer | 16 | 28.59, 19.29, 19.25 | 46.34, 31.34, 30.76 | 5.62, 4.71, 4.73 |
| The same on another machine, with 0.6 cores of steal time | 32 | 18.44 | 28.70 | 5.61 |
| 3,200 reads/s; its peer | 16 | 13.93; 20.53 | 23.90; 35.52 | 4.10; 4.67 |
| Prepared; its control | 16 | 13.31; 12.61 | 16.43; 14.64 | |
| Prepared, with every node killed | 16 | 13.60 | 17.71 | 3.61 |
| `campus`, 50 desktops | 16 | 16.74 | 24.46 | |
| `herd`, 200 desktops | 32 | 20.28 | 20.50 | |
| 60 images | 12 | 10.63, 10.59, 10.58 | 11.72, 11.68, 11.56 | 22.0, 21.1, 19.9 |
| For sizing: `campus --scale full --image-size 10GiB --hosts 4 --desktops 160 --window 50s`, vhost-user | 16 | 12.56 | 16.92 | 4.30 |

In the last row, a host received 5,066 MiB and its desktops wrote 1,291 MiB. An attempt with 40 GiB images and a window of 240 s on six cores reached its timeout of 320 s.

**The first boots stand in the way of 13 s.** The median host's first boot takes 12.9 s, and the mean boot 11.7 s, of which reads over 2 ms are 0.07 s. The array is 18% busy and the cores 20%, so this is the latency of dependent misses.
The storms on 16 cores are up to 5 s slower, probably for lack of CPU time at their start. That was not isolated, nor were the misses of the single runs.
The p99 I/O wait over vhost-user on 32 cores is 0.22 × the peer's in its one run on 32 cores. That run had another machine and steal time, so it does not establish the target.

With every node killed, the agents read 22,904 blocks, and none of the 16,995 common blocks twice. The benchmark does not count reads of the pilots' blocks separately.

| Figure | Runs |
|---|--:|
| `pause-node`: longest read, ms; blocks read twice | 942, 919, 924; 857, 811, 817 |
| `kill-node` | 91, 124, 67; 1,134, 1,134, 1,168 |
| The same alone on 32 cores | 42, 59; 1,167, 1,158 |
| `eviction` with the disk tier: blocks read twice | 0, 0, 0 |
| Without it, for 240 s: common blocks read twice | 1,634 of 25,925 |
| `hot`: busiest node / mean | 1.039, 1.033, 1.042 |
| With 8 dedicated nodes | 1.028, 1.033, 1.029 |
| Thrashing `dense` host: p99; fetched blocks in 23 s | 8.43, 9.01, 9.31; 82,500, 83,257, 83,143 |
| Its agent's peak RSS, MiB, with `--memory 1960MiB` | 2,175, 2,177, 2,177 |

The miss of `eviction` is about as large as in 0.3.0 (5.6%), and was not analyzed again. The `dense` agent is 55 MiB over its bound. That figure includes the guest memory that it maps for 40 vhost-user desktops. The guarantee excludes that memory, which was not measured separately, so the case is undecided.

### Hard cases

At `6be00f5`, with the scripts of an independent review by a model. They drive real daemons with `bootcache-bench array` and `replay`, on tmpfs. Links are network namespaces behind `tbf`, without propagation delay.

| Case | Cores | p99 | Control |
|---|--:|--:|--:|
| [Slow flushes](group-commit.md) of 3 ms | 12 | **20.97**, 19.64, 19.15 | 0.4.0: 31.06, 30.67, 30.77 |
| 1 ms | 12 | 16.17, 16.55, 16.09 | |
| 0 ms | 8 | 14.74, 14.40, 15.66 | |
| [A remote site](sites.md#method), cold | 32 | 19.24, 19.29, 19.17 | |
| Profiled: the remote site | 20 | 17.6, 17.8, 17.8 | |
| Its main site, on cores of its own | 12 | 12.27, 12.46, 12.37 | Alone: 12.05, 12.31, 12.21 |
| Late patch, 30 boots on 6 hosts | 10 | 13.13, 13.42, **18.06** | 11.78, 11.91, 13.04 |
| 10 boots of 3 GiB on 2 hosts | 10 | 28.39, 29.08, 29.08 | 27.66, 28.11, 27.73 |
| 5 such boots behind a link, learned profile | 6 | 27.26, 26.77, 26.24 | 26.69, 26.95, 26.58 |
| Stored profile | 6 | 27.24, 26.87, 26.16 | 26.99, 26.99, 26.32 |
| 400 GiB image, 24 boots on 4 hosts | 8 | 15.43, 15.65, 15.82 | |
| Membership changes, 48 boots | 10 | 13.19, 13.02, 13.80 | 12.89, 13.02, 13.14 |
| Paused array, 24 boots on 3 hosts | 6 | 13.29, 13.05, 13.02 | 11.59, 11.65, 11.58 |
| Slow array | 6 | 12.57, 12.43, 12.36 | 11.75, 11.84, 11.70 |
| One node stopped for 10 to 100 ms after every 3 to 5 ms | 10 | 7.7, 7.5, 7.5 | Healthy: 7.3, 7.6, 7.7 |
| Its array requests delayed by 10 to 100 ms | 10 | 7.5, 7.6, 7.6 | |

The profiled storm sent 307, 306 and 304 MiB over the link, and the cold one 305, 303 and 305. One storm without readahead and profiles, on a busy machine, needed 296 MiB.

The late patch's miss lost 0.8 cores to the hypervisor, against at most 0.07 in the other runs. Its link carried the same 168 to 171 MiB, and the hosts beside the array were as slow as those behind the link.
The slow-flush miss had no steal time. That case has no margin: each millisecond of a flush adds about 1.6 s to its p99. [The mass restart](mass-restart.md#release-050) has its own entry.
