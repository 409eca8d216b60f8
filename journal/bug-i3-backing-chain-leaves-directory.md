# I3: A backing chain published a private file from another directory

**Found by** an independent review of publishing by a model.

**Symptom.** Without `--allow-external-files`, a desktop read a file of mode 0600 from outside the source's directory.

**Cause.** The command checked one chain, and QEMU resolved another. They disagreed on the format of a backing file that had none
recorded, and `qemu-img info` replaced a byte of a name that was not UTF-8.

**Fix.** The command reads the names from the qcow2 header and the VMDK descriptor itself, and checks the location of each file that it
has opened. QEMU gets the whole chain with explicit formats and descriptors, and `"backing": null` at its end. A relative name that
can mean two files, because the source is a symbolic link, is refused.

**Cost.** None. Parents with a Latin-1 name or a data file, which were refused, are now published.

**Tests.** The fault cases `backing_file_probe_mismatch` and `backing_file_name_encoding`, and `test_image_references.py`.
