# F10: Writes before NBD_CMD_DISC were dropped

**Found by** an independent review by a model, of the front ends.

**How it showed.** A client sent 16 writes and `NBD_CMD_DISC`, and closed its socket. None took effect.

**Cause.** The server discarded every buffered write of a closed socket, so that none could replace a later connection's write. A reply that could
not be sent also discarded the remaining input.

**Fix.** If the buffered input ends with `NBD_CMD_DISC`, it is served as long as the connection has been the desktop's only one. A new connection
waits for that. A failed send discards only output.

**Left as it is.** Beside another connection, these unacknowledged writes are still discarded. The agent cannot tell whether the other client's
writes were sent before or after them, and an acknowledged write outranks them (`writes_before_disconnect_beside_reader`).
Tracking whether the other client has written has not been tried.

**A slow disk.** That wait was first limited to 1 s, so a stalled disk still dropped the writes (`slow_disk_drops_writes_before_disconnect`, from an
independent review of the fix by a model). It now lasts while `NBD_CMD_DISC` is unread.

**Cost.** That wait, and one copy of the socket's buffer.

**Tests.** The case `writes_before_disconnect`, and `WritesBeforeADisconnectRequestApplyUnlessAnotherClientMayHaveWritten`.

## Open findings of a later review

An independent review by a model found the following, for which no fix has been merged.
After a stall of the disk, the next client can lose such writes too (`sequential_client_loses_writes`).
