# Array scheduling

## Problem

The array has one FIFO queue. Up to 1,000 readers share it without coordination, and three goals pull against each other:

- Another client's p99 latency stays below 30 ms. At 15,000 reads/s that is 450 queued reads, fewer than one per reader.
- The array is at least 90% busy while demand waits.
- On an idle array nothing waits, because a cold boot is thousands of dependent misses.

## Design

Each reader maps the latency that it measures to a rate, with one function that all readers share
(`src/array/read_window.cc`):

| Minimum latency of a round trip | Rate |
|---|---|
| 3 ms | 2 x the rated capacity, and more below that |
| 3 to 13 ms | Falls exponentially |
| 13 to 18 ms | 0.88 x the fair share |
| Above 18 ms, confirmed by the previous round | 0.2 x the fair share |

All readers see the same queue, so they get equal rates, and the queue settles where those rates add up to the capacity:
about 6 ms with one active reader, and 13 ms with all. The window moves toward rate x mean latency. Below one read, a
reader that has a backlog paces itself; a reader without a backlog never does.

Three designs were rejected by calculation, not built:

- A token bucket at the fair share. With 1,000 readers, a second read within 67 ms waits, even on an idle array.
- A fixed number of queued reads per reader (TCP Vegas). That number is 0.2 with 1,000 readers, so 3 ms of network noise
  limits an isolated reader to 70 reads/s.
- Queueing delay measured from each reader's lowest latency. A reader that starts in a herd takes the queue for the
  array's own latency. The function therefore uses absolute latency. A reader concludes that the array is slow only if
  latency stays above 18 ms for 500 ms and six rounds at the minimum rate. It then subtracts that latency, but takes at
  most 0.93 x its share, so that a wrong conclusion cannot lengthen the queue for everyone.

## Results

`ninja -C build array_scheduling && build/experiments/array_scheduling`. Time is simulated. The array has 1 ms latency and
a background client at 5%. Unless a row says otherwise, each read has 0 to 3 ms of network noise, and 2% of reads have a
further 0 to 30 ms of CPU jitter. A cell is the array's utilization and the background p99, each the worst of three seeds.

| Readers, reads/s | 1, 15,000 | 15, 4,500 | 15, 15,000 | 150, 15,000 | 1,000, 15,000 |
|---|--:|--:|--:|--:|--:|
| Herd within 200 ms, first 300 ms | 51%, 13.4 ms | 82%, 16.5 ms | 83%, 16.1 ms | 98%, 18.7 ms | 99%, 24.1 ms |
| Herd at one instant, first 200 ms | 99%, 13.3 ms | 99%, 23.9 ms | 99%, 23.0 ms | 99%, 24.6 ms | 98%, 68.7 ms |
| Prefetch at one instant, first 300 ms | 99%, 13.3 ms | 99%, 23.8 ms | 99%, 23.0 ms | 99%, 24.6 ms | 99%, 39.3 ms |
| Warm-up at one instant, first 2 s | 100%, 9.9 ms | 100%, 19.8 ms | 100%, 20.6 ms | 100%, 17.5 ms | 100%, 24.6 ms |
| Saturated | 100%, 13.2 ms | 100%, 14.8 ms | 100%, 14.1 ms | 100%, 13.8 ms | 100%, 20.1 ms |
| Saturated, no noise | 100%, 12.8 ms | 100%, 15.8 ms | 100%, 13.9 ms | 100%, 15.1 ms | 100%, 22.3 ms |
| Saturated, 20% of reads delayed | 100%, 13.8 ms | 100%, 16.9 ms | 100%, 15.5 ms | 100%, 14.3 ms | 100%, 18.1 ms |
| Random arrivals at 0.85 x capacity | 90%, 2.8 ms | 89%, 8.9 ms | 89%, 2.5 ms | 90%, 2.4 ms | 89%, 2.4 ms |
| Random arrivals at 1.1 x capacity | 100%, 13.2 ms | 100%, 15.9 ms | 100%, 15.5 ms | 100%, 13.7 ms | 100%, 17.2 ms |
| Random arrivals at 2 x capacity | 100%, 13.1 ms | 100%, 21.9 ms | 100%, 25.1 ms | 100%, 22.0 ms | 100%, 24.7 ms |
| One active reader | 100%, 13.1 ms | 100%, 7.0 ms | 100%, 6.2 ms | 100%, 5.4 ms | 100%, 6.3 ms |
| Background client at 60% | 100%, 27.5 ms | 100%, 26.7 ms | 100%, 26.5 ms | 100%, 21.4 ms | 100%, 43.2 ms |
| Saturated, array latency 10 ms | 100%, 13.1 ms | 100%, 15.1 ms | 100%, 14.4 ms | 100%, 13.8 ms | 95%, 18.6 ms |
| Saturated, array latency 16 ms | 93%, 16.9 ms | 92%, 18.0 ms | 93%, 16.9 ms | 76%, 16.7 ms | 70%, 16.5 ms |
| Saturated, array latency 25 ms | 98%, 26.1 ms | 98%, 27.8 ms | 98%, 26.2 ms | 97%, 26.7 ms | 97%, 27.6 ms |
| Saturated, array latency 100 ms | 39%, 100.2 ms | 98%, 103.3 ms | 98%, 101.4 ms | 98%, 101.9 ms | 97%, 102.4 ms |
| One active reader, array latency 25 ms | 98%, 26.1 ms | 11%, 25.3 ms | 11%, 25.1 ms | 6%, 25.1 ms | 5%, 25.1 ms |

