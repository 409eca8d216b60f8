# D39: A power-on failed during a short array outage

**Found by.** An independent review by a model (clients and connectors).

**Symptom.** `virsh start` failed after 10 s of an array pause.

**Cause.** The boot waited inside QEMU's open, which has that timeout before libvirt 9.2.

**Fix.** The hook's `prepare` waits for the catalog first. A longer open timeout was rejected, because every refused open takes as
long.

**Cost and limits.** One more catalog read per power-on, which concurrent ones share. With libvirt before 9.2, a power-on still
fails after 100 s of an outage, and keeps the writes. A desktop that names its version [no longer waits](power-on.md#a-named-version-in-an-outage),
and neither does any other while [a majority of the agents votes](outage-boots.md).

**Tests.** `power_on_fails_in_short_array_outage`.

`power_on_fails_in_long_array_outage` is expected to fail. The wait stays bounded because libvirt holds the domain's lock during the hook:
with 9.0, `virsh list --all` and `virsh destroy` both hung for the 8 s that each was given, so an unbounded wait would block the host's management.

**Attempts to wait in QEMU's open instead.** Both builds passed that case, and were reverted.

| `open-timeout` | Result |
|---|---|
| One day | QEMU repeats a refused open for as long. A start without the hook hung for the 120 s that `test_power_cycle_without_the_hook_is_refused_and_diagnosed` allows |
| None | A start fails if the agent is down at the open (`test_qemu_opens_its_disk_although_the_agent_is_down`) |

QEMU has one timeout for an absent server, a slow one and a refusal, and the three need different ones.
