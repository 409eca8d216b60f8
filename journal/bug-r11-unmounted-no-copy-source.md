# R11: an unmounted `--no-copy` source gave guests I/O errors

**Found by** reading the code, and reproduced by an independent review by a model, of the read history.

**Symptom.** A source was missing for 100 s, and a read failed after 62 s.

**Cause.** A missing source counted as damage if the repository was readable, although it can be on another share.

**Fix.** A missing source is an outage, and so is one whose other blocks are unreadable too. Reads wait for it. Changed bytes, a truncated
file and a single bad block still give `EIO` after `--read-retry-timeout`.

**Cost.** A deleted file looks like an unmounted share, so its reads wait until the same content is published again or the desktop is reset.

**Tests.** The fault case `read_fails_after_retry_timeout`, and `ReadWaitsForAMissingNoCopySource`.

## Regression: the retries outlived their desktops

An independent test of this fix by a model saw 96 abandoned reads of a deleted source cause about 520 failed attempts per second, without end.
A shared fetch still counted the waiters that had left it. It now subtracts them, so the retries end with the last one.
The fault case is `deleted_source_is_retried_without_desktops`.

## `image warm`

A warm-up still took a missing source for damage, so one node without the share failed the command with "no intact copy". That node's blocks now go to its successors.
If every node lacks the file, the command fails after about 4 s, and names it. The tests are `WarmUpUsesTheSuccessorsOfANodeThatLacksTheSource` and `WarmUpOfADeletedSourceNamesTheFile`.

A test of that fix by a model failed the command in the same way with `EIO`, `ESTALE` or `EACCES` on one node. Any read error now moves a node's blocks, and the third such
node ends the command (`WarmUpUsesTheSuccessorsOfANodeThatGetsIoErrors`). For a block that is really damaged, the other nodes therefore first load up to two further shares.
