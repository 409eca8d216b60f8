# Benchmark fidelity

## Problem

The benchmark differed from a site in three ways that would have misjudged changes to the product. Its blocks did not compress,
although real boot blocks shrink by half. At most 8 threads replayed all desktops, although each QEMU has its own. And its array
exempted every publisher from the throttle, which hid that publishing delays boots.

All figures are from a shared 32-core virtual machine (AMD EPYC) at a load average of 19 to 60.

## Compressible blocks

Generating and checking must stay cheap, because the replay shares 2 cores with the daemons. Every machine must generate the same
bytes, and a wrong sector must still be detected.

| Option | Verdict |
|---|---|
| Half random bytes and half zeros | Not built. It has the ratio, but one match per block would make both codecs unrealistically fast. |
| Blocks cut from real files | Not built. The files differ between machines, or would have to be bundled. |
| An LZ77 stream per block | Not built. Each check would cost at least a decompression, about 30 µs. |
| **16 LZ77 templates, XORed with a key, and a hash in each sector's first word** | 2 µs to generate a block, and 3 µs to check it |

The key repeats one byte, because a 64-bit key would break every match whose distance is not a multiple of 8. The run lengths were
fitted to the quantiles of Debian 12's files, cut into 64 KiB blocks:

| Blocks | LZ4 ratio | zstd-1 ratio | LZ4 µs, compress / decompress | zstd-1 µs | LZ4 ratio at the 9th / 53rd / 91st percentile |
|---|--:|--:|--:|--:|--:|
| Shared libraries under 20 MB | 1.92 | 2.45 | 161 / 32 | 287 / 90 | 1.39 / 1.83 / 4.37 |
| `/usr/bin` and `/usr/sbin` | 1.90 | 2.42 | 161 / 31 | 278 / 86 | 1.37 / 1.85 / 3.27 |
| Generated, first attempt | 1.85 | 2.15 | 147 / 26 | 250 / 68 | 1.33 / 1.83 / 3.51 |
| **Generated, with more skewed literals** | 1.88 | 2.39 | 167 / 32 | 301 / 82 | 1.34 / 1.82 / 4.01 |

One template is incompressible, like a boot's kernel and initramfs. Generated blocks have almost no zero pages, and blocks of one
template resemble each other, so they say nothing about compression across blocks.

## A thread per desktop

Release 0.1.2, `recorded` with one image, 40 desktops within 3 s on 2 hosts, three alternating runs:

| Replay threads | Cold I/O wait p99 | Control I/O wait p99 | Replay CPU | Waiting for a core |
|---|--:|--:|--:|--:|
| 8 | 11.8, 17.7, 13.2 s | 2.23, 2.94, 4.36 s | 25 to 28 s | 40 to 78 s |
| **One per desktop** | 9.4, 9.4, 9.4 s | 2.17, 2.21, 2.14 s | 39 to 46 s | 9 to 20 s |

A shared thread that waits for a core delays five desktops, so it added wait and variance that are not the product's. The price is
more CPU, because every reply now wakes a thread. On 2 cores with 3 desktops, the control's I/O wait p99 was 1.87, 1.39 and 1.56 s with a
thread each, and 1.57, 1.67 and 1.81 s with one thread, at about the same CPU time. A thread per desktop is therefore the default.

In a profile, context switches, timers and the kernel's copies dominated the replay's threads. Checking bytes was the only large cost
in user space, at under a fifth, so the replay's code was left as it is. With `local-copy`, the same 40 desktops waited 0.52 s (p50) and 1.01 s (p99).

## The publisher

The array now throttles every publish during a storm, and counts those reads apart, so that they do not appear as blocks read twice.
`--maintenance` uses an image that no desktop boots: a patch of a booted image would also make boots cold, and `image verify` of one
could not be told from the daemons' reads. Publishing before the storm stays exempt, because the full site would take over two minutes.

## Generated and recorded requests

| Mean of six boots (`bench_test --gtest_filter='*Resemble*'`) | `campus` | `recorded` |
|---|--:|--:|
| Bytes per read | 43,435 | 41,839 |
| Share of requests that are serial | 98.1% | 98.1% |
| Blocking reads that remain if each miss also fetches 1 / 4 / 16 blocks | 74% / 44% / 24% | 73% / 44% / 24% |
| Blocks fetched then, relative to no readahead | 1.09 / 1.27 / 1.75 | 1.09 / 1.28 / 1.80 |
