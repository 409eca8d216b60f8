# The cause of a slow boot

**Problem.** An independent review by a model starved one lab of CPU time. Its boots took 55 s instead of 30 s and waited 0.01 s for storage, but `boot list` named `writes`, because it always named the longest wait.

**Decision.** A wait is a cause only above 1 s and a tenth of the boot, and the agent also measures the guest's wait for a CPU. Only the chosen measure was built.

| Measure | Result |
|---|---|
| The host's `/proc/pressure/cpu` | Rejected: it is equal for all labs of a host, so it cannot show that only one is pinned or limited |
| The `cpu.pressure` of the client's cgroup | Rejected: without libvirt, that cgroup is a whole session |
| The run-queue delay in each thread's `schedstat` | Chosen. The maximum over the threads is comparable with the boot's duration, which their sum is not |

A sample reads at most 16 threads, every 3 s and only while the boot reads, because `bootcache-bench` has a thread for each desktop in one process.

The cause describes the slowest tenth of a group, since a mean over all boots hides one slow host. The command computes everything from the existing records, so it also covers agents of 0.4.0.

**Tests.** `test_boot_report.py` has stored records with known percentiles, and an NBD client that shares one core with three busy threads.
