# D28: Attaching or detaching a desktop failed after a resume

**Found by.** An independent review by a model (lifecycle).

**Symptom.** An attach was refused, and a detach blocked later power-ons.

**Cause.** QEMU keeps `-incoming` on its command line, and stops reached only the disks of the live XML.

**Fix.** The agent ignores that option for a process that already runs a started guest. Stops also reach each desktop in the
label.

**Cost and limits.** None.

**Tests.** `hot_attach_refused_after_resume`, `detach_after_restore_blocks_power_on`.
