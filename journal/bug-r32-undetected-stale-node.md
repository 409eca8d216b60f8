# R32: a node with a stale mount delayed and hung reads on healthy hosts

**Found by** an independent review by a model, of the read history. It was a regression of [R4](bug-r4-bad-block-disables-nodes.md).

**Symptom.** One mount missed a publish while its node kept reading the previous version. Each miss at that node took 4 s, `image warm` hung, and after
about 225 misses reads hung too.

**Cause.** Any answered read cleared the node's stall, and agents remembered nothing between requests. The abandoned requests kept their slots. The node had never
received the later ones, and reported that they merely waited for their turn.

**Fix.**

- A read whose file is missing from a stale mount stays a stall, whatever else the node reads.
- A node reports a slow path for every block of a file whose reads keep failing.
- After two late blocks of one file, an agent skips the grace period until the node reads a block of that file.

**Failed attempt.** Agents at first also avoided the node for that file for 2 s. An independent test of this fix by a model showed that two slow reads per node
then caused 940 extra reads (`late_reads_send_agents_to_array`).

**Cost.** Agents send no misses to the stale node, even for versions that it can read, as in 0.3.0.

**Tests.** The fault cases `stale_node_delays_every_miss`, `stale_node_hangs_warm` and `stale_node_exhausts_request_slots`.
