# F10: Writes before NBD_CMD_DISC were dropped

**Found by** an independent review by a model, of the front ends.

**How it showed.** A client sent 16 writes and `NBD_CMD_DISC`, and closed its socket. None took effect.

**Cause.** The server discarded every buffered write of a closed socket, so that none could replace a later connection's write. A reply that could
not be sent also discarded the remaining input.

**Fix.** A closed connection whose buffered input ends with `NBD_CMD_DISC` is served to its end. Before its handshake and before each modification,
every connection polls the desktop's sockets and waits for such connections, so their writes replace no later one. A failed send discards only output.

**Failed attempts.** The first fix served those writes only on a connection that had never overlapped another, and made a new one wait 1 s. Two reviews
of the fix by a model showed that a stalled disk defeats that wait (`slow_disk_drops_writes_before_disconnect`), and that the next connection then counted as
overlapping for its whole life (`sequential_client_loses_writes`). An idle second connection also dropped them (`writes_before_disconnect_beside_reader`).

**A regression.** A review of this fix by a model found a deadlock: others also waited for a connection that had sent `NBD_CMD_DISC` during its open, which
waited for them (`disconnect_during_open_hangs_desktop`). A connection that closes before its handshake ends now has no requests.
It also found that a write could overtake an earlier one that waited for an update of the desktop's record or client list
(`first_write_reorders_draining_connection`, `guest_exit_reorders_draining_connection`). Later writes now queue behind such a write, in order.

**Cost.** That wait, one copy of the socket's buffer, and for each modification one `poll` per connection of its desktop.

**Tests.** Those six cases, `writes_before_disconnect`, and `NbdWireTest.WritesBeforeADisconnectRequest*`.
