# R19: publishing a copy did not end the reads of a hung `--no-copy` source

**Found by** an independent review by a model, of the caches and preloading.

**Symptom.** A source hung, and the operator published the same bytes as a copy. The waiting read stayed pending, and a new boot hung at that block.

**Cause.** Both versions have one digest, so new requests joined the old fetch, which never located its block again.

**Fix.** While a fetch waits for a stalled source, it checks the catalog for another every 500 ms; see [R3](bug-r3-shared-no-copy-digest.md).

**Cost.** None known.

**Tests.** The fault case `republish_leaves_reads_hung`, and `RepublishAnswersAReadOfAHungSource`.
