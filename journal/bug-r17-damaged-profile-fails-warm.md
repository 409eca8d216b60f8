# R17: One damaged byte in a stored profile made `image warm` load nothing

**Found by** an independent review by a model (the read path).

**How it showed.** `image warm` exited 1, and all 512 blocks were then read on demand.

**Cause.** A node's job fetched the profile first, and ended at its error.

**Fix.** The job logs the error and continues. That made the case pass, but the command still exited 1: each agent retried the damaged profile for
a minute, as it does for a guest's read, and reported that it was still being read. After 2 s, an agent now sends a second request that is not
retried, and continues without the stored profile if that fails for another reason than an outage.

**Cost.** One more request for a profile that takes over 2 s to arrive.

**Tests.** The fault case `damaged_profile_fails_warm`, and `tests/integration/test_damaged_profile.py`.
