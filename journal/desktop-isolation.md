# Keeping one desktop from stopping the others

`tests/integration/test_local_disk.py` has the scenarios. The figures are single runs on a shared
32-core machine with a load average near 60, so only large differences mean anything.

## File system space

With default options, one desktop could fill the data file system. Its neighbours then got `ENOSPC`,
and boots were refused. Trimming did not help: compaction had failed for lack of space, and its retry
waited for the log to grow by 8 MiB, which it no longer could.

| Option | Verdict |
|---|---|
| A default `--overlay-limit` | No constant suits both a 100 GB and a 10 TB disk, and it counts live bytes, not the log |
| An equal share per desktop | Refuses a 20 GiB update while 39 idle neighbours leave the disk empty, and shrinks with each new desktop |
| A fixed reserve for small desktops | Needs a definition of small, and a second large desktop gets nothing |
| **An overlay may be at most four times the free space** | Chosen. It needs one `statvfs` per MiB and no state. With k endless writers, 1/(4k+1) of the space stays free |

Free MiB as one desktop, and then a second, writes until `ENOSPC`:

| File system | At first | First writes | Free | Second writes | Free |
|---|--:|--:|--:|--:|--:|
| tmpfs | 31 | 25 | 6 | 5 | 1 |
| XFS | 920 | 596 | 149 | 82 | 21 |
| Btrfs, first version | 904 | 904 | 0 | 0 | 0 |
| Btrfs | 904 | 746 | 158 | 150 | 38 |

The first version assumed that `statvfs` counts dirty pages. On Btrfs it did not, so an overlay now
syncs when its unsynced bytes exceed 1/16 of the free space. XFS stops early, probably because its
speculative preallocation counts as used.

`SpacePolicy` is the only code that looks at the agent's free space. A cache on the same file system
can yield to overlays by adding its evictable bytes there.

## Fragmented reads

After every second byte of 1 MiB was written, reading that range started 524,288 reads of the base
image at once. A fragmented read now reads the base image once per step, and copies the overlay's bytes over
it, at most 1,024 extents at a time. Since release 0.5.0, every read that mixes the two layers is assembled in buffers. A second path that avoided
the copy had 65 lines, and none of the 70,269 reads of six recorded boots needed it.

| | Read | Peak RSS | Slowest read of another desktop on the same thread |
|---|--:|--:|--:|
| 0.1.2 | 97 s | 1,049 MiB | 2,851 ms |
| Assembled in buffers | 0.44 s | 43 MiB | 22 ms |

The same pattern over an earlier 64 KiB write verified that record once per extent. A read now sorts
its extents by record.

## Writes to a hung disk

Each connection may hold one buffer even when the shared budget is exhausted, so that it never waits
for a stalled client. With 400 desktops, those 64 KiB buffers were 25 MiB. The test has a full 64 MiB
cache, a limit of 131 MiB, and reads the writes back after the hang.

| Change, cumulative | RSS during the hang | Peak RSS |
|---|--:|--:|
| 0.1.2 | 143 MiB | 169 MiB |
| The guaranteed write buffer has 4 KiB | 128 MiB | 152 MiB |
| A write buffer counts twice, and no record is read onto the stack | | 124 MiB |

The rise after the hang was unexpected: each of 400 pool threads had touched a 64 KiB array on its
stack. A smaller pool would have hidden that, but would let fewer desktops occupy all its threads.

## Cost on the write path

Each append now also polls its socket, stores the [acknowledged end](overlay.md#two-ways-back-in-time)
and asks the space policy. `qemu-img bench -w` over NBD, alternating builds, shows no cost above the noise:

| Seconds | 50,000 writes of 4 KiB, depth 1 | 800 writes of 1 MiB, depth 16 |
|---|---|---|
| 0.1.2 | 2.38, 2.99, 2.85 | 0.91, 1.00, 0.88 |
| With these changes | 2.39, 3.04, 2.17 | 0.81, 0.80, 0.79 |
