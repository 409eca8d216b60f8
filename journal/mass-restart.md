# Restarting every daemon

## Problem

When all daemons of 1,000 hosts restarted at once, release 0.2.0 did not recover within 110 s. Two setups on one machine
reproduce such a collapse: the **mesh**, 150 hosts on 3 cores, and the **slice**, 14 cold hosts on one core whose nodes have
1,000 names. A desktop boots on each host every 20 s, with a timeout of 30 s. Each figure is from one run.

1. One late heartbeat made an agent connect to every node, outside the limit on pending handshakes.
2. Handshakes were discarded after 4 or 10 s and retried without jitter: 46,528 key exchanges started, and 537 completed.
3. Nearly every handshake started a thread to reread the key file, and waited 48 ms for it.
4. Local backlog suspended failure detection, and a read's first attempt had no deadline, so reads never fell back.

## Prototypes

| Variant | Mesh: boots of 450; healthy after | Slice: boots of 70; healthy after |
|---|---|---|
| 0.2.0 | 0; never | 0; never |
| A: an acknowledged connection gets 60 s | 300; 49 s | 47; 48 s |
| B: read the array after a 2 s handshake | 230; never | 28; never |
| C: background work waits | 190; never | 0; never |
| Backoff, lazy connections, pacing, background key reloads or no key exchange, each alone | 0 to 36; never | 0 to 1; never |
| No fix, but 15% as many nodes | 386; 42 s | 58; 56 s |
| A, B, pacing, background key reloads, and probes of open connections only | 331; 66 s | 70; 6 s |
| Those and C | 435; 49 s | 70; 11 s |

Only keeping handshakes ends the collapse by itself. Probing only open connections was rejected, because it lengthens an
isolated host's first read. X25519 stays: it costs 41 µs of about 2 ms per connection.

## Decision

Outgoing handshakes pass a `HandshakeQueue`, which orders them by urgency, paces them by the last one's queueing delay, and
never ends one. A connection is replaced early only if TCP gets no acknowledgement. A desktop's request has a 4 s deadline that
local backlog does not suspend. [The RPC format](../docs/formats/rpc.md#opening-connections) lists the limits.

| Setup | Boots | Healthy after | First boots' p50 | Last boots' p50 | Connection attempts | CPU in 110 s |
|---|--:|--:|--:|--:|--:|--:|
| Mesh | 750 of 750 | 37 s | 19.8 s | 0.8 s | 38,232 | 166 s |
| Slice, 1,000 nodes | 70 of 70 | 5 s | 3.7 s | 0.5 s | 16,704 | 25 s |
| Slice, 150 nodes (2 processes) | 70 of 70 | 5 s | 2.7 s | 0.2 s | 3,086 | 7 s |

Health is polled every 5 s. The mesh's attempts and CPU time include those `status` commands.

## How many nodes

With 150 nodes, a restart takes 28% of the CPU time, and each block still has one owner, so [sizing.md](../docs/sizing.md#nodes)
stops there. The cost is bandwidth, which the slice's small boots do not show: by calculation, a node of a 1,000-host site
sends a mean of 1.15 Gbit/s instead of 0.17, and 9.3 Gbit/s at a cold peak. Seven independent cells would need as few
connections, but read each block seven times.

## Release 0.5.0

The mesh of 150 hosts on three cores, with its files on tmpfs. Three runs at a time shared an otherwise idle machine with 32 cores. All six recovered, without a failed request.

| Build | `status` succeeds after, s | Healthy after, s | Boots of 750 within 30 s | Second wave's p50, s | Connection attempts | CPU s |
|---|--:|--:|--:|--:|--:|--:|
| 0.4.0 | 36.7, 36.4, 27.3 | 36.7, 36.4, 33.4 | 736, 736, 750 | 5.5, 4.5, 3.0 | 54,539, 54,369, 52,833 | 233, 247, 213 |
| `74ea852` | 47.0, 36.3, 36.6 | 58.1, 52.8, 53.4 | 726, 746, 742 | 9.1, 6.4, 7.3 | 83,589, 79,331, 78,240 | 232, 214, 211 |

**0.5.0 needs 17 s longer, and makes half as many connection attempts again.** The cause was not isolated.

On another virtual machine, the mesh was beyond both releases: 0.4.0 completed 28 of 750 boots, and `e8ad6ed` 256 beside it, with builds running. Alone, `e8ad6ed` completed 490, and was not healthy after 110 s.
