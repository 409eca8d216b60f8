# D51: An open waited for orders without a limit

**Found by:** An independent review by a model (clients). Release 0.3.0 had neither wait.

**An inherited socket, fixed.** With a pending order, an open waited for every connection of an exited process, although another process can own the socket.
Waiting only while requests were pending still hung beside a busy connection, as a review of that fix by a model showed. It now waits only for
connections whose socket is closed, and then for at most 2 s (`exited_connector_hangs_tools`, `busy_inherited_connection_hangs_tools`).

**An array outage, open.** A labelled desktop's new session waits for the catalog (`outage_blocks_labelled_desktop`, expected to fail).
A limit of 5 s for visible tools let the tool read, but `order_timing_without_hook` then gave a session the previous user's writes, so it was reverted.
A second attempt trusted the catalog of an agent that had kept running, because an order notifies every daemon. QEMU then opened the disk, but
`unreachable_host_misses_order_in_outage` gave it the previous user's writes, so it was reverted too.

**Why no fix is right.** Compare an outage without an order with one in which an order is written through another mount, while the command cannot reach the host.
In both, the host's daemons get no message and no reply from the array, for an unbounded time. So they act alike in both, whichever of them is asked, and an open
that succeeds in the first serves discarded writes in the second. Requiring the host's confirmation would forbid orders for hosts that are off.
A right answer outranks availability, so the open waits. It proceeds as soon as any reachable host can read the catalog.

**Narrowed.** With [`--outage-boots`](outage-boots.md), an order needs a majority, so the two outages differ, and the open proceeds once a majority has voted.

**Cost.** With a pending order, an open waits up to 2 s beside an idle connection.