Utilization in the first row includes the time before the readers start.

A cold boot is 1,000 dependent reads, 5 ms apart, each with 16 readahead reads on random owners. A cell is the demand
reads' median latency, their p99 wait in the scheduler, and the share of readahead that was declined (one seed).

| Readers, reads/s | 1, 15,000 | 15, 4,500 | 15, 15,000 | 150, 15,000 | 1,000, 15,000 |
|---|--:|--:|--:|--:|--:|
| Cold boot, no noise | 1.0 ms, 0.0 ms, 0.0% | 1.0 ms, 0.0 ms, 0.0% | 1.0 ms, 0.0 ms, 0.0% | 1.0 ms, 0.0 ms, 0.0% | 1.0 ms, 0.0 ms, 0.0% |
| Cold boot, network noise | 2.4 ms, 0.0 ms, 0.0% | 2.5 ms, 0.0 ms, 0.0% | 2.5 ms, 0.0 ms, 0.0% | 2.5 ms, 0.0 ms, 0.0% | 2.5 ms, 0.0 ms, 0.0% |
| Cold boot, 2% of reads delayed | 2.6 ms, 0.0 ms, 0.0% | 2.6 ms, 0.0 ms, 0.0% | 2.6 ms, 0.0 ms, 0.0% | 2.5 ms, 0.0 ms, 0.0% | 2.5 ms, 0.0 ms, 0.1% |
| Cold boot, 20% of reads delayed | 2.9 ms, 0.0 ms, 0.0% | 2.8 ms, 0.0 ms, 0.0% | 2.9 ms, 0.0 ms, 0.0% | 2.9 ms, 6.4 ms, 0.4% | 2.9 ms, 0.0 ms, 0.6% |
| Cold boot during warm-up | 6.7 ms, 0.0 ms, 0.0% | 7.6 ms, 0.0 ms, 0.0% | 9.6 ms, 0.0 ms, 0.0% | 5.9 ms, 0.0 ms, 0.1% | 6.6 ms, 0.0 ms, 0.1% |

### Goals that are missed

- If 1,000 idle readers each get a demand read at the same instant, the queue reaches 69 ms once. Without coordination,
  that follows from never delaying a read on an idle array. A herd over 200 ms stays at 24 ms. Prefetch starts at a random
  phase, which only lowers its peak from 66 to 39 ms.
- An array whose latency straddles 18 ms is neither fast nor detected as slow, and delivers 70 to 76% to many readers.
- On a slow array, an isolated reader gets only its share. One reader has at most 512 reads outstanding (32 MiB).

## What each mechanism gains

Each row removes one mechanism from the final design.

| Removed | Case | Without | With |
|---|---|--:|--:|
| The plateau from 13 to 18 ms | Saturated, 150 readers: background p99 | 31.0 ms | 13.8 ms |
| Pacing | Saturated, 1,000 readers: background p99 | 69.8 ms | 20.1 ms |
| Detection of a slow array | 25 ms array, 150 readers: utilization | 25% | 97% |
| Random rounding of the window | The same | 79% | 97% |
| Mean instead of minimum latency in the window | 20% of reads delayed, 1 reader: utilization | 57% | 100% |
| Confirmation by the previous round | Cold boot, 20% delayed, 150 readers: p99 wait | 26.8 ms | 4.1 ms |
| Tripled queueing delay for warm-up | Cold boot during warm-up, 150 readers: median | 13.6 ms | 6.0 ms |

The first version had no plateau. Its equilibrium was next to the cut-off, so all readers fell to the minimum together and
then overshot together. Confirmation has a cost: with a background client at 60% and 1,000 readers, the background p99 is
43 ms instead of 29 ms. Requiring two rounds above 18 ms, with three rounds to detect a slow array, gave 178 ms there.

