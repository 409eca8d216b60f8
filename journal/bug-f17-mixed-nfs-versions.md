# F17: Mixed NFS versions fail `status` (open)

**Found by** the system test.

**Symptom.** After a change, `status` reports that the repository did not answer in 5 s.

**Cause.** The server [delays an NFS 3 reader](system-test.md#findings) by up to 5.3 s while it recalls a write delegation.

**Why it is open.** For its first 5 s, such an open is indistinguishable from one on a hung mount, and `status` is documented to fail
after a hang of 5 s. The two requirements contradict each other for any delay above that. `--timeout 10s` accepts the delay.

**Attempt.** A build gave the repository at least 10 s. The expected failure passed, but
`test_status_lists_the_daemons_while_its_repository_hangs` failed, so it was reverted.

**Test.** The expected failure `delegation_recall_fails_status` injects that delay. It runs no NFS server.
