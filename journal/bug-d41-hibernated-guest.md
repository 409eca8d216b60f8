# D41: A power-on discarded a hibernated guest

**Found by.** An independent review by a model (lifecycle), as a lead that was reproduced later.

**Symptom.** Guests were offered ACPI hibernation (S4), but the next start gave them a clean disk.

**Cause.** libvirt reports hibernation to the hook as a power-off.

**Fix.** `desktop config` sets `<suspend-to-disk enabled='no'/>` for x86 guests with ACPI, also if the XML enabled it. Keeping the disk
was rejected: Windows' fast startup hibernates at an ordinary shutdown, so the next user would get the previous user's disk.

**Cost and limits.** Existing domains need `desktop config` again. A guest that hibernates without S4, as Linux can, still looks like a
power-off.

**Tests.** `power_on_discards_hibernated_guest`, which checks QEMU's setting and runs no operating system.

An independent review of the fix by a model found that it skipped a domain without `arch`. The host's architecture now applies, as in libvirt
(`config_without_arch_allows_hibernation`).

## Why no fix is possible for the rest

`hibernation_without_acpi_is_discarded` is expected to fail.

Without a platform method, Linux hibernates in the mode `shutdown` (`kernel/power/hibernate.c`): it writes its memory to the disk, and powers off as usual. A second guest can write the same bytes
as ordinary data and power off. The host sees equal requests from both, and the second must get a clean disk, so no rule keeps only the first one's.

The case's guest instead requests S4 although ACPI does not list it. With libvirt 9.0 and QEMU 7.2, that and S5 gave equal hook arguments, states and jobs in the status file, and logged reasons.
Only QEMU's event `SUSPEND_DISK` differed. Keeping the disk after that event would let any user with one port write pass a modified system to the next user, and refusing the power-on would let that user
block it. Both break a stronger guarantee.
