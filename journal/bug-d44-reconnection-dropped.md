# D44: XML for libvirt 9.2 loses NBD reconnection on libvirt 9.0

**Found by.** An independent review by a model (earlier findings), as a lead that was reproduced later.

**Symptom.** A guest that read its disk while the agent was down was still paused 10 s after the agent had returned. An idle guest was
unaffected, because QEMU reconnects at its next request.

**Cause.** libvirt 9.0 drops `<reconnect>` when it parses the XML, so requests fail instead of waiting.

**Fix.** The hook cannot edit the XML at a power-on, so the guest's monitor resumes such a guest, at most three times for each start of
the agent. Resuming at once failed: QEMU reconnects in the background, and each repeated request paused the guest again. The monitor
now waits until the agent has a connection, or for 17 s.

**Cost.** The guest is paused meanwhile, whereas with `--target-version 9.0` only its requests wait.

**Tests.** `newer_xml_loses_reconnection`.
