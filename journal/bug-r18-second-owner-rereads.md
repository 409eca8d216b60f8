# R18: a second owner read blocks again after a drain, a restart or a pause

**Found by** fault storms, and reproduced by an independent review by a model, of the read history. Each owner reads a block only once.

**Drain: reduced.** In a cold storm, `host drain` and `host resume` caused 25 to 82 second reads. The new owner's lookup missed the blocks that the
previous owner was still reading. That node now answers that a read is in progress, and the new owner repeats the lookup while the answer stays so.
It does not wait for a slow, failing or background read. Three runs of `membership_change_causes_rereads` had 5, 7 and 15 second reads, so it still fails.
The probable cause of the rest is the other direction: a previous owner that has not seen the change asks nobody.

**Test.** `NewOwnerWaitsForTheArrayReadOfADrainedNode`.

**Cost.** Around a change of membership, such a block is polled every 2 to 25 ms.

**Restart and pause: open.** `node_restart_causes_rereads` has about 160 second reads, and `starved_node_causes_rereads` about 50. A pause looks like a
crash until it ends, and a stopping node does not know whether it will start again. Waiting for the node would delay boots after every real failure, so
the failover within 1 s was kept.
