# C21: After a restore into a new directory, the daemons could not read new versions

**Found by** an independent review of the operator's tools by a model.

**Symptom.** After `mkdir DIR; cp -a BACKUP/* DIR`, root's publish made current a version whose files had root's group. Boots hung, and
every command exited 0.

**Cause.** Commands copied the catalog's mode, but took the group from the directory's set-group-ID bit, which the restore had lost.

**Fix.** A writing command whose files would get another group gives the directory the catalog's group and that bit. If it may not,
`image publish` refuses, and names `cluster init --group`.

**Cost.** None.

**Tests.** The fault case `publish_after_restore_is_unreadable`.
