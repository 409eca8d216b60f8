# R13: agents read the array although a node could deliver

**Found by** the audit and fault storms, and reproduced by an independent review by a model, of the read history.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A node with 32 MiB caused up to 1,553 extra reads | It closes connections with many unsent replies, and a second close failed the node | A connection that has delivered a block does not count | `small_node_disconnects_agents` |
| A node was avoided for 60 s after its host was reset | The agent sent nothing on the old connection, so it got no reset | It sends a message without effect every 2 to 8 s | `recovered_node_avoided_for_a_minute` |
| Agents read the array for 8 s after the nodes had recovered | The reads were already in the agent's array queue | A fallback without any healthy node returns to the first one that recovers | `QueuedFallbackReadsEndWhenANodeRecovers` |
| 3% packet loss caused 413 to 2,949 extra reads | Two retransmissions, or one lost SYN, exceed the 700 ms timeout | If no node is healthy, the agent waits up to 4 s for one that has recently answered late. Connection attempts are repeated after 200 ms | `LastNodeIsAwaitedIfItsRecentRepliesWereLate` |

That first fix still failed when the node closed a connection before its first reply: in five of five runs with two copies of the case on four cores.
A connection now also does not count if its handshake completed and the node has delivered a block within 4 s. Ten of ten such runs then passed.

A quarantined node that answers is now also asked for its cached blocks.

**Cost.** If every node falls silent within a minute of a late reply, the first reads wait up to 4 s longer for the array.

## Still open

**Loss at the start of a connection.** `packet_loss_causes_rereads` still fails: 42 extra reads with only the wait, and 28 with the repeated
connection attempts too, in one run each at 3%. In the second run, one agent timed out in its first second, before any late reply. Until then, it
cannot tell loss from a paused node, which it must leave within 1 s.

**No reachable node.** `recorded_storm` passed with seed 11. Seeds 1, 12 and 13 had one to three reads of a block that another agent had also read,
around faults in which an agent was cut off, or every node was killed or paused. Reads must then fall back to the array, and an agent that is cut off
can share its read with nobody. Agents that reach each other could, but that needs a second cache protocol between agents.

**A failover during an array outage.** Without those three faults, seed 22 passed, and seed 21 had 18 reads by a successor after the owner's recovery.
In the six that were printed, the owner's fault was close to an array outage. A successor that waits for the array does not ask the owner again.
