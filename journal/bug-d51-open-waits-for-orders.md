# D51: An open waited for orders without a limit

**Found by:** An independent review by a model (clients). Release 0.3.0 had neither wait.

**An inherited socket, fixed.** With a pending order, an open waited for every connection of an exited process, although another process can own the socket.
Waiting only while requests were pending still hung beside a busy connection, as a review of that fix by a model showed. It now waits only for
connections whose socket is closed, and then for at most 2 s (`exited_connector_hangs_tools`, `busy_inherited_connection_hangs_tools`).

**An array outage, open.** A labelled desktop's new session waits for the catalog (`outage_blocks_labelled_desktop`, expected to fail).
A limit of 5 s for visible tools let the tool read, but `order_timing_without_hook` then gave a session the previous user's writes, so it was reverted.
An agent that can reach no catalog observes the same with and without a missed order, and a right answer outranks availability.

**Cost.** With a pending order, an open waits up to 2 s beside an idle connection.
