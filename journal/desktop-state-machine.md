# A desktop's state machine and its disk

## Problem

`Desktop` had 1,813 lines in five files. Its checks were pure (`OwnershipRules`), but most transitions were written between `co_await`s, and any of its methods could change the record or the
overlay. A transition could therefore be tested only through a simulated agent or a real libvirt.

## Options

| Option | Result |
|---|---|
| One function from a state and an event to the next state and a list of effects | Not built. An event waits up to three times, for a disconnect, the catalog or a process's exit, and checks the state again after each. Every wait would become a state that is never stored |
| The machine asks for evidence through an interface | Not built. It saves reads of `/proc`, but its tests need a fake, and two answers within one decision can differ |
| The machine gets the record and a value with the evidence, and returns the next record | Chosen |

`DesktopStateMachine` decides, `DesktopDisk` alone changes the record and the overlay, and `Desktop` orders the events and waits. No stored format or message changed, and no existing test.

## Costs

- `Desktop` now has 1,483 lines, but `src/` grew by about 200, in declarations and their comments.
- Each decision reads `/proc` once for the guest's process. A write of a connected guest makes no decision, so it does not.
- The machine keeps two views of the ownership. Only a stop and a new label store a hidden guest's disconnect, as before.

## Searching for code to delete

A duplicate finder and a count of each identifier's uses covered `src/`. Over a third of `src/cli`, `src/repository`, `src/array` and `src/common` was read.

| Change | Lines of `src/` |
|---|--:|
| Wire behavior of releases before 0.4.0 | -120 |
| Five coroutines that forwarded a catalog query | -17 |
| A function that only tests called, its sibling, and a second byte order mark | -13 |
| libmount in place of three parsers | +26 |

The finder reported 160 pairs of six or more lines, none of them identical. The hand-written plumbing that was read has a stated reason:
libarchive skips gzip's checksum and refuses large Zstandard windows, and [libblkid ignores a truncated disk's table](publish.md). These directories shrink further only by dropping behavior that users have.
