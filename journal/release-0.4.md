# What the fixes of release 0.4.0 cost

Release 0.3.0 (336a786) and 9e86847, which has the code of 0.4.0, ran alternately, three times each, on one otherwise idle virtual machine with 32 AMD EPYC cores.
Every storm was cold, and checked every byte.

```sh
bootcache-bench storm --workload recorded --hosts 8 --desktops 160 --window 30s --array-reads-per-second 15000 --directory /dev/shm
bootcache-bench storm --workload write-heavy --hosts 4 --desktops 40 --window 10s --images 1 --image-size 2GiB --array-reads-per-second 15000
```

| Each run | 0.3.0 | 0.4.0 |
|---|--:|--:|
| `recorded`, boot p50 in s | 12.8, 12.3, 11.6 | 13.0, 11.8, 11.7 |
| `recorded`, boot p99 in s | 16.0, 16.5, 14.0 | 17.6, 14.6, 14.2 |
| `recorded`, array reads of images | 79,215; 79,140; 79,428 | 78,421; 79,385; 79,409 |
| `recorded`, other array reads | 137, 137, 137 | 2,125; 2,097; 2,102 |
| `recorded`, wait for overlay reads in ms per desktop | 21, 22, 17 | 88, 33, 27 |
| `write-heavy`, boot p50 in s | 14.2, 13.8, 13.0 | 15.1, 13.3, 13.7 |
| `write-heavy`, boot p99 in s | 16.1, 15.5, 14.6 | 17.2, 15.1, 15.5 |
| `write-heavy`, mean flush in ms | 1.2, 1.1, 0.8 | 2.0, 1.2, 1.5 |
| Both, wait of the virtual cores for the host's in s | 129, 129, 1 | 303, 7, 6 |

Boot times follow the last row more than the release. The third runs had the least such wait, and there a write-heavy boot takes 0.7 s longer, which fits
[the second sync of each flush](bug-d13-damage-reads-as-image.md). The recorded storm reads the array 2% more often, all of it in the repository's files, not in images.
The cause of the longer overlay reads was not isolated.

An earlier series at 688f730 had write-heavy p50s of 14.2 to 15.0 s, against 13.4, 13.5 and 16.4 s. A first series of 9e86847 printed only its array reads, which were within 2% of these.

## Checks outside CI

These ran on the code of f3939a3, which has the last fix, unless they name another commit.

| Check | Result |
|---|---|
| The system test | 18 of 24 tests pass. The Debian 12 site with NFS 3 did not start, because one host had no route to the server before bootcache was installed. All 24 passed at bd831d6 |
| Simulation seeds 1 to 10,000 | No wrong byte or failed request. Nine [exceed the 6 s limit](bug-r10-degraded-node-deadline.md#overlapping-faults), with 6.0 to 7.8 s: 1027, 2533, 4508, 4766, 5465, 7896, 8332, 8699 and 9004 |
| `recorded_storm` at 3bb03f0, on the unused seeds 901 to 906 | All six pass |
| Two histories, recorded and checked by an independent review by a model | None of its 17 rules is violated in 653,000 requests with 221 faults, and each rule detects a planted violation. They have no vhost-user, libvirt or `--no-copy`, and omit the triggers of two known issues with slow links |
| An upgrade from the 0.3.0 package, then a backup and restore | All 64 checks pass. Three containers with systemd and libvirt were upgraded in turn during a storm, with running and saved guests, a pending order and a pending removal. Eight opens [had to be repeated](bug-f21-restart-fails-waiting-open.md) in the restore. It used neither NFS nor AppArmor |
| `scripts/demo` and `scripts/test` in fresh Debian 12 and 13 roots | All four pass on 8 cores. At bd831d6 they passed on 2 cores, in 8 to 9 and 15 to 17 minutes |
| A cold `recorded` storm of 16 desktops on 4 hosts, with one node killed after 3 s | No wrong read, lost write, failed request or incomplete boot. 482 blocks were read twice |

The checker and the upgrade's script are not part of the project.
