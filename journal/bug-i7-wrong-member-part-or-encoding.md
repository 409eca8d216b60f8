# I7: The wrong archive member, one part of a file, or undecoded bytes were published

**Found by** an independent review of publishing by a model. The undecoded containers were known before.

**Symptom.** The command exited 0 with a data disk in place of the system disk, with 7 MiB of a 16 MiB disk, or with the bytes of a V7 tar,
binary cpio, zlib or AES file.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| Only a larger member could be another disk, but a compressed one is smaller | Compressed members and inner archives are unpacked as far as it takes to find a disk. A member of at least 128 KiB in a format that cannot be decoded counts as one |
| The names of parts were checked only for uncompressed files, and with few patterns | They are also checked for packed parts, with more patterns. A later tar volume is recognized by its header |
| A part was recognized only beside its siblings | A file without a disk layout is refused if a part's suffix follows its extension, as in `disk.img.001` (`split_part_without_siblings`) |
| These formats have no long signature | Their structure identifies them: the tar checksum, the length of the cpio name, a valid deflate stream. V7 tar is now unpacked. Content that looks random and has an unusual extension needs `--format raw` |

**Rejected.** Refusing every packed member would refuse archives with manuals or drivers. Accepting only known layouts would refuse disks
that the manual accepts.

**What remains.** Ciphertext without a header under a raw disk's name, and a later part without its siblings, have no property that a raw
disk could not have, unless the part has such a name. Names like `golden.001` and `a.img.1` also number complete disks, so they are
accepted. The expected failure is `renamed_split_part`.

**Cost.** An archive with a disk and a RAR, WIM or encrypted member must be extracted first. Inner archives take time to unpack.

**Tests.** The fault cases `archive_auxiliary_disk_selected`, `split_source_parts` and `unrecognized_container_published`, and
`test_image_archives.py` and `test_image_contents.py`.
