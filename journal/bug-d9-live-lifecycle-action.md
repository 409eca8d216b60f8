# D9: The next user got the previous user's disk after set-lifecycle-action

**Found by.** An independent review by a model (libvirt).

**Symptom.** After `virsh set-lifecycle-action DOMAIN poweroff restart --live`, a power-off restarted the guest on the same disk.

**Cause.** libvirt calls no hook for that change, and implements the restart as a reset of the same QEMU.

**Fix.** The hook leaves a process that reads the domain's status file every 200 ms until the guest stops. It sets the action back
to `destroy`, and reports that to syslog. Making QEMU exit at every power-off was rejected, because `virsh reboot` is also a
power-off and a reset.

A shell restarts a monitor that a signal has ended. The `reconnect` call, at a restart of libvirtd, starts one for a guest that has none.

**Cost and limits.** Two mostly idle processes per running guest. **Still open:** a power-off before the next check, or of a guest from
before the upgrade until libvirtd restarts. libvirt waits for no outside process between the change and the reset, so no monitor can
close that interval. Only QEMU could, by exiting at the power-off. A build that passed it `-action shutdown=poweroff` passed
`late_lifecycle_monitor_keeps_previous_disk`, but `virsh reboot` then ended the guest and lost its writes, as `slow_reboot_loses_writes` checks. It was reverted.

**Tests.** `next_user_gets_previous_disk`, `killed_lifecycle_monitor_keeps_previous_disk`, `libvirtd_restart_starts_missing_monitor`,
`test_libvirt_evidence.py`. `late_lifecycle_monitor_keeps_previous_disk` is expected to fail.
