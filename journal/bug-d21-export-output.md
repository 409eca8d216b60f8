# D21: An export replaced a file, was readable by all, and was too short

**Found by:** An independent review by a model (export).

**Symptom:** Two exports to one path both succeeded. Under a default ACL, the file had mode 0644. A disk of 100,352 bytes gave 100,000.

**Cause:** The command checked the path only at its start, relied on the umask, and used the image's size.

**Fix:** The output has mode 0600, the disk's size, and no name (`O_TMPFILE`) until `linkat` gives it one, which fails if the path exists.
Other file systems get a named temporary file, and an exclusive create before the rename, so hard links are no longer required.

**Cost:** Without `O_TMPFILE`, a crash between the create and the rename leaves an empty file.

**Tests:** `export_replaces_existing_file`, `export_inherits_default_acl`, `export_truncates_last_sector`, `OutputFileTest`.
