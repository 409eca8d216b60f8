# F14: A vhost-user read succeeded although the guest did not get its bytes

**Found by** an independent review by a model, of the clients and connectors.

**How it showed.** A guest's memory was a sparse file on a full file system. A read into an untouched page reported success, and the page had zeroes.

**Cause.** After `SIGBUS`, the agent replaces the whole mapping with private memory. It checked for that after reading guest memory, but not after
writing to it. A status byte could be lost in the same way, so that a failed write looked successful.

**Fix.** Every completion first checks the mappings. If one was replaced, the request stays in the inflight log, and the queue stops and logs the cause.

**Cost.** Two checks of up to eight flags for each request. That guest's disk waits until QEMU restarts the device.

**Tests.** The case `vhost_user_read_into_full_memory_file`.
