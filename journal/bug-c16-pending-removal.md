# C16: a removal never completes if some host is always off

**Found by** an independent review by a model, of the repository's commands.

**Symptom.** With a different host off at each of 12 timer runs, the removal stayed pending.

**Cause.** All agents must answer while the version is retired.

**Attempt.** A build kept each agent's confirmation in the repository, and accepted it while that agent was off. The expected failure
passed, but `pending_version_boots_after_confirmation` then lost a version in use, so it was reverted.

**Why no fix exists.** A pending version must boot, also with every other daemon down, and daemons never write the repository. Take two
runs in which host H confirms, all other daemons stop, H powers off, and the others return. In the second, H also boots the version before
it powers off. That boot leaves a trace only on H, so until H answers again, every command and daemon observes the same in both runs. The
second forbids the deletion, so the first cannot have it. Any deletion therefore needs an answer from each host after the version became
unbootable there, and it may stay unbootable only during one command.

**Cost.** The version's space stays allocated until one run reaches all agents.

**Tests.** The fault case `pending_removal_never_completes`, which is expected to fail, and `pending_version_boots_after_confirmation`.
