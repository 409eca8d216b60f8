# C19: `key prune` during a `key rotate` kept only a key that no daemon had

**Found by** an independent review by a model (export and operator commands).

**How it showed.** With a node that answered late, a concurrent `key rotate` made `key prune` exit 0 with "0 of 2" daemons for the remaining key.

**Cause.** `key prune` confirmed the file's first key, then read the file again and kept whichever key was first by then. No lock covered either
command's read and replacement, so two rotations could also lose a key.

**Fix.** Both commands change the file through one function, which holds an `flock` on it. `remove_old_keys` takes the confirmed key, and refuses if
that is no longer the current one. The lock is not held while daemons are asked, so a slow daemon blocks no rotation. `key prune` now also asks the
agents of removed hosts that have yet to confirm their removal, and refuses if one answers without the key.

**Cost.** A prune that meets a rotation exits 1, and must be repeated.

**Tests.** The fault case `key_prune_races_with_rotate`, `ClusterKeyTest.RemovalAfterAnotherRotationChangesNothing`,
`ClusterKeyTest.ConcurrentRotationsLoseNoKey`, and `tests/integration/test_key_prune.py`.
