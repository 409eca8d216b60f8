# D46: After a disk snapshot, desktop config replaced a data disk

**Found by.** An independent review by a model (clients and connectors).

**Symptom.** The command that a refused power-on advises made a data disk the desktop. The guest then started with the snapshot's layer,
which had the previous user's writes.

**Cause.** The fix of [D37](bug-d37-replaced-data-disk.md) recognized the desktop's socket only in a disk's top layer.

**Fix.** Backing stores count too. The hook also refuses a desktop that is both a disk and a backing store.

**Tests.** `config_after_snapshot_replaces_data_disk`.

**Cost.** A domain that has its desktop both as a disk and as a backing store does not start.
