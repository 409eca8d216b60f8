# F12: An idle connection with a removed key stayed open

**Found by** an independent review by a model (installation, upgrade and access).

**How it showed.** 30 s after `key prune`, a connection that had authenticated with the old key and sent nothing was still open.

**Cause.** A connection compared its key with the key file only when its socket became readable, and at most once a second. The second
condition also let requests pass for up to a second after the reload. The unit test had lost its time bound after it failed on a loaded machine.

**Fix.** `KeyStore` counts changes of the keys in an atomic. A connection compares that count before each receive, so it serves no request after
the reload, and from a timer once a second. The timers are aligned, so an I/O loop wakes once for all its connections. Also, only the first status
request during a hang of the key file now waits 200 ms for it; each one used to block the main loop.

**Cost.** One timer for each connection.

**Tests.** The fault case `removed_key_connection_stays_open`, and `TlsNetworkTest.RemovedKeyLosesItsIdleConnections`.
`RemovedKeyLosesItsOpenConnections` has a bound again, which involves no clock: the first call after the reload must fail.
