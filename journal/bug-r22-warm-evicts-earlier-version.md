# R22: `image warm A B` reported success although B had evicted A

**Found by** an independent test by a model, of the read path and preloading.

**Symptom.** The command exited 0 and reported 1,280 of 1,280 blocks for A. The next `--check` found 183.

**Cause.** Each version was checked just after its own load, and never again.

**Fix.** With several versions, the command checks all of them again after it has loaded the nodes and the agents, and reports those counts.

**Cost.** One more traversal of each version's map.

**Tests.** The fault case `warm_evicts_earlier_version`.
