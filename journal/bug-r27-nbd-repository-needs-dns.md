# R27: no desktop booted from `nbd://NAME:PORT` while DNS was down

**Found by** an independent test by a model, of the read path and preloading.

**Symptom.** The server was reachable, but each boot waited until its name resolved again.

**Cause.** Each catalog read opens a connection, and libnbd resolved the name every time. A `--no-copy` source had the same dependency.

**Fix.** Daemons resolve the host of an `nbd://` URI through `HostResolver`, which keeps the last known addresses across a restart, and try each address.
An `nbds://` source still needs DNS, because libnbd checks the certificate against the host in the URI.

**Cost.** While DNS hangs, each connection waits 50 ms for it.

**Tests.** The fault case `nbd_repository_needs_dns`, `HostLookupResolvesTheRepositoryAndNoCopySources` and `NbdHostNameTest`.
