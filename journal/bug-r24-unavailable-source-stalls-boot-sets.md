# R24: unavailable `--no-copy` versions kept agents from loading other boot sets

**Found by** an independent test by a model, of the read path and preloading.

**Symptom.** With four profiled versions on a stopped NBD server, an unrelated image's boot set still had 0 blocks after 400 s.

**Cause.** Sets are loaded in sequence, with a timeout of 30 s each, and were reported only at the end of the round. Each unavailable set left 16 fetches pending,
and at 64 every fetch was refused. A block that had failed for one set also counted as visited for an intact set that shares it.

**Fix.** A round first waits only 250 ms for each `--no-copy` source, and reports the complete sets. It then waits for the others, and starts again if a complete
set changes meanwhile. Fetches from such sources do not count against the limit, because [nodes now end them](bug-r23-unavailable-source-stalls-warm-up.md).
A block that has failed is fetched again through the next version that has it.

**Cost.** Each unavailable version delays the other sets by 250 ms. A slow source's set is loaded after the others.

**Tests.** The fault case `stopped_nbd_source_stalls_boot_sets`, and `HungSourcesDelayNoOtherBootSetAndLoadOnceTheyAreMerelySlow`.
