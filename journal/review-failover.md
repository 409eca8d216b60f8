# Review of the failover policy, catalog leases and agent groups

**Checked by** an independent review by a model, which wrote none of that code before the review. It did write the fixes below, which [a later review](failover-regressions.md#the-reviewers-fixes) checked. That entry also has the outcome of the open rows.

## Promises

| Feature | Promise in the [guarantees](../docs/guarantees.md) and [sites](../docs/sites.md) |
|---|---|
| [Failover](failover-policy.md) | No read fails or returns wrong bytes. It waits 6 s for failing nodes in total, and takes its block from any source that has it. A pause of the array moves no read. A block is read again only in P4's cases. Daemons of 0.4.0 work beside current ones |
| Leases | A boot that starts after a publish, promotion, rollback or order has succeeded gets that version |
| [Groups](agent-groups.md) | A distributor's failure causes no wrong byte, no waiting read and no second array read |

## Method

Real daemons ran on the fault cases' recording array. Each agent's desktop read a cold image of 32 MiB in random order, four blocks at a time, and checked every byte.
A fault began after 0.5 s, or before the boot. Most runs had 5 nodes and 4 agents, and others 1 to 12 nodes, a remote site, or 8 agents in a group.
The faults were paths that hang, fail, are slow or return wrong bytes; a hung file; pauses and outages of the array; and killed, paused or isolated daemons.
Twelve faults ran with each of five mixes of releases, and most others also on 0.4.0 alone. The machine's load was high, so the times are only indicative, and most cells are one run.

The first 64 of about 290 runs prove little: speculation had often loaded the image before the fault. Later runs disabled prefetch, except those with groups, and counted the array reads after the fault.

## Failover

No read failed or returned wrong bytes. Two 90 s audits, one of them a rolling upgrade, found nothing.

| Fault | 0.4.0 | The new policy | After the fixes |
|---|---|---|---|
| The mounts of a block's first three nodes and of the agent return errors, and another node works | First read in 12.5 s | **It hangs** | 2.3 s |
| One node reaches neither the array nor other nodes | Done in 9 s | Unfinished after 45 s | 7 s |
| Two nodes are dead, and two others' paths hang | 9 to 11 s | Unfinished after 45 s in 2 of 14 runs | 11 to 14 s in 6 runs, too few for proof |
| Every node's path hangs, and the agents are of 0.4.0 | 10 s, 3 repeated reads | Unfinished after 45 s, 727 | **Open:** the same, 615 |
| The file hangs on 3 of 5 nodes, and every second host is of 0.4.0 | 28 s, 22 repeated reads | 41 s, 144 | **Open:** over 45 s, 95 |
| Every node's path hangs | 10 s, 3 repeated reads | 20 s, 88 | Not addressed here |
| The array pauses three to five times | No repeated read | 0 to 3 | Not addressed here |
| Before the boot, the paths of 10 of 12 hosts hang, or fail | First read in 19 s, or 18 s | 8 to 15 s, or it hangs | **Open:** 13.5 s, or 7.4 s |
| Only one agent can read the file | The other agents hang | The same | **Open** |

- **The hang.** While no node answers, a file's probes share one rate. Probes that fail at once left the first two candidates eligible for every turn, so no later node was ever probed.
  The policy's tests missed it, because in a herd some other block ranks the working node first. Failing nodes now take turns, and a node that answers is exempt from the shared rate.
- **The isolated owner.** An agent that followed another got each block from a successor's cache, after 1 s, and a cache hit recorded nothing about the owner. It now asks those caches first for 5 s,
  and a replacement counts even if its block was cached.
- **The quarantine.** These fixes changed the events of seed 4571, which then found an older bug: a node that had restarted several times was not contacted for up to 16 s, although its cache was the only source.
  Its cache is now usable within 2 s. The first fix only probed it earlier: the seed passed because its events had changed again, and a direct test still failed.
- **Agents of 0.4.0** probably need the stall that heartbeats no longer report. Without it they mark no node as failed, and so never ask each other.

## Leases

Six hosts, one of 0.4.0 and one remote, booted continuously for four runs of 60 s. Agents were paused and restarted, rejected the commands' connections, or lost their mounts.
A third of the commands were killed as soon as the catalog grew, and then repeated. None of 4,683 boots was outdated, and 930 of them started within 100 ms of a successful command.
A build whose commands did not wait for leases had 42 outdated boots of 917, so the check can fail.
Stale mounts, restores and suspended hosts were not tested with real daemons.

## Groups

Three of eight agents were killed, paused, or cut off from everything or only from the nodes, also with every second host or every node of 0.4.0. No read took over 0.2 s, and no block was read twice.
With a node's fault at the same time, the longest read took 1.2 s. With every node dead, the agents repeated about as many array reads as those of 0.4.0.
