# F3: A vhost-user guest never got its disk back

**Found by** an independent review by a model, of the front ends, and one of upgrades.

**How it showed.** With QEMU 7.2, a guest's I/O never completed after a slow `systemctl stop`, a transient error of the local disk at the agent's
start, a second crash during the overlay's recovery, or a `cont` while the agent was down.

**Cause.** That QEMU never repeats a negotiation that fails after a reconnection. The agent made such failures likely: systemd kept the listening
socket, so QEMU waited in its queue until the stop reset it; and the first reply waited for the overlay, and closed the connection on any error.

**Fix.** vhost-user sockets stay out of systemd's descriptor store. The agent answers the negotiation at once, and opens the device in the
background, retrying unless the desktop belongs to another client. Only `GET_CONFIG`, which a starting QEMU sends, waits for the result, so a
refused power-on still fails.

An independent review of the fix by a model found that a paused guest needs the stored socket if it is resumed during a restart
(`resume_during_service_restart`). Storing its listening socket still left QEMU unable to notice the next disconnection. A stopping agent now stores the
connection itself if the device is stopped, because QEMU sends the device's whole state at each start. The next agent continues it, so QEMU sees no
disconnection (`service_restart_hangs_stopped_vhost_user_device`).

**Still open.** `vhost_user_resume_while_agent_down` and `vhost_user_restart_after_paused_restart`, both of which pass with
Debian 13's QEMU 10.0.13. If the socket closes while the guest is paused, QEMU 7.2 keeps the device marked as
connected. After a `cont` has failed, it reconnects and sends nothing, and the protocol gives a back end no message that starts a device.
If the `cont` succeeds, QEMU misses the next disconnection instead.
An independent review by a model, of the clients, found the same for a guest whose driver has not loaded (`vhost_user_restart_before_driver`, which
also passes with 10.0.13). QEMU 7.2's `vhost_user_async_close` removes the socket's event handler, and restores it only for a started device, so
closing the connection again has no effect either.
Two of that case's three scenarios now pass, and `systemctl stop` does not. Without a store, or once systemd has emptied it, no process can keep the connection open.
A crash stores nothing either, so one with a stopped device, or within the few round trips of a negotiation, also still hangs that QEMU.

**Cost.** After a restart, a vhost-user guest waits for QEMU's next reconnection attempt, up to 1 s.

**Tests.** The cases `service_stop_hangs_vhost_user_guest`, `vhost_user_refused_reconnect` and `agent_dies_in_negotiation`, and
`NegotiationDoesNotDependOnTheDevice`.
