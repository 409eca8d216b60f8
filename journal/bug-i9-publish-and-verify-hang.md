# I9: A publish from NBD, and `image verify`, could hang

**Found by** an independent review of publishing by a model.

**Symptom.** A publish never exited with `qemu-nbd --shared=2`, or after its server's machine had restarted. `image verify` never exited
if the mount hung after it had started.

**Cause.** The publish required four connections, and had no timeout for handshakes or replies. Only verify's catalog read had a timeout.

**Fix.** Connections after the first are optional, and get 2 s. A server that is silent for 60 s fails the publish, and a read of 30 s
fails `image verify`.

**Cost.** A publish no longer outlasts a longer pause of its NBD server, nor `image verify` one of the array.

**Tests.** The fault cases `nbd_source_client_limit`, `nbd_source_host_failure` and `verify_hangs_on_hung_mount`, and
`test_nbd_source_may_refuse_further_connections`.
