# C27: a prune reported a current version's files as unknown

**Found by** an independent review by a model, of the operator's tools.

**Symptom.** Beside a publish, `image prune` logged `unknown_file_kept` for the new version's files, and the README advised deleting those.

**Cause.** It compared a new listing with the catalog from the command's start.

**Fix.** It skips files that still have a publish's temporary name, and reads the catalog again before it reports any other.

**Cost.** One more read of the catalog, if a prune finds an unknown file.

**Test.** The fault case `prune_reports_files_of_current_version`.
