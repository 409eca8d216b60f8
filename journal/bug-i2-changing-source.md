# I2: A source that changed during the command was published as a mix

**Found by** an independent review of publishing by a model.

**Symptom.** One version had blocks of different write rounds, or of two builds, or zeroes in place of data.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| The second pass read the page cache | Direct I/O |
| Containers on a device, `--no-copy` sources and regular files had no second pass. A write through a memory mapping changes no file time | Every source is read twice, unless `--immutable` is given. The decoders restart in between, because they cache a container's tables. A compressed file or archive is compared by the checksums of its blocks, and is unpacked only once |
| Four decoders each opened the source's path, which could be a moving link | Each file is opened once, by the command |
| QEMU completes a premature end of file with zeroes | QEMU reads every file through the command's NBD server, for which a short read is an error ([I17](bug-i17-premature-end-in-both-passes.md)) |

**Cost.** Files are now read twice, and containers are decoded twice, within the same share of the array. Equal passes prove only that
the disk is as consistent as after a power failure. Seconds to publish 1 GiB of random bytes on ext4, in three alternating runs on four cores
of a loaded machine:

| Source | 0.3.0 | Two uncached passes |
|---|---|---|
| Raw | 0.9, 1.8, 1.4 | 1.8, 1.7, 1.8 |
| qcow2 | 1.4, 1.2, 1.3 | 2.4, 2.0, 2.0 |
| Zstandard | 1.1, 2.1, 2.1 | 3.6, 3.0, 3.9 |

**Tests.** The fault cases `block_device_changes_during_publish`, `qcow2_on_block_device_changes`, `mapped_source_changes`,
`no_copy_source_changes_during_publish`, `source_link_replaced_at_start` and `container_premature_end_of_file`.
