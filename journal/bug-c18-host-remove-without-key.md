# C18: `host remove` without a key unregistered a running host

**Found by** an independent review by a model, of export and other commands.

**Symptom.** With a missing key file, the command exited 0, and the host's boots were refused.

**Cause.** Every error but "in use" counted as a host that is off.

**Fix.** An unusable key file, or a key that the agent rejects, fails the command before any change. This costs nothing.

**Tests.** The fault case `host_remove_without_key`, and `test_host_remove_with_a_wrong_key_keeps_the_host`.
