# D49: An unwritten second desktop blocked the power-on after a host crash

**Found by.** An independent review by a model (clients and connectors).

**Symptom.** A restored guest wrote only its first disk, and the host crashed. The next power-on needed `desktop reset --force`.

**Cause.** Only a desktop's own write confirms a resume, so the second one still counted as saved.

**Fix.** If the resumed guest ended with its host, a further desktop accepts a power-on that the first one has accepted.

**Follow-up.** A later review by a model found the same refusal if only the second desktop was written. When the first desktop refuses, the hook
now asks the others, and repeats its call if one accepts the power-on on its own evidence. Another review found the refusal after a host shutdown, at which the agent sees
QEMU disconnect. The exemption now applies whenever the desktop does not count as possibly saved (`host_shutdown_blocks_unwritten_desktop`).

**Tests.** `unwritten_second_desktop_blocks_power_on`, `unwritten_first_desktop_blocks_power_on`.

**Cost.** A refused power-on makes up to two more calls for each further desktop.
