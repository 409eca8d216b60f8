# R7: a boot never completed with a slow catalog and no peer

**Found by** an independent review by a model, of the read path.

**Symptom.** With one host and catalog reads of 1.2 s, no boot completed in 60 s, although the agent read the catalog 49 times.

**Cause.** A refresh that asked its peers again after 1 s also abandoned its own read, and waited for a newer one.

**Fix.** It keeps waiting for the same read, and starts another only if that one has failed. This costs nothing.

**Tests.** The fault case `slow_catalog_blocks_boot`, and `CatalogPeersTest.OnlyHostCompletesARefreshOnASlowArray`.
