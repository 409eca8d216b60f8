# D48: A start failed while a 0.2.0 agent was replaced

**Found by** an independent review by a model, of the upgrade.

**Symptom.** If the agent was replaced between the hook's `start` call and QEMU's open, the start failed. The writes stayed, and a
[second start succeeded](upgrade.md#findings).

**Cause.** Release 0.2.0 stores no announced start.

**Fix.** That release does store the owner and the state `off` when it accepts a power-on. For 60 s after it has loaded such a record, the agent therefore treats an open by
that domain's QEMU as an announced power-on, which gets a clean disk. If it cannot see QEMU, it accepts `started` only if the desktop had no boot before the upgrade.

**Limits.** A resume is still refused in that interval, as is a hidden QEMU on a used desktop, because the record cannot distinguish them from a snapshot revert or a tool.
Both keep the writes, and succeed when repeated. Without the hook, the owner gets a clean disk during those 60 s instead of a refusal.

**Tests.** `start_fails_during_upgrade_from_0_2`, `used_desktop_fails_during_upgrade_from_0_2`.
