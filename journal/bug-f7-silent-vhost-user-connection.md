# F7: A silent connection kept a vhost-user guest from starting

**Found by** an independent review by a model, of the front ends.

**How it showed.** After `qemu-img info` had connected to a vhost-user socket and waited for an NBD greeting, QEMU was refused.

**Cause.** The oldest connection counted as the desktop's one client.

**Fix.** A connection becomes a client with its first message.

**Rejected.** A timeout for that message. QEMU 7.2 reconnects silently while its guest is paused, and must keep that connection.

**Cost.** None.

**Tests.** The case `vhost_user_silent_client`, and `SilentConnectionDoesNotExcludeAClient`.
