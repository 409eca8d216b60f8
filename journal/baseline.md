# Baseline

The tag `baseline` is commit `5ff26248a3ce56d75c445416270d261ca34bbc6b`, the first on which a cold
one-tenth `campus` storm was run. It has the cluster cache, miss coalescing, failover, the disk tier and
the array scheduler. It has no readahead, boot profiles, inline overlay writes or prefaulting.

```sh
build/bin/bootcache-bench storm --workload campus --scale tenth
```

One run on a 32-core virtual machine that was also compiling (load average 56 to 62), with all 15
hosts' overlays on one ext4 disk. The counts are exact. The times mostly measure that contention;
[a later entry](release-0.3.md#one-machine) times this commit on a quiet machine.

| Figure | Value |
|---|---|
| Verification | 293 GiB read, every byte correct, no failed I/O |
| Array reads | 63,154 = 1.002 × the floor of 63,024; no block twice |
| Boot time | p50 22.1 s, p99 59.3 s, maximum 63.1 s |
| Background client | p99 8.9 ms |

## One block, 2,000 desktops

```sh
printf 'issue_us,complete_us,op,offset,length\n0,100,read,1048576,65536\n' > one.csv
build/bin/bootcache-bench storm --workload recorded --trace one.csv --images 1 --hosts 50 \
  --desktops 2000 --window 200ms --think-time 0 --image-size 64MiB
```

2,000 desktops on 50 agent processes powered on within 200 ms, and the array counted one read of the
image. It counted 103 more of the repository: each daemon's first read of the catalog, the manifest,
one directory page and one map page.
