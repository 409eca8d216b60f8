# Limits of cold-boot prediction

From an independent review by a model. Its programs are in [experiments/prediction](../experiments/prediction/README.md).

Locality is nearly exhausted; a profile is not. With real daemons and a 10 ms link, a first boot fell from 31 s to 14 s with a recorded
profile, and to 14.5 s with the previous version's profile translated by file path. Compression saves about a third of
today's bytes at best, and a delta 32–38% of a patch's.

## Recommendation

Ranked by seconds per line. Line counts are estimates; gains are on the 10 ms link below.

|Rank|Change|Gain|Lines|
|--:|---|---|--:|
|1|Make the existing `publish --record` the default, and warn when a version lacks a profile|17 s for a new image, 5 s for a patch|20|
|2|Where recording fails: a plan from atime and ELF dependencies|7–8 s for a new image; none for a patch|500|
|3|Translate the previous profile by path|4 s for an unrecorded patch. It also carries over applications, which a recording lacks|400, or 100 after rank 2|
|4|zstd 3 per block, on slow links only|0.3 s of link time per version, for 0.3 s of host CPU|60|

Build 1, then 3. Skip 2 unless recording fails in practice. A recording took 6 minutes under TCG, and stops at a login screen. Do not build
new readahead, dictionaries, page-level sets, deltas or direct kernel boot.

## Method

I built three xfce images like the bundled ones, shifting their clocks to simulate the delays. `lab-sameday` last booted on its
installation day, and `lab-v1` two days later. `lab-v2` is `lab-v1` with 135 packages updated a week later, and one boot that day.
That is one patch, and its Firefox trace ends before the guest was idle.

The model replays one desktop serially with 10 s of think time, and has **no CPU cost**, so its times are optimistic. A *miss*
needs a block that nobody has requested; times also include waits for blocks in flight. The array adds a round trip and 1 ms.

|Network|Round trip|Link|Array|
|---|--:|--:|--:|
|Slow|3 ms|150 MB/s|1 GB/s|
|Fast|0.1 ms|1.1 GB/s|1 GB/s|
|Storm: three versions share both|10 ms (array: 3 ms)|100 MB/s|333 MB/s|

### Real daemons

One agent, node and array of release 0.4.0, without preloading, on three shared cores with an emulated link. Each plan was stored
with `image profile --trace`. Cells list both runs of `lab-v2`'s login boot. Warm boots took 10.8 and 11.9 s.

|Profile|3 ms, 150 MB/s: s|Reads over 2 ms|10 ms, 100 MB/s: s|
|---|--:|--:|--:|
|None|20.8, 18.9|950, 837|30.3, 31.0|
|atime, programs, ELF|15.1, 14.9|385, 382|22.3, 24.3|
|Previous version's, by offset (today)|14.1, 13.4|294, 274|17.8, 19.0|
|Previous version's, by path|11.2, 11.5|34, 46|13.8, 15.1|
|From `image profile --record`|11.5, 11.4|29, 22|13.6, 13.7|

The model gives the same ranking, but 13.8 s for the first cell. I did not determine how much of that 6 s gap is CPU time, and how
much is the prefetcher's limits. Nothing ran on separate machines.

## 1. Locality alone

Means of five `gnome` and `xfce-v2` boots, which need 637 MB. Windows are blocks forward/backward.

