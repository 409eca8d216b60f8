# C16: a removal never completes if some host is always off

**Found by** an independent review by a model, of the repository's commands.

**Symptom.** With a different host off at each of 12 timer runs, the removal stayed pending.

**Cause.** All agents must answer while the version is retired.

**Not fixed.** Accumulating confirmations over several runs was considered, and is unsafe while a pending version may boot. A host can
confirm, then boot that version while cut off from the others, and power off. Daemons never write the repository, so the next run sees
exactly what it would without that boot. Either the file stays, or a pending version must be unbootable, and keeping the file loses
nothing.

**Cost.** The version's space stays allocated until one run reaches all agents.

**Tests.** The fault case `pending_removal_never_completes`, which is expected to fail.
