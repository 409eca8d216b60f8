# R18: a second owner read blocks again after a drain, a restart or a pause

**Found by** fault storms, and reproduced by an independent review by a model, of the read history. Each owner reads a block only once.

**Drain: reduced.** In a cold storm, `host drain` and `host resume` caused 25 to 82 second reads. The new owner's lookup missed the blocks that the
previous owner was still reading. That node now answers that a read is in progress, and the new owner repeats the lookup while the answer stays so.
It does not wait for a slow, failing or background read. Three runs of `membership_change_causes_rereads` had 5, 7 and 15 second reads, so it still fails.
The probable cause of the rest is the other direction: a previous owner that has not seen the change asks nobody.

**Test.** `NewOwnerWaitsForTheArrayReadOfADrainedNode`.

**Cost.** Around a change of membership, such a block is polled every 2 to 25 ms.

**Drain: a second attempt.** In one run, all 41 second reads were by the drained node, 0.4 to 0.8 s after the new owner's. A node now polls the nodes before it in the ranking
while it waits for the array. The next run had 18. The drained node learns of the change only at its next catalog poll, so this stays open.

**Orderly restart: fixed.** `node_restart_causes_rereads` had 160 to 193 second reads, and now has none. A stopping node tells its clients, which repeat their fetches for 700 ms.
The node cannot know whether it will return, so a final stop delays reads once by that time. At first, a request that had waited for the node's failed array path started that wait
again after a restart, which simulation seed 373 showed. Only requests under 1 s old now wait (`RestartsOfAnOwnerWithAFailedPathDoNotExtendTheWait`).

**Pause: open.** `starved_node_causes_rereads` has 44 second reads with the timeout raised to 750 ms. Its pause of 0.98 s looks like a hung host until it ends,
and such a host must be left within 1 s.

**Pause: failed attempt.** With a timeout of 1 s, the case passed in two of two runs. Reads from a paused or isolated host then took 1.2 s, and five unit tests of the 1 s limit failed.
It was reverted. No timeout satisfies both: a read from a node that never returns must finish within 1 s, so the successor issues its array read at some time T below that.
A node that resumes just after T has sent the same messages until T, and its block has then been read twice. Moving T from 0.85 s to 0.99 s would pass this one input,
but leave 10 ms for the successor and the array.
