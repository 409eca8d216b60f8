# One failover policy

## Problem

Every agent diagnosed every node's path to the array, with seven fetch strategies and health in eight places. Each fix had to prevent both a herd
and a hang, and [R5](bug-r5-array-pause-herd.md), [R28](bug-r28-third-node-not-asked.md) and [R35](bug-r35-file-hangs-on-some-nodes.md) stayed open.
The [design review](design-review.md) proposed that the owner alone decides who reads a block.

## Design

[The architecture](../docs/architecture.md#who-reads-the-array) has the rules. They differ from the proposal in three ways, each chosen by analysis.

| Proposal | Why not | Instead |
|---|---|---|
| Only the owner decides | If no node can read the file, only the agent that asked is known to be a reader. An owner of 0.4.0 decides nothing, and a remote owner is a client of the main site | Owners and clients run the same class. A client's grace period is longer |
| Unissued reads replace probes | An owner with one late read has none. Evidence about another block cannot tell a bad sector from a bad path. Agents of 0.4.0 need `probe_array` anyway | A probe of the same block. After one replacement, the file's other late reads need none |
| One deadline of elapsed time | After a map block has waited in a saturated array's queue, a starved node would get 500 ms for the next block | Time in the queue does not count |

R5 closes because evidence must be continuous: the probe that moves a read starts at least 1.25 s after the first answer that follows an outage, and a node retries within 1 s.
An owner also withdraws a read that is between two attempts, so most replacements repeat no read.

A delegated request joins the other node's own fetch of that block, so that node also reads it only once. Two nodes could then wait for each other.
A node therefore refuses a delegated request while it waits for another node, which rules out the last edge of any cycle.

## Wrong guesses

- **The same few readers for all blocks of a file.** That bounds probes and connections in a pause, and passed the fault cases. But one node takes a failed owner's whole share,
  and the audit rightly expects the successor to read. Readers now follow the block's ranking, and the probes of a file share one rate while no node answers.
- **Cancelling a hung read frees it.** Its thread stays, so it must keep counting against the file's limit. Once it did, about 1% of the simulation's seeds with sites had a node
  read a block twice: a remote owner cancelled its fallback and started it again. A later fetch now joins the abandoned read, and a remote owner cancels none.
- **Probes for every late preload.** A 10 s pause of a source caused 48 probes for nothing. A fetch without a desktop now probes only at the end of its 15 s.
- **A probe before each retry of a damaged block.** With it, 20 agents caused 626 reads in 100 s, against a limit of 560. A node that has just failed is skipped for 2 s.
- **A slow probe that succeeds is evidence.** It ends with the pause that delayed it, possibly just before the owner's read. Repeated pauses of 2 to 3 s moved up to three reads
  in a test by a model. Such a probe now counts only 1 s after its answer.
- **A second repository copy is an independent source.** A pause delays both, and the node then read both. The simulation had hidden this, because it dropped cancelled reads. The second copy now needs a probe.

## Results

The times are single runs on a busy machine, or simulated. `FailoverPolicyTest` has the table of faults and outcomes.

| Figure | Before | After |
|---|--:|--:|
| Longest read, one hung read at the owner | 4.1 s | 1.8 s |
| A file hangs on two or three of four hosts (simulated) | 6.8 s, 12.3 s | 1.8 s, 1.9 s |
| Remote read while the main site's mounts fail | 10.5 s | 3.6 s |
| Extra reads in repeated outages (R5) | 42 to 47 | 0 |
| Reads over 6 s in 12,600 seeds | 9, up to 14.5 s | 2, up to 7.5 s |
| Blocks that one node read twice in those seeds | 1 | 0 |
| `malloc` calls per fetch without faults, agent and node together (simulated) | 39 | 29 |

**The source did not shrink**, against an estimate of 1,500 lines fewer. Clients still need evidence of their own, and every case that the old strategies handled remained a rule.
`repository_probe` stays because it tells damage from an outage, and `connection_probe` because it judges liveness.

## Limits

- If 11 of 12 hosts' paths hang, the shared rate of probes finds the last one after 8 s.
- It was at first slower than release 0.4.0 in [three faults](failover-regressions.md), two of them during an upgrade.
- With two slow links, agents read 13 and 63 blocks from the array in two runs, so that part of [R13](bug-r13-needless-array-fallback.md) remains.
