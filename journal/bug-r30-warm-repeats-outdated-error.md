# R30: `image warm` repeated an agent's outdated error

**Found by** an independent review by a model, as a lead that was reproduced later.

**Symptom.** Directly after a damaged image was repaired, the command failed with the previous error.

**Cause.** An agent kept a failed round's result for 10 s, because it could not tell a new command from a poll.

**Fix.** A query has a job ID, and a new one discards that result.

**Test.** The fault case `warm_repeats_outdated_error`.

**Cost.** None is known, and none was measured.
