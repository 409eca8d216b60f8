# vhost-user-blk

## Problem

Over NBD, socket system calls are half of a warm agent's CPU time (event-loop.md), and QEMU copies
each byte again. A shared ring needs one copy and two system calls.

## Library or own code

QEMU's libvhost-user is GPL and not packaged. DPDK's needs the DPDK runtime and has no block device.
yc-libvhost-server is not packaged and refuses flushes. The back end is therefore written from the
specifications, on the agent's event loops.

## Result

40 warm recorded boots on one host without think time, every byte checked. The machine was heavily
loaded; event-loop.md has the command and each run with writes.

| Agent CPU s/GiB | NBD | vhost-user |
|---|--:|--:|
| With writes and flushes, 16 threads, median of 3 | 1.20 | 0.78 |
| With writes and flushes, 4 threads, median of 3 | 0.93 | 0.61 |
| `--skip-writes`, 8 threads on 8 cores, one run | 0.62 | 0.30 |
| `--skip-writes`, 2 threads on 8 cores, one run | 0.35 | 0.24 |

We had guessed that the copy would dominate. In profiles it was 8 to 13% of the agent's time, and ring
parsing 2%. Context switches and wake-ups, which are slow in a virtual machine, were about 40 to 50%.

The replay reuses a few data buffers per desktop. A real guest reads into new pages, and the agent takes
a page fault on its first write to each, unless the guest has huge pages. These figures omit that cost;
hit-path.md measures it.

## Decisions

- **The kick eventfd is never read.** Every write to it is an epoll edge, so a hit is one `epoll_wait`
  and one write for the interrupt.
- **Reconfiguration drains the queue first.** Reference-counted memory tables would let requests run on,
  but then a request could write to memory that the guest has given up. The price is that a device reset
  or a VM pause waits for a read that waits for the array.
- **Writes are copied into a private buffer.** The overlay checksums and writes them later, and the guest
  could change them in between. Boots write about a twentieth of what they read.
- **A SIGBUS handler covers truncated memory files.** Requiring `F_SEAL_SHRINK` is simpler, but refuses
  `memory-backend-file`. The handler maps zeroes over the region, so each write checks for truncation
  before it reaches the overlay.
- **One client at a time.** Otherwise a reconnected client's resubmitted requests could complete while the
  originals still write to the same guest buffers.

## What failed

The first Linux guest stopped after two sector reads, which looked like a lost kick. It halted at the
same BIOS address with `qemu-storage-daemon` as the back end. Under TCG, QEMU does not see another
process write guest memory, so it ran its old translation of the master boot record instead of the
sector just loaded over it. The test image's boot code now clears that memory first.
