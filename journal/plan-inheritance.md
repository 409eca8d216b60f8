# Inheriting a plan by file

## Problem

A patched version used its predecessor's profile by offset, but a patch moves files. In `patch_moves_boot_files`, `image warm --check` passed, and the boot then missed nearly all of its blocks.
[By path](prediction-limits.md#3-the-previous-versions-profile), a real patch's first boot took 14.5 s instead of 18.4 s on a 10 ms link.

## Choices

| Question | Choice | Rejected |
|---|---|---|
| Who maps | `image publish`, once | Each agent: 150 hosts would read both versions' metadata, and run parsers in a daemon |
| What is stored | The mapped plan, in the slot of the stored profile, marked as inherited | A table of all moved files, which needs no running cluster, but a new catalog record and file type |
| How long it applies | Until the version has boots of its own | For good: each patch would add the neighbors of every moved file to the next plan |
| Library | The Sleuth Kit, which reads partition tables, ext4 and NTFS through one interface | libext2fs with libntfs-3g, whose GPL does not suit this project, and libblkid: three adapters |
| Isolation | A separate program under seccomp, which gets blocks through a socket | Another user ID, which needs root, and still lets the parser open files |
| An exact path and a new version of it both exist | Both are listed | Only the exact path misses a new kernel, because Debian keeps the old one |

## Results

| Test | By offset | By file |
|---|--:|--:|
| `patch_moves_boot_files`: the boot's array reads, of about 300 blocks | 245 and 277 | 0 |
| The same on NTFS, with Windows-like component directories | Not run | 0 |
| Two ext4 layouts of Debian's `/usr/share`, with 62,082 files: recall for 1,500 random files | 0.13 | 1.00, with 3% more blocks than needed |

That last mapping took 2.3 s, 1.4 s of CPU time and 40 MiB, and read 7,777 distinct blocks. It has not run on a real Windows disk or a real patch.

## What failed

The first version passed on NTFS and failed on ext4, for a reason unrelated to either: the case restarts the nodes, and a restarted owner lacks the plan until an agent's next poll.
The command now asks up to eight agents to send their copies first.

The second version dropped renamed files, and matched nothing behind an inserted partition, as [a review](review-0.5-features.md#third-review-pacing-bulk-misses-and-mapping) found.
A file without another match now matches one with the same extents, and a file system's number is masked like a version number.

A moved file's inode is not followed, because the library does not give its location. Directories are.
