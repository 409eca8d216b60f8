# I12: `--trace` loaded any file whole

**Found by** an independent review of publishing by a model.

**Symptom.** With a 40 GiB disk as its argument, `image profile --trace` aborted.

**Cause.** The limit of 1 GiB applied only to decompressed content.

**Fix.** It now applies to the file too, and a trace with a NUL byte in its first 1 MiB is refused before the rest is read. A trace may
now also read the padding of an image's last sector, which was refused.

**Cost.** An uncompressed trace or log above 1 GiB is refused, as a compressed one was.

**Tests.** The fault case `trace_argument_memory`.
