# F4: A pending read could not be cancelled

**Found by** an independent review by a model, of the front ends, and one of the read path.

**How it showed.** While a source hung, the read of a QEMU that had exited blocked `desktop reset --force`, and a vhost-user guest could not be
paused or reset.

**Cause.** A connection or queue ended only after all of its requests had. For the same reason, a stopping agent waited for such a read before
its final flush.

**Fix.** Reads and block status queries carry a stop token, which the main loop checks every 100 ms while they wait for the base image. The fetch
itself continues in the host cache. NBD cancels at a disconnection, or 1 s into a shutdown, and sends no reply, so that QEMU repeats the request.
vhost-user cancels whenever a queue stops, and leaves the request in the inflight log, from which the queue's next start takes it. Writes are
never cancelled.

**Rejected.** Destroying the request's task: a read of the overlay refers to that task's frame from another thread.

**Cost.** One timer for each read that misses the host cache.

**Tests.** The cases `exited_client_blocks_reset` and `pause_during_outage`, `DisconnectionCancelsMoreStalledReadsThanTheServerAccepts`,
`StopClosesTheConnectionOfAStalledReadWithoutAnErrorReply` and `StopLeavesAStalledReadToTheNextConnection`.
