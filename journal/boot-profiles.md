# Boot profiles

This entry describes release 0.1.2. The [prefetch scheduler](prefetch-scheduler.md) has replaced its co-leaders and chunks.

## Problem

With a cluster cache alone, the first boot of an image on each host still waits one round trip for
each of about 9,000 blocks. One boot predicts nearly all of the next, but a tenth of a boot is private
to its desktop, boots branch into different applications, and in the first storm nobody has finished
a boot yet.

## Options

| Option | Outcome |
|---|---|
| Each host learns from its own finished boots | Kept, for later mornings and versions. It does nothing for the first boot on a host, which is the slow one. |
| Share the union of all boots' blocks | Rejected by calculation: 6,000 private tails cover the whole application region, 131,000 blocks per image, and every host would fetch it. Requiring two reports per block only delays that. |
| Share one boot while it runs | Kept. That boot, the leader, is also the only one that needs [readahead](readahead.md). |
| One cursor into the profile | Rejected by design: a carried-over profile and a leader's additions are followed at the same time. Chunks that each need four matches handle both, and ignore chance matches. |

## Who leads

A boot that overtakes the leader, or starts another application, should lead too. A boot that is
reading a large private file looks exactly the same for a while. Most of the work went here.

| Rule | Result |
|---|---|
| Moving average of unlisted blocks above 35% | On 15 machines, 100 desktops became leader 90 times. Each node sent 2.7 GiB. |
| Cumulative sum reaches 256 | 21 times; 2.5 GiB, with deeper readahead. |
| The same, and a follower skips a leader's blocks until it has read four of them | 2.5 → 2.4 GiB at 75 desktops. On 150 machines it failed: each host prefetched 46,000 blocks for 26,000 common ones, because popular private files confirmed the false leaders. |
| The sum reaches 1,024, more than a boot's private reads | A boot that overtook the leader had no readahead: simulated `recorded` p99 22.2 s, against 20.6 s at a threshold of 128. |
| 128, doubling with each leader up to 1,024 | Release 0.1.0, with a second rule for [boots that catch up](cold-miss.md). |

The simulated runs are `simulate_storm --workload recorded --hosts 8 --desktops 80 --window 15s
--array-reads-per-second 3200 --round-trip 400us --request-time 100us`.

The same sweep refuted the idea that `recorded` needs deeper readahead, although it uses only 1.13 of
its allowed 1.4 × the floor. Bonuses of 0.35, 0.7 and 2 gave 22.2, 21.8 and 24.1 s. Three leaders need
30,454 blocks, which is 9.5 s of that array, so extra guesses delay their own demand reads. The bonus is
therefore also limited by the array's rated capacity.

The gain of profiles and of readahead, each by itself, is in
[cold-miss.md](cold-miss.md#results-on-real-processes).

## Co-leaders

Every host fetched the private blocks of those early leaders, and every node [kept them](eviction.md#several-leaders).
A boot that catches up now only reads ahead. It shares its blocks once its novelty reaches 1,024. Simulated p99, as a
mean of six seeds:

| Rule | `recorded`, 160 desktops in 30 s | One-tenth `campus`, first 30 s |
|---|--:|--:|
| 0.1.0 | 19.32 s | 20.12 s |
| No extra leaders | 19.90 s | 20.29 s |
| Up to three co-leaders | 19.70 s | 20.24 s |
| The same, and they share their blocks | 19.72 s | 20.17 s |
| Co-leaders, and no grant to a host that has not seen the log | 19.40 s | 20.16 s |
| **Shipped**, with less cache-only readahead | 19.47 s | 20.21 s |

The gain was in the readahead, not in the sharing. The fifth row fixes an old fault: a host's first request always asked
for leadership, and so took the grant from a boot that needed it.
