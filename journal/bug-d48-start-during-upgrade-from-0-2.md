# D48: A start fails while a 0.2.0 agent is replaced (open)

**Found by** an independent review by a model, of the upgrade.

**Symptom.** If the agent is replaced between the hook's `start` call and QEMU's open, the `started` call fails. The writes stay, and a
[second start succeeds](upgrade.md#findings).

**Cause.** Release 0.2.0 stores no announced start.

**Why it is open.** The new agent has no evidence that the hook checked this start, and accepting unchecked ones would let a guest
run on another's writes. The missing record is that of a released program. No change was built.

**Test.** The expected failure `start_fails_during_upgrade_from_0_2`.
