# F18: `diagnose` passed on a duplicate host

**Found by** an independent review of the operator's tools by a model.

**Symptom.** On a cloned machine, the agent refused every boot because another host had its name, but `diagnose` exited 0. The changelog did
not mention that refusal.

**Cause.** Only boots and removals consulted `AgentIdentity`.

**Fix.** The agent's start checks include a failed check `name` while it knows of another process with its name. Both machines report it. The
changelog has an upgrade step.

**Cost.** None.

**Test.** `diagnose_passes_on_duplicate_host`.
