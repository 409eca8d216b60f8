# R3: one `--no-copy` source failed the reads of another image

**Found by** independent reviews by a model, of the read history, publishing, the read path and the repository.

**Symptom.** Two equal files were published with `--no-copy`, and the second was then patched. Desktops of the first got `EIO`,
although `image verify` passed. An intact `--no-copy` source also inherited the damage of an older repository copy. A later review
found that publishing a copy did not end the reads that were waiting for a hung source.

**Cause.** Reads are addressed by digest, and the catalog reader kept one object per digest.

**Fix.** `ArraySource` tries every object with which the digest was published. It starts with the one that last delivered, and adds the
next when one fails or has not answered for 3 s. It lists them again while it waits. Catalog records evaluate as before.

**Cost.** If two sources of one digest pause together for over 3 s, the blocks in flight are read from both.

**Tests.** The fault cases `no_copy_clone_breaks_original`, `verify_passes_unreadable_no_copy_version` and `no_copy_inherits_damaged_copy`;
`ChangedMissingAndHungClonesDoNotAffectTheOriginal` and `RepublishAnswersAReadOfAHungSource`.

## Regression: a hung source beside a deleted one held up other images

An independent test of this fix by a model moved a source, published it again, and let the new share hang. `image warm` of another image with
the same blocks hung too. Requests left a shared fetch only if every source had an overdue read, and a deleted source never has one. A source
at which the fetch has failed now counts as well. The fault case is `moved_source_hangs_warm_of_other_image`.
