# I1: A block device was published from a stale page cache

**Found by** an independent review of publishing by a model.

**Symptom.** A device that stayed mounted or open was patched through its file system, or through another path to its LUN. The next
publish exited 0, and the version lacked the whole patch.

**Cause.** Sources were read through the page cache, which the previous publish had filled, and which neither kind of write updates.

**Fix.** The command and its QEMU decoders read every file of a source with direct I/O. Where the file system lacks that, the command
drops the file's cached pages before each pass.

**Cost.** A source gets no readahead, and no benefit from being cached.

**Tests.** The fault case `block_device_stale_page_cache`.
