# D49: An unwritten second desktop blocked the power-on after a host crash

**Found by.** An independent review by a model (clients and connectors).

**Symptom.** A restored guest wrote only its first disk, and the host crashed. The next power-on needed `desktop reset --force`.

**Cause.** Only a desktop's own write confirms a resume, so the second one still counted as saved.

**Fix.** If the resumed guest ended with its host, a further desktop accepts a power-on that the first one has accepted.

**Limit.** If the guest has not written its first disk, that desktop still refuses.

**Tests.** `unwritten_second_desktop_blocks_power_on`.

## Open findings of a later review

An independent review by a model found the following, for which no fix has been merged.
The power-on is still refused if only the second desktop was written (`unwritten_first_desktop_blocks_power_on`).

**Cost.** None is known, and none was measured.