## Declining readahead

The first version declined readahead whenever two rounds measured over 6 ms of queueing delay. On 150 separate machines it
declined 30,000 reads while the array was 34% busy: network and CPU jitter looked like a queue. Now readahead is declined
only if the window has no room for it within 25 ms. Each cell is the slowest boot, the declined reads, and array reads over
the floor, from `simulate_storm` (deterministic, seed 1).

| Storm | Declined above 6 ms | Declined when the window is full |
|---|--:|--:|
| `--scale full --image-size 10GiB --desktops 100 --window 4s --network virtual --jitter 3ms` | 47.3 s, 8,265, 1.37 | 38.4 s, 469, 1.41 |
| `--scale full --workload long-tail --desktops 400 --window 16s` | 29.1 s, 48,323, 1.06 | 27.6 s, 5,431, 1.08 |
| `--workload herd --desktops 200 --herd-fraction 1` | 18.5 s, 16,395, 1.04 | 18.5 s, 202, 1.04 |
| `--workload long-tail --desktops 100 --window 24s` | 21.6 s, 438, 1.04 | 21.6 s, 2, 1.04 |

The background p99 rose by at most 1.9 ms, to at most 14.7 ms. Three other changes were tried and dropped:

- A timeout of 250 ms instead of 25 ms changed nothing in the first row, nor did 1 s in the last two.
- A target latency of 4 or 6 ms was expected to help a herd, by moving the queue to where the most awaited block goes first.
  It changed no boot time in the last two rows by more than 0.2 s. The first boots mostly wait for dependent misses.
- A token bucket of four reads at 0.6 x the fair share, exempt from the window, took the first row from 38.4 to 36.1 s. It
  would let 1,000 readers queue 4,000 reads at once, and would not yield to another user who needs over 40% of the array.

## Queue order

`build/experiments/array_scheduling queue-order` boots 40 desktops per host within 240 s. Each makes 800 dependent reads,
uniform over three images, in 10 s of think time. Common blocks are left out. A cell is p50 / p99 / maximum boot time, from
one seed, measured with the first version of the window.

| Order | 15 hosts, 4,500 reads/s | 150 hosts, 15,000 reads/s | 150 hosts, 12,000 reads/s |
|---|--:|--:|--:|
| First in, first out | 10.7 / 12.6 / 12.9 s | 10.8 / 19.7 / 20.6 s | 11.3 / 42.1 / 45.5 s |
| Youngest boot first | 10.7 / 12.6 / 12.9 s | 10.8 / 19.7 / 20.4 s | 11.2 / 55.7 / 63.0 s |
| Strictly oldest boot first | 10.7 / 12.6 / 12.9 s | 10.8 / 19.6 / 20.4 s | 11.3 / 35.7 / 38.0 s |
| Arrival time - boot age / 30 (chosen) | 10.7 / 12.6 / 12.9 s | 10.7 / 19.7 / 20.7 s | 11.2 / 35.8 / 37.6 s |

Order was expected to matter at the rated 15,000 reads/s, and does not: a few hundred desktops at queue depth 1 leave each
of 150 readers almost nothing to reorder. With a 20% weaker array, oldest first gains 15%. The chosen order has that gain,
and boot age can delay another read by at most 2 s. It is a fixed deadline per read, so aging needs no timer.
[Boot admission](thousand-hosts.md#boot-admission) gets the gain that order alone does not.

## Back ends

These are three runs of 10,000 random reads on a 32-core virtual machine with a load average of 74, so only the CPU column
is a stable figure. The program is no longer in the tree; `git show ca96ab2:experiments/array_reads/main.cc` prints it.

| Back end | Median at queue depth 1 | Reads/s at queue depth 32 | Main loop CPU per read |
|---|--:|--:|--:|
| NBD (nbdkit, Unix socket, page cache); hashing on the main loop | 129 to 142 µs | 7,100 to 9,000 | 66 to 97 µs |
| File (`O_DIRECT`, virtio disk); hashing on the reading thread | 355 to 464 µs | 4,000 to 7,700 | 20 to 31 µs |

NBD hashing stays on the main loop. A node's share is at most 1,000 reads/s with 15 nodes, or a tenth of a core, and another
thread would add two wakeups to every cold miss. The loop would limit a site with a single node to 10,000 to 15,000 reads/s.

## Outage or damage

A read must wait through an outage but fail on a damaged block, and the error code does not tell which it is: a soft NFS
mount reports an outage as `EIO`, and an unmounted directory as `ENOENT`. After `EIO`, the reader tries the version's
manifest, and after `ENOENT` the catalog. Only if that succeeds does the attempt count toward the limit of four.
