# Tests that had been loosened

**Found by** an independent review by a model, of the project's history. Each check below had been weakened after a failure, passed on one
seed only, or never ran.

## P4 in the audit

Any fault exempted every fingerprint for 30 s, and the short audit recorded a permanent starvation of all daemons. The checker now
computes each fingerprint's ranking, and accepts a read only if every node before the reader had a fault or was drained. Starvation is
measured for each daemon. The short audit has so many faults that few owners stay healthy, so `tests/faults/test_audit.py` adds runs with
fewer and longer ones. `--allow-eviction` still accepts any repetition by one node, but no test uses it.

Two of the first ten runs of seed 9 reported D11. The harness could kill a recorder between its reset of a desktop and the record of that
reset. A delay at that point reproduced the report, and no longer does now that the fault lasts until the record.

## The 6 s limit

The simulation permitted 10 s, the soak test 8 s, and the audit 120 s. They now permit 6 s, including the array's own latency.
Only the short audit, which shares its cores with other tests and runs under the sanitizers, has no such limit.

## Starved nodes

`StarvedNodesAndASlowArrayCauseNoFailover` has its original input again, which failed on 23 of 60 seeds. An agent that saw none of the
shorter pauses still has the initial timeout of 700 ms, and cannot tell a pause of that length from a crash.

A timeout of 750 ms passed all 60 seeds, but a pause of 750 ms would meet it in the same way, and the first catalog refresh with silent peers took 1.05 s
against a limit of 1 s. The 750 ms therefore apply only while a boot's block request is pending, where a false failure costs array reads. The test passes
unchanged. This only moves the threshold: no timeout both detects a crash within 1 s and outlasts every pause ([R18](bug-r18-second-owner-rereads.md)).

## Array load (open)

The load tests run on 16 seeds. Five of the 912 combinations miss a target, and are expected failures with unchanged limits:

| Load | Readers | Seed | Result | Target |
|---|--:|--:|--:|--:|
| The first 200 ms of a herd | 1,000 | 15 | A background p99 of 30.1 ms | 30 ms |
| A background client at 60% | 1,000 | 3 | A background p99 of 31.8 ms | 30 ms |
| Slow paths | 1 | 4, 14 | 89.3% and 85.9% utilization | 90% |
| Slow paths | 1,000 | 9 | 89.99% utilization | 90% |

The herd missed on 6 of 60 seeds, with up to 36.5 ms. The controller was not tuned again; [its constants](array-scheduling.md#one-controller-030)
trade one target against the other.

## The shutdown timeout

The integration tests set 110 s, so none met the agent's exit at the default of 10 s. They now use the default. `test_shutdown.py` stops an agent
on a frozen file system, and checks exit code 1 and that an unflushed write survives. Tests that expect exit code 0 after a flush keep their files on tmpfs.

## Pairs of libvirt faults

`GuaranteesHoldUnderEveryPairOfFaults` was disabled. It runs in builds without a sanitizer. Its first run showed, in four scenarios with libvirt 9, that a reset
discarded a saved guest's disk after a lost `stopped` call and an agent restart.
