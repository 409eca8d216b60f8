# C14: the agent of a removed or re-added host kept exiting

**Found by** an independent review by a model, of the repository's commands.

**Symptom.** A host that was removed while off could never confirm, so removals stayed pending. On a slow array, a re-added host's
agent exited 26 times in 40 s.

**Cause.** An agent exited unless its catalog registered it, and after 1 s that catalog was the local copy.

**Fix.** A node or agent that the copy lacks waits up to 30 s for the repository. An agent whose removal is unconfirmed or forced
starts at its last address, serves its desktops and answers, but boots nothing.

**Cost.** With a hung mount, such an agent starts 5 s later.

**Tests.** The fault cases `removed_host_cannot_confirm` and `registered_agent_exits_on_slow_array`.
