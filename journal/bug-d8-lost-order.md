# D8: An order was lost or skipped

**Found by.** An independent review by a model (libvirt, export and lifecycle).

**Symptom.** A desktop kept its former image or writes after a failed start, a move to another host, a slow catalog, a dead QEMU's
pending read, or a host crash.

**Cause.** A reverted boot kept the new boot's serial. A host's existing desktop ignored the domain's XML. An open gave up on the
catalog, and on the previous client, after 2 s. A crashed guest stayed `running`.

**Fix.** The serial belongs to the boot, and reverts with it. Settings have a change time, and a power-on adopts newer ones from
the XML. A new virtual machine waits for the catalog and for exited clients; a tool waits only if the agent may have missed an
order. A guest that ran without libvirt, or ended with its host, counts as powered off. A first version restarted the catalog read
every 2 s, and so could never finish a slower one.

**Cost and limits.** A new QEMU without libvirt on a labelled desktop waits during an array outage, as a boot does. An order by ID
still names one UUID, so a new UUID needs `desktop config`.

**Tests.** `failed_start_consumes_order`, `order_misses_moved_desktop`, `order_timing_without_hook`,
`pending_read_skips_lab_reset`, `order_skips_desktop_after_host_crash`.

## Open: an order after a host crash

`order_skips_desktop_after_host_crash` is expected to fail again, because its fix lost data ([D61](bug-d61-order-discards-saved-guest.md)). Take two hosts with a running guest. One loses
power. On the other, the data disk stops accepting writes, the guest is saved, and the host reboots. Both data disks then have the same record, and both run directories are empty.
Only libvirt's files differ, which the agent's user cannot read. An immediate reset is thus right on the first host and loses data on the second, so the order waits on both.
