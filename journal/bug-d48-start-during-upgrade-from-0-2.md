# D48: A start fails while a 0.2.0 agent is replaced (obsolete)

**Found by** an independent review by a model, of the upgrade.

**Symptom.** If the agent is replaced between the hook's `start` call and QEMU's open, the start fails. The writes stay, and a
[second start succeeds](upgrade.md#findings).

**Cause.** Release 0.2.0 stores no announced start. Its record has the owner and the state `off`, exactly as after a power-off.

**Attempt.** For 60 s after it had loaded such a record, the agent treated an open by the owner's QEMU as an announced power-on, and accepted `started` for a desktop that had had no boot.
Both cases passed. It was reverted, because it discarded writes without evidence of a power-on: an open without the hook, or a hot attach, looks the same. A failed start loses nothing.

**Obsolete.** Release 0.5.0 does not replace an agent of 0.2.0 while guests start, so its two expected failures are [deleted](replaced-tests.md#deleted-with-the-support-for-daemons-before-040).
