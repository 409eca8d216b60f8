# Fingerprint map

## Problem

An agent needs a block's fingerprint before it can ask any cache for it. A 40 GiB image has 655,360 blocks, so its map
is 20 MiB. If 150 hosts each load three maps from the array, that is 144,000 reads, or 9.6 s of the whole array, before
the first guest read.

## Options

Array reads are computed for 150 hosts and three images. Only the last option was built.

| Option | Array reads | Drawback |
|---|--:|---|
| No map: cache by version and block index | 0 | No verification and no sharing. The recorded `xfce-v2` shares 46,783 of its 77,853 distinct blocks with `xfce`. |
| Flat map, loaded by each host | 144,000 | A herd of its own |
| Flat map with one checksum, through the cache | 960 | All 20 MiB must arrive before any of it can be trusted |
| Manifest that lists map pages | at most 963 | A one-block manifest limits an image to 256 GiB; a larger one needs its own transport |
| Manifest, directory pages and map pages, each one block | at most 966 | One more dependent fetch per host and version |

With the last option, the cache, coalescing, verification and failover need no code for maps. A page that covers only
zeroes is itself a zero block, so holes cost nothing at any level: a 16 TiB image with two data blocks stores seven blocks.

## Page size

Counted from `traces/*.layout.zst` and each image's `boot-1`, for xfce / xfce-v2 / gnome:

| Page | Distinct nonzero pages | Nonzero page positions that a boot reads | Pages of xfce-v2 shared with xfce |
|---|---|---|---|
| 64 KiB | 39 / 50 / 41 | 43 / 51 / 47 | 12 of 50 |
| 4 KiB | 405 / 645 / 487 | 212 / 260 / 260 | 259 of 645 |

Small pages move a third of the bytes but need five times the dependent fetches, and latency decides boot time.

Two expectations were wrong. Loading pages on demand saves almost nothing by itself, because a real boot touches about
as many pages as the image has; the saving comes from zero pages. And versions share few pages: a patch that kept 95% of
the old blocks left only 12 pages unchanged.
