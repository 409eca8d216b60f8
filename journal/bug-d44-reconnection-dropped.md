# D44: XML for libvirt 9.2 loses NBD reconnection on libvirt 9.0 (open)

**Found by.** An independent review by a model (earlier findings), as a lead that was reproduced later.

**Symptom.** A guest that read its disk while the agent was down was still paused 10 s after the agent had returned. An idle guest was
unaffected, because QEMU reconnects at its next request.

**Cause.** libvirt 9.0 drops `<reconnect>` when it parses the XML, so requests fail instead of waiting.

**Why it is open.** No fix was built. The hook cannot edit the XML at a power-on. Refusing that power-on would keep guests off after an
upgrade that otherwise work, to prevent a pause that loses nothing.

**Workaround.** Run `virsh resume`, and configure the domain with `--target-version 9.0`.

**Tests.** `newer_xml_loses_reconnection` is expected to fail.
