# D42: A power-off after an ignored `virsh reboot` kept the disk

**Found by.** An independent review by a model (lifecycle), as a lead that was reproduced later.

**Symptom.** A guest ignored `virsh reboot`. Its next power-off restarted it with the previous user's writes.

**Cause.** libvirt implements that command as a press of the power button, and turns the next power-off into a reset, however late. It
calls no hook.

**Why it needs a timeout.** Take a guest that acknowledges the button, runs on for a time T, and requests ACPI S5. It may be installing updates before the requested reboot, which must
keep the disk. It may also have dismissed the request, and then been powered off by its user, which must discard the disk. Both can make the same port and disk accesses for any T, and with
libvirt 9.0 the status file has `<fakereboot/>` in both. Only T makes one of them more likely.

| Option | Result |
|---|---|
| QEMU gets `-action shutdown=poweroff`, and exits at every power-off | A guest that obeyed the button after 2 s was powered off and lost its writes. Reverted |
| The monitor cancels the reboot with `virsh shutdown` after 0.6 s | The same. With a longer timeout, it still presses the button again in a user's session. Reverted |
| After `--reboot-timeout`, the monitor sends QMP `set-action shutdown=poweroff` | Chosen. The guest notices nothing, and libvirt reports its next power-off as a normal one |
| The monitor ends the reboot at once if the guest has not acknowledged the button | Not built. It would pass `ignored_reboot_keeps_disk`, whose guest has no ACPI driver, but an operating system acknowledges the button before it decides to ignore it |

libvirt's flag stays set, so a later `virsh reboot` does not change the status file. While the flag is set, the monitor therefore runs `virsh qemu-monitor-event`,
and each `POWERDOWN` event restores the action and restarts the timeout.

**The default** is 5 minutes, the time that `libvirt-guests` gives a guest to shut down. It was not tuned on real guests. A slower reboot ends as a power-off, whose
writes stay until the next power-on. That is the lesser harm, because a desktop's writes are not meant to last.

**Cost and limits.** libvirt marks the domain as tainted by a monitor command. A power-off within the timeout is still a reboot, and a guest that obeys a repeated
`virsh reboot` before the monitor's next poll, 0.2 s at most, is powered off. A restart of the monitor restarts the timeout.

**Tests.** `ignored_reboot_expires`, `slow_reboot_loses_writes` and `repeated_reboot_loses_writes`. `ignored_reboot_keeps_disk` powers off within the default timeout, and is an expected failure.
