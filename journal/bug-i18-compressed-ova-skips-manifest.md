# I18: A compressed OVA's manifest was skipped

**Found by** an independent review of the operator's tools by a model.

**Symptom.** A damaged disk was published without a warning from a gzipped or zipped OVA, if it was no VMDK and preceded the manifest and
the descriptor. That is the order of `tar cf lab.ova lab*`.

**Cause.** To save time, the fix of [I8](bug-i8-truncated-disk.md) hashed a streamed disk only if its name or an earlier descriptor suggested
an OVA.

**Fix.** Every disk of a streamed archive is hashed. Refusing such an archive would have refused intact ones too.

**Cost.** SHA-1, SHA-256 and SHA-512 of the disk in every compressed tar, on one core. The time was not measured.

**Test.** `compressed_ova_skips_manifest`.
