# D9: The next user got the previous user's disk after set-lifecycle-action

**Found by.** An independent review by a model (libvirt).

**Symptom.** After `virsh set-lifecycle-action DOMAIN poweroff restart --live`, a power-off restarted the guest on the same disk.

**Cause.** libvirt calls no hook for that change, and implements the restart as a reset of the same QEMU.

**Fix.** The hook leaves a process that reads the domain's status file every 200 ms until the guest stops. It sets the action back
to `destroy`, and reports that to syslog. Making QEMU exit at every power-off was rejected, because `virsh reboot` is also a
power-off and a reset.

**Cost and limits.** One mostly idle process per running guest. **Still open:** a power-off before the next check, a guest that
started before the upgrade, or one whose monitor was killed.

**Tests.** `next_user_gets_previous_disk`, `test_libvirt_evidence.py`.
