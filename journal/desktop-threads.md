# Threads and CPU time per guest request

## Problem

With four polling client threads, a saturated warm host of 0.2.0 used three times the CPU time of 0.1.2.
A host with 2 vCPUs is limited by CPU in a herd, even when every read is a hit.

## The number of threads on 32 cores

Forty warm `recorded` boots of one image without think time, on tmpfs and an otherwise idle virtual machine.
Three alternating runs. Cells are daemon CPU s/GiB, then GiB/s.

| Client | **A thread per desktop** | 8 shared threads |
|---|--:|--:|
| NBD, a thread per desktop | 0.91-0.99, 9.9-10.9 | 1.24-1.26, 5.7-5.9 |
| vhost-user, a thread per desktop | 0.91-0.96, 9.7-10.8 | 1.02-1.03, 6.8-7.3 |
| NBD, four polling threads | 1.29-1.36, 3.9-4.7 | 0.84-0.90, 5.9-6.2 |
| vhost-user, four polling threads | 1.04-1.11, 6.0-6.6 | 0.64-0.79, 9.0-10.1 |

We expected fewer threads to save CPU time with both kinds of client. They save a third with polling clients, and lose
both CPU time and throughput with the others. QEMU has a thread per desktop, so the default stays.

## A herd on two cores

One host with 13 desktops of `herd`, 200 MiB and 4 s of think time per boot, overlays on tmpfs. The agent, the node, the array and
the replay share two cores of a loaded virtual machine. Consecutive runs differed by 20%, so each variant ran at the same
time as its baseline, on other cores. Cells are the change in each pair; NBD unless stated.

| Change, by itself | Agent CPU, control | I/O wait, control | I/O wait, cold | Decision |
|---|--:|--:|--:|---|
| No 500 µs time slice | -1, -1, -1% | +2, +4, +6% | -4, -2, 0% | **Removed** |
| The same with 3 desktops beside 2 CPU-bound processes | -8, +3, 0% | -5, +2, +16% | +4, +4, -8% | |
| Read reports deferred to the main loop instead of posted (two pairs) | +2, -2% | +5, +4% | 0, -2% | Still posted |
| The same over vhost-user | -3, -3, -1% | -6, 0, -2% | -1, -6, +1% | |
| 2 desktop threads instead of 4, on top of those two changes (two pairs) | -4, +3% | +6, +18% | +6, 0% | Still 4 |
| No preallocation | +3, 0, +2% | 0, +7, +4% | +28, +18, +17% | It stays |
| `vmsplice` and `splice` for large replies | -10, -13, -12% | -5, -16, -19% | -3, -1, 0% | Not shipped |

In two or three consecutive runs each, one desktop thread had a control wait of 1.5 to 1.6 s against 0.8 to 1.3 s. Thirteen desktop
threads, one worker thread, and no busy-time limit for deferred callbacks were within the noise.

The time slice has no consistent effect on a boot, and is now `experiments/short-time-slice.patch`.
`experiments/splice-replies.patch` is an upper bound, because it [can return wrong bytes](event-loop.md). A safe
version would discard a spliced buffer's pages before reusing it, which splits huge pages and adds page faults to each eviction.

## What remains

A hit makes three system calls, and a desktop thread sets no kernel timer for it. In one profile of the control over NBD:

| Share of the agent's CPU time | Work |
|--:|---|
| 38% | `sendmsg`: allocating and clearing socket buffers, the copy, and waking the client |
| 17% | Overlay writes and their replies |
| 10% | Context switches of desktop threads |
| 6% | The main loop, mostly read reports |
| 4% | Map and cache lookups |

[Core pinning](core-pinning.md) has today's default, and uses a short time slice again. No variant above approaches the targets of 0.6 times the CPU time and half the I/O wait of 0.2.0.
