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

`hibernation_without_acpi_is_discarded` is expected to fail. The hook gets the same calls as at a power-off, whose disk must be discarded.
