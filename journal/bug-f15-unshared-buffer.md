# F15: A buffer outside shared memory stopped a vhost-user disk

**Found by.** An independent review by a model (front ends), as a lead that was reproduced later.

**Symptom.** A guest that read a sector into the VGA window through the BIOS hung. Over NBD, it continued.

**Cause.** QEMU does not share that memory, and the agent took such a buffer for an invalid ring.

**Fix.** If the header and the status byte are accessible, only that request fails, without being executed.

**Cost and limits.** The request gets an I/O error, because the agent cannot reach that memory.

**Tests.** `vhost_user_read_into_video_memory`, `VirtqueueTest.ChainWithAnUnmappedDataBufferKeepsItsStatusBuffer`.