|Policy|Misses|Host MB|Array MB|Slow s|Fast s|Storm s|
|---|--:|--:|--:|--:|--:|--:|
|64 KiB extents|6,161|637|637|57.8|18.4|104|
|256 KiB, blocking|2,783|795|795|35.0|14.3|57.5|
|1 MiB, blocking|1,087|1,137|1,137|25.3|12.5|36.8|
|4 MiB, blocking|434|1,749|1,749|24.7|12.3|33.7|
|16 MiB, blocking|166|2,580|2,580|28.4|12.8|38.2|
|4 MiB, demanded blocks first|434|1,749|1,749|15.8|10.8|21.1|
|1 MiB, demanded first; nodes 16 MiB|1,087|1,137|2,580|16.2|10.7|24.7|
|Window 8/2; nodes 96/64|1,097|1,024|2,278|16.5|10.7|26.9|
|**24/8; nodes 96/64 (today's leader)**|532|1,431|2,278|15.1|10.6|20.7|
|Adaptive by run length; same nodes|522|1,461|2,283|15.1|10.6|20.6|
|Adaptive by density; same nodes|521|1,683|2,316|15.0|10.5|20.5|
|128/64; nodes load the whole image|165|2,150|4,382|14.6|10.4|19.9|
|Perfect profile|0|637|637|10.5|10.0|11.4|

**The best that locality gives is about 14.6 s (slow) and 10.4 s (fast):** think time plus the boot's own bytes at link speed.
Reads come in bursts, and only a profile can use the pauses between them. Today's windows are within 0.8 s of that limit.
These images hold only 3–5 GB, laid out in directory order, which favours locality.

## 2. Reading the image

Login boots, with today's readahead for unlisted blocks. Every plan starts with GRUB's files and the kernel and initrd that
`grub.cfg` names. *Programs* are those that systemd units, D-Bus services and autostart entries name. *Order* is Spearman's correlation.

|Image|Plan|MB|Recall|Precision|Order|Misses|Slow s|Storm s|
|---|---|--:|--:|--:|--:|--:|--:|--:|
|`lab-v2`|None|0||||442|13.8|18.1|
||Kernel and initrd|65|0.15|0.93|1.00|440|13.7|18.1|
||All metadata|357|0.24|0.28|0.95|358|13.2|17.0|
||That, and 64 KiB of every file|1,489|0.44|0.12|0.79|269|13.3|17.6|
||Whole file on its first read|||||384|13.7|18.0|
||Programs, ELF|232|0.41|0.72|0.82|358|13.0|16.6|
||atime|263|0.45|0.70|0.97|292|12.6|15.5|
||**atime, programs, ELF**|707|0.91|0.52|0.83|144|11.3|13.6|
||The same, 1 MiB per file|341|0.58|0.70|0.87|249|12.2|14.8|
|`lab-sameday`|atime|273|0.48|0.71|0.98|232|12.1|14.5|
||atime, programs, ELF|761|0.91|0.48|0.85|121|11.1|13.1|
|`lab-v1`|atime|812|0.94|0.47|0.94|67|10.7|12.7|

- **`relatime` hides half of a boot that follows a patch,** because it skips files read within the last day. ELF dependencies
  recover most. Accepting the whole day's atimes lists 2.2 GB, and loses.
- NetworkManager left no atime, probably because its `/usr` is read-only. I added *programs* after seeing that in `lab-v1`.
- Half of a plan is unread parts of large libraries. Applications are absent: with Firefox, recall is 0.68.

**Windows, from public descriptions only.** `Prefetch\Layout.ini` lists boot files in order, without ranges, and is refreshed
about every three days. `.pf` files list each program's files, and libscca reads them. ReadyBoot keeps five boots' traces, for
which I found no specification. VDI tuning scripts often disable these features, so record Windows instead.

|Debian 12 library|Assessment|
|---|---|
|libext2fs|Use it. LGPL; three CVEs in its changelog. The whole plan took 1.5 s of CPU|
|libtsk|Reads ext4 and NTFS. Four CVEs, and it links further image parsers|
|libfsntfs|A 2020 snapshot of a library that calls itself experimental|
|libblkid|Identifies file systems, but lists no files|

Assume that none is safe on a hostile image; I ran only libext2fs, on valid ones. Parse in an unprivileged, time-limited child
that returns block indexes. A wrong plan then costs only time.

## 3. The previous version's profile

Cells are login/Firefox, for `lab-v1` to `lab-v2`. Waste is listed but unread. For `xfce` to `xfce-v2`, the first five rows
agree within 13 misses and 0.3 s; paths need the bytes.

|Match|Recall|Waste MB|Misses|Slow s|Storm s|
|---|--:|--:|--:|--:|--:|
|None|||442/559|13.8/15.3|18.1/21.1|
|Fingerprint|0.63/0.46|110/270|204/302|11.5/13.5|13.4/17.1|
|Offset (today)|0.70/0.51|120/290|124/218|11.0/12.9|12.3/16.0|
|New blocks|0.36/0.53|2,010/1,830|304/325|13.3/14.9|17.4/20.6|
|Offset, then new blocks|1.00/1.00|2,120/2,110|0/1|10.8/12.8|13.0/16.0|
|Path|0.82/0.78|90/160|49/113|10.4/11.6|11.0/13.6|
|**Path, ignoring version numbers**|0.99/0.90|30/100|19/83|10.2/10.9|10.4/12.5|

The last row maps `vmlinuz-6.1.0-50` to `-61`, and likewise modules and libraries. New blocks complete the recall, but gain
nothing: they are 2.1 GB in no useful order. Loading them only into the nodes gains 0.1–0.2 s.

## 4. Bytes on the wire

`lab-v1`'s login boot set is 401 MB. Cells are MB, then CPU seconds to compress and to decompress. SHA-256 adds 0.4 s per host.
**LZ4 per block is 222; 1.1; 0.2.**

|zstd|Level 1|Level 3|Level 9|Level 19|
|---|--:|--:|--:|--:|
|Per block|183; 1.9; 0.5|177; 3.0; 0.5|169; 10; 0.6|162; 196; 0.8|
|With a 1 MiB dictionary|186; 2.0; 0.6|175; 4.4; 0.7|167; 31; 0.9|157; 237; 0.9|
|1 MiB packs|182; 1.5; 0.5|171; 3.1; 0.6|164; 12; 0.6|153; 191; 0.9|
|4 MiB packs|182; 1.6; 0.5|170; 2.8; 0.7|161; 13; 0.7|150; 215; 1.0|
|16 MiB packs|182; 1.5; 0.5|169; 2.8; 0.6|159; 13; 0.8|147; 257; 1.2|
|Read pages only, 4 MiB packs|164; 1.4; 0.5|153; 2.3; 0.5|145; 11; 0.6|136; 187; 0.7|

Packs save few bytes. They would replace 6,100 fetches, of about 1 ms of CPU each on the 150 machines, with about 100; I did not measure that.

A boot reads 82–85% of its blocks' pages, so pages save 10%, and add 2 to 58 misses to other boots. A block's SHA-256 cannot verify
a part of it: that needs a hash tree per block, or a trusted pack digest, and partial blocks in the cache.

The patch changed **32,996 blocks (2,162 MB), with 401,156 new pages (1,643 MB)**. In the login boot set, 2,266 blocks (149 MB) are
new to a host, with 29,105 new pages (119 MB).

|Delta against the old boot set|Login MB|Firefox MB|Login CPU s: compress; decompress|
|---|--:|--:|--:|
|New blocks, LZ4 (today)|91|186|0.3; 0.05|
|New blocks, zstd 3 packs|81|146|0.7; 0.1|
|New pages, zstd 3 packs|75|139|0.5; 0.1|
|`--patch-from`, level 3|62|115|3.0; 1.1|
|`--patch-from`, level 9|61||11; 1.1|

The compressed kernel and initrd are 51 of those 62 MB. The delta saves 0.2 s of link time for 1 s of CPU, so it loses. I stopped level 19
after 6 minutes.

## 5. The boot loader

GRUB reads 32 KiB units, and splits each at a 63-sector track boundary.

|Host-side change|Reads before the kernel|
|---|--:|
|None; AHCI; NVMe; `opt_io_size`; 64 or 127 sectors per track|3,651|
|16 sectors per track|7,299|
|UEFI, with a GRUB that the host supplies|1,821|
|Direct kernel boot (`-kernel`, `-initrd`)|1|

Direct boot reached the desktop with 5,609 reads instead of 9,252. But it is Linux-only, ignores a guest's own kernel update, and the
host still fetches the 58 MB. The loader's reads are sequential, and make only 7 misses. Their measured wait was 0.1–0.6 s warm, and
0.4–1.8 s cold, which bounds the gain.
