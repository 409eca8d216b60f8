# F16: QEMU held a complete reply until the next one arrived

**Found by** one failure of `outage_blocks_cached_requests` in CI.

**How it showed.** During an array outage, a guest's cached read sometimes waited for its uncached ones. QEMU's trace showed every chunk of the
reply, and no completion.

**Cause.** After each chunk, `nbd_recv_coroutines_wake` in QEMU's `block/nbd.c` locks `receive_mutex`. If the payload needed no wait, another
request gets that mutex first, and holds it until the next header arrives. The fix of [F5](bug-f5-pending-reads-hold-buffers.md) made that likely,
because it sends one chunk per block beside stalled reads.

**Fix.** While a read of the connection is stalled, the last of several chunks gets its payload only after the client has read its header. QEMU's
request then yields, and the others release the mutex. Before, QEMU 7.2 stopped within 12 reads in 6 of 6 runs. Now 36,000 of 36,000 completed.

**Still open.** QEMU also holds a reply of one chunk, or a write's, if the next request was sent before that reply was read. The agent may
have replied before it sees that request, and NBD has no message that could wake the client without completing a request or carrying its data.
So only a delay of every read's payload would close it, and nothing would for writes. Any later reply releases the request.

**Attempt.** Delaying every read's payload made `qemu_holds_reply_before_miss` pass. But 2,000 cached reads took 4.4 s instead of 0.06 s, and QEMU still held
5 of 6 writes that a hung read followed, as without the change. It was reverted: the first miss of an outage gives no warning, so every boot would pay that delay.

**Why no complete fix exists.** A write's reply is one header, so QEMU reads it without yielding and then needs `receive_mutex`. The hung read releases that mutex only after a
complete header for a pending request, or a disconnection. The valid chunks for that read carry data or a hole, which the agent does not know yet, or fail it.
A disconnection fails it too, unless the client is configured to reconnect. The fix belongs in QEMU.

**Cost.** At least 1 ms for each such read, during which its connection sends no other reply.

**Tests.** `qemu_holds_chunked_reply`. `qemu_holds_reply_before_miss` is expected to fail.
