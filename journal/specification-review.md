# Reading the code against its specifications

## Problem

The tests shared their authors' assumptions. A model that had written none of the code therefore
read it against the NBD protocol, QEMU's vhost-user specification and `vhost-user-blk.c`, the virtio
block chapter, `libnbd(3)`, OpenSSL's manual, Asio's scheduler and reactor, and NFS's caching rules.
It also read the overlay, the desktop lifecycle, the catalog and version removal for crashes and
races. Nothing was run on a real NFS mount.

## Findings

The first three were reproduced by a failing test before the fix. The others got their test with it.

| Finding | Consequence | Fix |
|---|---|---|
| A failed `fdatasync` also marks the pages of a concurrent append clean, but the next commit rewrote only its own range | A later flush succeeded, and power loss discarded the write | Rewrite up to the end of the latest started append |
| `image remove` accepted the answer of whichever agent had a host's address | After an address was reused, a version in use was deleted | The reply names its host |
| Published files followed the caller's umask | Under umask 077, daemons could not read the new version | They get the catalog's permissions |
| `NBD_CMD_FLAG_NO_HOLE` was ignored | `ENOSPC` in a range that must be provisioned; block status reported a hole | See below |
| vhost-user `SET_CONFIG` closed the connection | A guest that writes the `writeback` field disconnected its disk | A negative acknowledgement |
| NBD error strings contained raw paths, cut at any byte | They must be UTF-8 | Other bytes than ASCII become `?` |
| OpenSSL does not enforce TLS 1.3's limit of 2^24.5 AES-GCM records per key | A connection reaches it after at most 360 GiB | A key update every 65,536 records |
| The probe after an array I/O error read the whole manifest (found by `tests/audit`) | A second read of a cached fingerprint | It reads 4 KiB, and the simulation no longer exempts manifests from P4 |

These suspicions were wrong:

- A substitute thread runs an `io_context` that has concurrency hint 1. Locking stays on, and the
  blocked thread's private queue is empty, because the blocking call is a callback of its own.
- `async_wait` on an edge-triggered descriptor loses no event: Asio rearms it with `EPOLL_CTL_MOD`.
- libnbd calls a callback's `free` function for a rejected command too.
- An NFS reader can see zeroes in a file that another client is extending. The frame's checksum
  fails, and the reader takes the frame from its claim file.

Two mismatches remain. NBD says that a write to an extent that is not a hole must not fail with
`ENOSPC`, which no thin overlay can honor. A client that closes its socket without waiting for its
replies loses the requests that the agent has not read yet, even if `NBD_CMD_DISC` follows them.

## Decisions

**`NO_HOLE`.** Appending real zeroes would use space without reserving any, since a log needs new
space for an overwrite. The file is instead allocated past the log's end. While a desktop has
reserved ranges, its writes are not batched and most need an `fallocate`; that cost was not measured.
The recorded boots contain no zero request.

**The overlay index.** Shrinking the host cache by the index's size would not lower RSS, because the
buffer arena never returns pages. A budget for the whole agent would let one guest fail another's
writes. Each overlay has a cap that aligned 4 KiB writes cannot reach, and the excess over `--memory`
is a stated limit. Without the cap, 512-byte trims of a 40 GiB disk could take 2.5 GiB.

**A client that never reconnects.** A timeout, or a `--force` that only forgets the client, would
let a paused QEMU reconnect to the next boot's disk and corrupt it. `desktop reset --force` stores the
client as revoked before it discards anything, and refuses that process afterwards.

## Are the fault tests as strict as the promises?

Two tests had been relaxed, because they assumed that a large write is atomic.

**The property test** accepts an interrupted write that ends at a 64 KiB boundary. That is still
stricter than the promise of old or new bytes in each sector: it requires a prefix of the writes, in
order, and every acknowledged or flushed write whole. Each of these injected bugs got three runs:

| Injected bug | Detected |
|---|--:|
| No sync in a flush | 3 |
| The header is written before the sync | 3 |
| Recovery stops at the committed end | 3 |
| Recovery drops the last block of the last write | 3 |
| A failed append is not truncated | 3 |
| A flush relies on a sync that started before its write | 0 |

The last bug now has a test of its own. So has power loss just after a failed write, which the model
avoids with an extra sync.

**The `RLIMIT_FSIZE` test** was weaker. With one 64 KiB write it no longer covered a request of which
only some slices fail. It now also fails a 1 MiB write, checks every sector, and checks that replaying
the log gives the same disk as the running agent.
