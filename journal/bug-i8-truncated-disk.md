# I8: A truncated disk, or an OVA that failed its manifest, was published

**Found by** an independent review of publishing by a model. The truncations were known before.

**Symptom.** The command exited 0, and desktops read zeroes in place of data.

**Cause.** The source had metadata that showed the damage, but nothing read it.

**Fix.** The command now checks the disk's digest in an OVA's manifest, the backup GPT, the tables of an SEsparse extent, an MBR whose file
system fits only with 4,096-byte sectors, and the sizes of ten more layouts. Eight of those were compared with the output of their `mkfs`;
LVM and HFS+ were not. The descriptor's digest is ignored, because administrators edit that file.

**What remains.** Data without a known structure records no size, and zeroes at the end of an MBR disk are valid content.

**Cost.** The disk of an OVA is read once more. For the disk of a compressed or nested tar, three digests are computed,
because a manifest can follow it ([I18](bug-i18-compressed-ova-skips-manifest.md)). A disk that
was built without a backup GPT needs `--allow-truncated`.

**Tests.** The fault cases `truncated_source_published` and `ova_manifest_mismatch`, and `test_image_archives.py` and `test_image_contents.py`.

The expected failure `zero_filled_mbr_disk_published` has the bytes and size of a complete disk whose second half was never written.
A partition need not store anything at its end, so refusing trailing zeroes would refuse ordinary sparse images.
