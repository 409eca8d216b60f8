# D42: A power-off after an ignored `virsh reboot` keeps the disk (open)

**Found by.** An independent review by a model (lifecycle), as a lead that was reproduced later.

**Symptom.** A guest ignored `virsh reboot`. Its next power-off restarted it with the previous user's writes.

**Cause.** libvirt implements that command as a press of the power button, and turns the next power-off into a reset, however late. It
calls no hook.

**Why it is open.** With libvirt 9.0, the command only adds `<fakereboot/>` to the status file, whatever the guest does. Both an
obeyed press and a user's power-off are the same ACPI request, and a reboot must keep the disk. To the host, a guest that ignores the button and powers off later looks like one that obeys it
slowly. A timeout would discard the disk of a guest that installs updates during a real reboot.

**Workaround.** Use `virsh reboot --mode agent` or `virsh reset`. After an ignored reboot, end the session with `virsh destroy`.

**Tests.** `ignored_reboot_keeps_disk` is expected to fail.
