# D42: A power-off after an ignored `virsh reboot` keeps the disk (open)

**Found by.** An independent review by a model (lifecycle), as a lead that was reproduced later.

**Symptom.** A guest ignored `virsh reboot`. Its next power-off restarted it with the previous user's writes.

**Cause.** libvirt implements that command as a press of the power button, and turns the next power-off into a reset, however late. It
calls no hook.

**Why no fix is possible.** Take a guest that acknowledges the button, runs on for a time T, and requests ACPI S5. It may be installing updates before the requested reboot, which must
keep the disk. It may also have dismissed the request, and then been powered off by its user, which must discard the disk. Both can make the same port and disk accesses for any T, and with
libvirt 9.0 the status file has `<fakereboot/>` in both. So every rule on the host is wrong for one of them.

**Attempts.** Two builds passed `ignored_reboot_keeps_disk`. With each, a guest that obeyed the button after 2 s was powered off and lost its writes, so both were reverted.

- QEMU got `-action shutdown=poweroff`, so that it exits at every power-off.
- The monitor cancelled a reboot that had been pending for 0.6 s with `virsh shutdown`. A longer timeout only moves the boundary, and presses the button again in a user's session.

**Workaround.** Use `virsh reboot --mode agent` or `virsh reset`. After an ignored reboot, end the session with `virsh destroy`.

**Tests.** `ignored_reboot_keeps_disk` is expected to fail. `slow_reboot_loses_writes` checks the opposite direction.
