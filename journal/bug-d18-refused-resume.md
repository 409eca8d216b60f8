# D18: A guest could not resume after a disk snapshot, or with a blank SMBIOS entry

**Found by.** An independent review by a model (lifecycle).

**Symptom.** Every resume was refused, by the hook or by libvirt's comparison of the edited XML.

**Cause.** The check that the desktop is a disk's top layer also applied to resumes, and the XML parser dropped blank text.

**Fix.** That check applies only to power-ons, and the parser keeps an element's only text.

**Cost and limits.** None.

**Tests.** `saved_guest_with_snapshot_never_resumes`, `blank_smbios_entry_prevents_resume`.
