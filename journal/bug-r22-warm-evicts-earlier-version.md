# R22: `image warm A B` reported success although B had evicted A

**Found by** an independent test by a model, of the read path and preloading.

**Symptom.** The command exited 0 and reported 1,280 of 1,280 blocks for A. The next `--check` found 183.

**Cause.** Each version was checked just after its own load, and never again.

**Fix.** With several versions, the command checks all of them again after it has loaded the nodes and the agents, and reports those counts.

**Failed attempt.** The check alone failed a command whose versions did fit, because one of their blocks was in the oldest segment. Such blocks are now
[loaded again](bug-r21-warm-evicts-own-blocks.md).

**Cost.** One more traversal of each version's map.

**Tests.** The fault case `warm_evicts_earlier_version`, and `test_profiles_of_many_versions_stay_within_the_memory_limit` for the second load.
