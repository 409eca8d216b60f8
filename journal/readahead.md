# Readahead

This entry describes release 0.1.2. The [prefetch scheduler](prefetch-scheduler.md) has replaced its credits, bonuses and cache-only requests, and the program `experiments/readahead`.

## Problem

In a cold storm the slowest boots are the first ones of each image. Later boots catch up with them
and then wait for the same blocks, so p99 is the time of one boot that has no profile. That boot makes
4,000 to 7,600 blocking misses. Readahead hides them, but each wrong guess is an array read, and the
whole storm may exceed its floor by only 10%.

## Predictors that lost

A first model replayed three recorded boots with 1.4 ms per fetch. Each cell is the I/O wait, and
fetches per block read. These prototypes were scripts, and are not kept.

| Predictor | xfce/boot-1 | gnome/boot-2 |
|---|--:|--:|
| None | 5.8 s, 1.00 | 10.9 s, 1.00 |
| Fixed depth 2 | 2.5 s, 1.21 | 5.1 s, 1.16 |
| Depth equal to the run so far, at most 4 | 2.3 s, 1.24 | 4.5 s, 1.19 |
| Half the run so far, at most 16 | 3.0 s, 1.17 | 5.6 s, 1.16 |
| Online table of P(use) by distance and run length, threshold 0.6 | 3.2 s, 1.16 | 5.4 s, 1.19 |
| The same with request size, neighbours and end offset | 3.2 s, 1.16 | 5.5 s, 1.18 |

The wrong guess was that a learned table would win. It judges blocks one by one, while a request
blocks unless all of its blocks have arrived, and a fetch that starts one block early arrives late.
Even depths optimized offline for nine request classes gave only 3.76 s at 1.17, against 3.88 s at
1.19 for a fixed depth of 2 (means of three boots). Only two of its findings were kept: double the
depth in a long stream, and halve it after a small read.

## What ships

No predictor moved the curve, so the design question is where to sit on it, and how to stay safe on
workloads that differ. A fetch costs one credit, a used block repays 1 + bonus, and the depth is
proportional to the credit. Random reads drain the credit and readahead stops.

`ninja -C build readahead && build/experiments/readahead` runs the production class in the same kind
of model, on the first boot of each image:

| recorded | Wait, 1.4 ms | Wait, 6 ms | Fetches / blocks read |
|---|--:|--:|--:|
| fixed depth 0 | 8.72 s | 37.35 s | 1.00 |
| fixed depth 1 | 6.14 s | 26.70 s | 1.09 |
| fixed depth 2 | 4.28 s | 19.05 s | 1.17 |
| fixed depth 4 | 3.08 s | 13.90 s | 1.30 |
| fixed depth 8 | 2.16 s | 9.81 s | 1.50 |
| fixed depth 16 | 1.51 s | 6.80 s | 1.79 |
| streams only | 7.10 s | 30.63 s | 1.01 |
| leader, bonus 0.2 | 5.88 s | 25.51 s | 1.07 |
| leader, bonus 0.35 | 4.22 s | 18.53 s | 1.17 |
| leader, bonus 0.5 | 3.14 s | 13.94 s | 1.29 |
| leader, bonus 1 | 1.89 s | 8.41 s | 1.61 |
| leader, bonus 2 | 1.15 s | 5.15 s | 1.93 |

| campus | Wait, 1.4 ms | Wait, 6 ms | Fetches / blocks read |
|---|--:|--:|--:|
| fixed depth 0 | 8.27 s | 35.46 s | 1.00 |
| fixed depth 1 | 5.78 s | 25.29 s | 1.11 |
| fixed depth 2 | 4.02 s | 18.04 s | 1.20 |
| fixed depth 4 | 2.89 s | 13.13 s | 1.35 |
| fixed depth 8 | 2.06 s | 9.36 s | 1.58 |
| fixed depth 16 | 1.46 s | 6.54 s | 1.94 |
| streams only | 6.93 s | 29.86 s | 1.01 |
| leader, bonus 0.2 | 6.01 s | 26.07 s | 1.06 |
| leader, bonus 0.35 | 4.48 s | 19.71 s | 1.16 |
| leader, bonus 0.5 | 3.34 s | 14.83 s | 1.29 |
| leader, bonus 1 | 2.07 s | 9.24 s | 1.61 |
| leader, bonus 2 | 1.19 s | 5.33 s | 2.10 |

Gains by themselves, at bonus 2 and 6 ms on `campus`: a maximum depth of 32 instead of 16 took the
wait from 7.44 to 6.20 s. Fetching a quarter of the depth backwards, which catches programs being
paged in, took it from 7.44 to 6.49 s.

Only a [leader](boot-profiles.md) gets a bonus above 0.05, so the waste is paid once per image. It
is the same at any site, while the floor grows with the site: 63,000 blocks at 15 hosts and about
400,000 at 150. The bonus is therefore the host count divided by 50, or the array's reads per second
divided by 7,500 if that is less, kept between 0.35 and 2.

On 15 separate machines (100 desktops in 40 s, one run each), bonus 2 instead of 0.35 took p99 from
43.2 to 34.5 s and array reads from 1.08 to 1.42 × the floor; the second run also had a stricter
leadership rule. A site of that size cannot afford it within the 10%.

## Cache-only readahead

The bonus limits array reads, yet it also applied where the nodes had every block. Each boot therefore has a second
credit, for requests that a node answers only from its cache. Its bonus is 0.7 for a follower and 2 otherwise.

| Simulated mean / p99 | 0.1.0 | Followers only | Every boot |
|---|--:|--:|--:|
| `long-tail` after `image warm`, 15 hosts, 0.4 ms round trip | 12.06 / 13.70 s | 11.96 / 13.71 s | 11.87 / 12.58 s |
| The same on the [slow network](fan-out.md) | 19.2 / 31.6 s | 16.8 / 25.6 s | 15.6 / 22.8 s |
| The same with 150 hosts, first 12 s | 19.2 / 23.6 s | | 18.6 / 22.9 s |
| Warm `campus`, 150 hosts, slow network, first 12 s | 14.1 / 15.1 s ¹ | 13.7 / 14.7 s | 13.9 / 15.0 s |

¹ With one leader per version.

Unconditional requests were mostly refused in a cold storm: 100 desktops made 350,000 readahead requests instead of
56,000. They now run only while over two thirds of a version's recent readahead hits the nodes, which leaves 73,000.
That rule costs 0.2 s in the last row. The third row gains little, because empty host caches fill the links.
