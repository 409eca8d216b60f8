# Simplifying the read path

## Problem

A review of 0.2.0 counted 25 controllers, ten rate limiters, six latency baselines and four hedging loops. Both collapses of that release came
from such mechanisms acting on each other. The goals were less code than 0.2.0's 43,006 lines, and half as many tuning constants.

## Changes

| Before | After | Effect |
|---|---|---|
| `FailoverClusterSource` had five jobs in 427 lines | The miss policy is two functions of `cluster_source.cc` (181 lines). `NodeRouter` selects nodes, and `NodeFetch` makes the requests | With the shared `TokenBucket`, `LatencyEstimator` and `run_hedged`, 99 lines more |
| `Urgency` x `Sources`, ten combinations | `ReadClass`, the seven valid ones | The same size and wire format |
| A fair share, three windows and boot admission | [One controller](array-scheduling.md) | Nine fewer constants in `src/array` |
| The command walked the map for `image warm` | Each node's background loader does | 84 lines fewer |
| Profile code in five directories, with five kinds | `src/profile`, with stored, learned and live profiles | One protocol file and one client for commands |
| A dispatching executor for flushes, and inline appends of 1 MiB | Removed | Their gains were [within the noise](overlay.md) |

The plan had four read classes. Three more remain because each has its own rule at a busy array: a scan waits behind boots, readahead
is declined after a short wait, and warm-up may use the whole array although background reads may not.

## Kept

- **Two profile methods.** A 0.2.0 daemon calls and serves both, so a single new method would be a third until the next release.
- **The congestion rule and the deep reader.** One run on 150 hosts had suggested that a depth from the density of nearby reads could
  [replace both](herd.md). A new version of that rule counted the desktop's blocks within 64 of a read, and lost in simulation:

  | `simulate_storm --network virtual --bandwidth 60MiB --hosts 30 --desktops 400 --window 60s`; p50 / p99 in s, one seed | `herd` | `recorded` |
  |---|--:|--:|
  | **Both rules** | 28.2 / 42.7 | 12.7 / 35.0 |
  | Neither | 30.3 / 44.4 | 12.7 / 35.2 |
  | Density, full depth at 32 blocks | 32.9 / 46.6 | 12.7 / 35.7 |
  | Density, full depth at 128 blocks | 30.8 / 45.3 | 12.7 / 36.7 |

- **Discarding an oversized argument.** It was written for 0.1 clients, but gives any caller an error instead of a closed connection.

## Result

Both goals were missed. A tuning constant is counted as a named `constexpr` scalar whose value has a number and no other constant except a unit, in
`src/array`, `cache`, `cluster` (without `transport`), `image` (without traces), `node` and `profile`, and in the agent's base image, prefetch, preload, profile and version code.

| | 0.2.0 (`e3fe416`) | After |
|---|--:|--:|
| Lines of that code | 15,700 | 16,544 |
| Tuning constants | 338 | 334 |
| `static_assert` statements | 2 | 23 |

The same period added the handshake queue, the memory governor, garbage collection and the read history, which took what the merges saved.

The wrong guess was that much of the code is dead or duplicated. An unoptimized link with `--gc-sections` dropped one function, which the benchmark uses.
A search for three equal consecutive lines found six cases, none longer than a few lines. Halving the constants therefore means removing mechanisms,
and each needs its own comparison on separate machines.
