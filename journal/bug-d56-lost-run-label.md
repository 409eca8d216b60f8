# D56: A libvirtd restart during a start lost the run's label

**Found by.** An independent review by a model (clients and connectors).

**Symptom.** A domain that was defined from a running guest's XML kept that XML's label, so its later managed save could not resume.

**Cause.** The hook ran `virsh metadata` once, which fails while a libvirtd without socket activation restarts.

**Fix.** After a second, the guest's monitor compares the label with the agent's run, and repeats the update until it succeeds. A retry loop in the hook's command was
rejected, because a restarted daemon can give its domain ID to another guest.

**Cost.** One more call to the local agent per start.

**Tests.** `failed_label_update_blocks_resume`. The review's own script passes with libvirt 11.3.
