# I13: A refusal named the wrong cause

**Found by** an independent review of publishing by a model.

| Symptom | Cause | Fix |
|---|---|---|
| A `.7z.gz` was "truncated or damaged" | 7-Zip needs random access | It is unpacked to a temporary file, and published |
| A parent with a Latin-1 name did "not exist" | `qemu-img info` replaced the byte | The name comes from the header, and the disk is published |
| A damaged OVA gave "Transport endpoint is not connected" | `qemu-nbd` disconnects after a failed read | The manifest or the decoder's error names the damage |
| A VHDX with 4,096-byte sectors gave "operation not supported" | QEMU returns a bare error number | The message names the sector size |
| An intact PPMd 7-Zip archive with a program was "truncated or damaged" | libarchive reports PPMd with the BCJ filter as damage | The message names both possible causes, and `7z x`, which tells them apart |

**Failed attempt.** Not reading programs in an archive did not help, because libarchive decodes a member to skip it.

**Cost.** Temporary space for a compressed 7-Zip archive.

**Tests.** The fault cases `intact_sources_refused` and `ova_damaged_grain_message`, and `test_vhdx_with_large_sectors_is_refused`.
