# D12: A live client was forgotten, and then got another disk

**Found by:** These were documented limits. An independent review by a model (overlay, export) reproduced them.

**Symptom:** A client read the image's bytes in place of its writes if it had connected on a full disk, was revoked before a delete and a create, or was outside the agent's PID namespace.

**Cause:** The client list was only on the data disk, a delete removed it, and a process with pid 0 counted as exited.

**Fix:** The list has a copy in the run directory and outlasts a delete. Each entry names the boot that its client used, and that client opens no other.
A client with pid 0 is identified by its pidfd, and counts as alive until libvirt's events or a reboot show otherwise.

For a full run directory, each desktop reserves one block there when it is created or loaded. Refusing the client instead would have made its writes unreadable.
Without that reserve, the list goes to the unused part of the record's block, which holds about 40 clients. If that fails too, a new client is refused.

Before Linux 6.9, the socket gives the agent nothing that distinguishes two such processes. Revoking one would refuse every later guest, so it is protected but not revoked.
The old client's reconnection and a new guest's first connection look the same, and one must be refused and the other admitted. `forced_reset_misses_anonymous_client` is expected to fail.
A tool whose connection ends with a protocol error still counts as disconnected.

**Cost:** Client list format 2, and one page of the run directory for each desktop. Without the libvirt hook, a hidden client that has written, and exits between an agent restart and its reconnection, needs `desktop reset --force`.

**Tests:** `reset_forgets_client_of_full_disk`, `reset_forgets_client_of_two_full_directories`, `revoked_client_after_delete`, `forced_reset_misses_hidden_client`, `reset_forgets_client_without_reserve`, `reset_forgets_client_of_unwritable_disk`, `DesktopAccessTest`, `DesktopStoreTest.ClientListNeedsNoFreeSpace`.

**Failed attempt:** Without the list in the record's block, refusing a new client failed `DesktopTest.FullDiskAllowsRestartReadsAndReset`,
because a desktop must stay readable on a full disk.

## The list's limit

The list kept only the last 256 disconnected clients with pid 0. A writer beside 256 hidden tools was therefore forgotten at an agent restart, and read the image's bytes after
a plain reset (`many_hidden_tools_displace_writer`). The limit is gone. An entry takes 61 bytes, and only an agent restart adds such entries, until the host reboots.

## Open: a refused client

`unwritable_disks_refuse_tool` is expected to fail. If the data disk fails every write, and the run directory is full and has no reserved block, nothing that outlasts the agent can name
the client. Admitting it would let a restart and a reset give it another disk, as in `reset_forgets_client_of_unwritable_disk`.
