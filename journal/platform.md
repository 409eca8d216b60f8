# Platform differences

Each section is a way in which 0.1.2 stayed down or kept a guest from booting. The alternatives were compared by reasoning;
only the chosen one was built.

## A second Debian release

The `debian` stage builds inside a debootstrap root, because the library versions differ and the package must be built there
anyway. The root took 84 s to bootstrap and 96 s to fill on a loaded 32-core machine. bwrap enters it, because the kernel
refuses user namespaces after `chroot`, and the libvirt tests need one. The first attempt gave the root its own `/proc`, and the
libvirt tests were then skipped, because their nested sandbox could not be created. The root now shares the machine's `/proc`.

## Rings larger than announced

In QEMU 10.0.13, `virtio_add_queue` sets every queue to 1,024 entries, while `vhost_user_blk_start` still passes `queue-size`
(128) in `GET_INFLIGHT_FD`.

| Option | Result |
|---|---|
| Print `queue-size=1024` | Existing domains still hang |
| Serve such a ring without an inflight log | An agent restart loses its requests |
| Make every region 1,024 entries | Regions move, so an agent of the other release misreads every queue but the first |
| Append a second set of regions of 1,024 entries | Chosen. The file is sparse, so only the set in use takes memory |

## DNS outages

A daemon resolved its own name once, on its main loop, and exited on failure. Peers' names went through Asio's resolver, which
has one thread per loop and is joined at exit.

| Option | Result |
|---|---|
| Listen on the wildcard address | Opens the port on networks that the operator did not choose |
| Retry in the background | Desktops are served, but a restarted agent reaches no peer and reads from the array |
| Also store the last known addresses | Chosen. A connection waits 50 ms for a lookup, then uses them |

Failing to bind a resolved address stays fatal: it usually means that `--name` is another host's, and `image remove` would not
see that agent's desktops.

## An image that ends inside a sector

QEMU rounds a disk up to whole sectors, and sends a write of the last one in full. It answers a read past the export's end with
zeroes itself.

| Option | Result |
|---|---|
| Accept the write and drop the excess, as the vhost-user front end did | An acknowledged write reads back as zeroes |
| Store the excess, and keep the export's size | The same, because QEMU never asks for it |
| Pad at publishing | Existing versions stay broken |
| Round the desktop's disk up | Chosen. Stored headers keep the image's size, so existing desktops open |

## Oversized requests

A frame could have 64 MiB, and the JSON parser builds a value until it meets the error, so 60 MiB of `[` took 2,000 MiB. The
largest valid arguments are 10,000 desktop IDs (670,000 bytes) and a boot profile (256 KiB), so the limit is now 1 MiB. A server
discards a longer request as it arrives and replies with an error; closing the connection would have hidden the cause. A SAX
pass checks syntax and depth before any value is built.
