# Regressions of the failover policy

The [review](review-failover.md) of the [policy](failover-policy.md) left several faults open. Each ran again here beside release 0.4.0, to tell regressions from old limits.

## Method

Real daemons ran on the fault cases' recording array, without prefetch, with an image of 492 blocks. Unless a row says otherwise, four agents each read it in their own random order, four blocks at a time.
Up to nine clusters shared four cores of a busy machine, so compare the counts, and only large differences of time. A range covers two to seven runs, and any other cell is one run.

## Results

| Fault | 0.4.0 | Before | After |
|---|---|---|---|
| All 5 nodes' paths hang, and the agents are of 0.4.0 | 11 to 23 s, 0 to 5 repeated reads | Unfinished after 45 s, 750 | 9 to 14 s, 0 or 1 |
| The file hangs on 3 of 5 nodes, and hosts 0, 2 and 4 are of 0.4.0 | 22 to 41 repeated reads | 141 | 19 to 26 |
| The paths of 4 of 12 hosts hang, and one desktop reads 400 blocks in sequence | 10 to 11 s, longest read 4.6 s | 33 s | **16 s**, 1.8 s |
| The same with 8 of 12 | 35 to 38 s, 6.8 s | 136 blocks in 70 s | **56 s**, 3.5 s |

These were no regression, or a small one, and were measured before the third fix:

| Fault | 0.4.0 | The new policy |
|---|---|---|
| Every node's path hangs, 5 or 12 nodes | 11 to 15 s, longest read 5.1 s | 12 to 17 s, 3.5 s |
| The paths of 10 of 12 hosts hang before a boot | Longest read 11.1 to 11.7 s | 6.3 to 6.7 s |
| The same with 11 of 12 | 11.3 to 11.7 s. Four reads take 12 to 13 s | 7.9 s. Four reads take 14 to 15 s |
| Those paths hang during a boot | 28 s, longest read 18.9 s | 36 s, 10.4 s |
| The paths of 10 of 12 hosts fail before a boot | 11.3 s | 4.9 s |
| Only one agent can read the file | The other agents hang | The same |

## Causes

1. **Heartbeats had no stall.** An agent of 0.4.0 asks other agents only once no node is healthy. Nodes report the stall again, and current clients ignore it.
2. **An agent kept its own path.** Once that had replaced an owner, it served all of the owner's blocks, although other nodes worked and then read them too.
   The agent now prefers a node that has delivered a block of the file. In `AgentReturnsToAWorkingNodeAfterItsOwnArrayRead`, its reads fell from 229 to 8.
3. **Trials and untried nodes delayed a single desktop.** A failed owner tried its own path every 2 s, at a cost of 0.6 s, so with four such owners nearly every read of theirs was a trial.
   Each owner also lost 1.8 s to each other hung node. It now probes its own path and the other nodes in the background. A herd hides both costs, so the policy's tests had missed them.

| Attempt | Result | Kept |
|---|---|---|
| Fix 1 alone, in the second fault | 227 and 229 repeated reads | Yes |
| Fix 2, while a probe that was cancelled at once counted as unanswered | 45 to 126 | With that corrected |
| Skip the nodes that have already failed | 400 simulated reads took 26, 109 and 166 s with 4, 8 and 11 hung nodes | No |
| With that, a probe before each trial | 25, 140 and 94 s | The probe |
| With that probe, prefer the nodes that have delivered | 16, 41 and 81 s | No: it skips healthy successors, which the audit forbids |
| With that probe, probe the other nodes too | 15, 44 and 85 s | Yes |

**What remains.** Each owner finds its own fault, in two late reads, and makes a trial every 20 s. A single desktop pays for all of them in sequence, and takes 1.6 times as long as with 0.4.0.

## The reviewer's fixes

An independent review by a model read the fixes for the hang, the isolated owner and the quarantine. It found no fault in the first, and one in each of the others, which it fixed:

- After a lookup hit, an agent asked the successors' caches first for 5 s even if the owner had delivered again, so a slow successor delayed each read by up to 0.5 s (`FollowerSkipsTheSuccessorsOnceTheOwnerDelivers`).
- One corrupt reply just before a crash loop kept a node's cache unusable throughout its quarantine. That now takes the three replies that fail a node. This was found by reading, and has no test.

## Simulation

Seeds 3438, 11869, 12184 and 15711 and site seed 787 already passed before these changes, perhaps only because their events have changed.

| Build | Seeds | Violations |
|---|---|---|
| `e8ad6ed`, before | 20,000 to 22,999 | None |
| With fixes 1 and 2 | 20,000 to 21,499, with sites | 21410: an open of 6.3 s |
| `b80eddf4`, with all fixes | 30,000 to 32,999 | 30718: an open of 8.1 s |
| The same | 30,000 to 30,799, with sites | 30731: a remote read of 7.9 s |
| `03eabb0e` | 33,000 to 33,999 | 33669: a read of 6.08 s |

No seed had a wrong byte, a failed request or a repeated read. None of the last three violations was traced to its cause. Those seeds pass on a build with these fixes but without the other changes of that hour, which alter the events.
Seed 30731 follows a restart of every daemon with slow handshakes, and replaces no reader. In 33669 every node crashes as a partition starts.
In seed 30718 the mounts of two hosts hang one after the other, and in 21410 those of all three nodes hang or fail during a partition. Release 0.4.0 had [such slow opens](bug-r10-degraded-node-deadline.md#overloaded-hosts-and-the-end-of-a-long-hang) too.
