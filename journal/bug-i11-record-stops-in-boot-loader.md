# I11: `--record` succeeded for a guest that never left its boot loader

**Found by** an independent review of publishing by a model.

**Symptom.** A profile was stored although GRUB found no kernel, or SYSLINUX no initrd.

**Cause.** One write, or 16 MiB of reads, counted as a boot. GRUB's `save_env` writes, and a boot loader can read more than that.

**Fix.** Boot loaders use the firmware's disk driver, which polls and suppresses interrupts. The recording now requires one interrupt of
the disk, which QEMU's `virtio_notify` trace events show. A QEMU without the trace log keeps the earlier rules. This was tested
only with TCG.

**Rejected.** More messages to look for would miss graphical menus, and boot loaders also print errors in boots that succeed.

**Cost.** A guest without a virtio-blk driver, such as DOS, cannot be recorded.

**Tests.** The fault cases `record_stops_in_grub_after_save_env` and `record_stops_at_syslinux_prompt`.
