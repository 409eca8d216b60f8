# C1: `image publish` deleted its own source

**Found by** two independent reviews by a model, of publishing and of the repository.

**Symptom.** Publishing a file in the repository's directory deleted it, and then failed with "changed while it was being
published". The file could be `DIGEST.patched.raw`, or the only copy of a version that a restored catalog lacked. An unrelated
`tmp.2027.01.09.qcow2` was deleted too.

**Cause.** A publish collected garbage after it had opened its source. The tests for content files and temporary files also matched
more names than the format has.

**Fix.** A publish deletes only stale temporary files, and never its source. Both kinds of name must match the format exactly. The
same mistake let any collection delete a `--no-copy` source in the repository's directory, which now counts as referenced.

**Cost.** A publish no longer frees the files of an earlier one that crashed between linking them and committing its record.

**Tests.** The fault cases `publish_deletes_its_source` and `republish_deletes_surviving_data_file`, and `ForeignFileTest`.
