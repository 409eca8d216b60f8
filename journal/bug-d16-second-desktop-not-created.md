# D16: The hook did not create a domain's second desktop

**Found by.** An independent review by a model (libvirt).

**Symptom.** After an offline migration, QEMU failed on a missing socket.

**Cause.** The metadata described only the first desktop.

**Fix.** `desktop config` records each further desktop, and the hook creates it. For older XML, the refusal names `desktop
create`.

**Cost and limits.** Run `desktop config` again for a domain with several desktops.

**Tests.** `second_desktop_not_created`, `test_libvirt_evidence.py`.
