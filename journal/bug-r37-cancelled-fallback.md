# R37: A cancelled fallback counted as the agent's read of the array

**Found by** the simulation, seed 8966. It was a regression of [R13](bug-r13-needless-array-fallback.md)'s return to a node that recovers.

**Symptom.** With every node down and the array hung, a read waited. A node then returned, and its mount gave wrong bytes. The read waited 8 s more
after the array had recovered, until that fault ended, although the agent's own mount was intact.

**Cause.** While nodes return errors, an agent reads the array only in the first round and after 60 s. The first round's read had been cancelled for the recovered node.

**Fix.** The agent reads the array in each round until one such read has ended with a result.

**Cost.** One more array read for each agent that waits for a damaged block while a node recovers.

A model that tested the fix on real processes measured reads of 6 s, against 76 s before.

**Tests.** `CancelledFallbackIsRepeatedIfTheRecoveredNodeReturnsErrors`, and that seed in `RequestsMeetTheirLimitUnderOverlappingFaults`.
