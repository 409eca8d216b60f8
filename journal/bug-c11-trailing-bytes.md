# C11: a catalog with trailing zeroes was not repaired

**Found by** an independent review by a model, of the repository's commands.

**Symptom.** All boots waited, and `cluster init` advised a restore, although every claim file was intact.

**Cause.** Any bytes after the last frame counted as a record whose claim is missing.

**Fix.** A writer truncates them if the last claim exists, no later one does, and they have no trace of an unknown frame. It then
copies the frames that other writers have claimed meanwhile. This costs nothing.

**Tests.** The fault case `catalog_with_trailing_bytes_not_repaired`, and `CatalogRepairTest`.
