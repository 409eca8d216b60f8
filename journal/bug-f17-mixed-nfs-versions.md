# F17: Mixed NFS versions fail `status` (open)

**Found by** the system test.

**Symptom.** After a change, `status` reports that the repository did not answer in 5 s.

**Cause.** The server [delays an NFS 3 reader](system-test.md#findings) by up to 5.3 s while it recalls a write delegation.

**Why it is open.** Until it answers, such a mount looks like a hung one, which `status` must report after its `--timeout`. A longer
default was not built: it delays the report of every outage, and daemons also count a read of 5 s as hung.

**Test.** The expected failure `delegation_recall_fails_status` injects that delay. It runs no NFS server.
