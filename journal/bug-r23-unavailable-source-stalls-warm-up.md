# R23: an unavailable `--no-copy` source stopped preloading and `image warm` of other images

**Found by** an independent test by a model, of the read path and preloading.

**Symptom.** After one warm-up request for a stopped NBD server, `image warm` of an intact image with a shared block hung, and the node preloaded no
later version. A source that hung, instead of refusing connections, kept `image warm` from ever reaching the next version.

**Cause.** A warm-up fetch retried a refused connection without a limit and outlived its client, and other versions' requests for the block joined it.
A warm-up request also never left a fetch from a hung source. Versions are loaded in sequence.

**Fix.** A warm-up request fails after 3 s in both cases. Preloading starts the next version after 30 s without progress. `image warm` excludes all nodes
that fail together in one round; it would otherwise take four attempts for each node of the cluster in turn. A publish, which can repair a version, ends
preloading's backoff of up to an hour.

**Cost.** `image warm` of a version fails if its source pauses for more than about 15 s, and must be repeated.

**Tests.** The fault case `stopped_nbd_source_stalls_preloading`, and `UnavailableSourceTest`.
