# C8: a repair stopped silently at a gap in the claim files

**Found by** an independent review by a model, of the repository's commands.

**Symptom.** `cluster init` rebuilt a deleted `catalog` without a confirmed version, and the next publish deleted its files.

**Cause.** A live backup had left records without claim files, and the repair took the first missing one for the end.

**Fix.** Every writing command recreates missing claim files. A repair that meets a gap fails before it writes a record. Only `cluster
restore` accepts that loss, and it renames the later claims instead of deleting them.

**Cost.** One directory listing for each writing command.

**Tests.** The fault case `catalog_repair_stops_at_claim_gap`, and `CatalogRepairTest`.
