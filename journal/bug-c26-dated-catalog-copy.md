# C26: a dated copy of the catalog blocked every writing command

**Found by** an independent review by a model, of the operator's tools.

**Symptom.** After `cp catalog catalog.20270109`, commands reported a damaged catalog and advised a restore.

**Cause.** That name is also a claim file's, and the new check for gaps did not read the file.

**Fix.** A file whose number exceeds the count of claims is read, and is no claim if it starts with a catalog's first frame.

**Cost.** Each writing command reads the start of such a file.

**Test.** The fault case `dated_catalog_copy_blocks_commands`.
