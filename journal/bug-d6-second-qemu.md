# D6: A renamed or hidden QEMU shared a running guest's disk

**Found by:** An independent review by a model (front ends). The hidden variant was a documented limit.

**Symptom:** A second QEMU booted on a desktop in use and overwrote the first guest's data, if it ran through a link named `qemu` or outside the agent's PID namespace.

**Cause:** Every client that was not recognized as QEMU counted as a tool, which may open a disk at any time.

**Fix:** QEMU is also recognized by its executable and by the options that attach a disk or a device. A hidden client counts as a possible virtual machine, so only one of them may write.
The inode number of its pidfd (`SO_PEERPIDFD`) identifies it across connections and agent restarts.

The first attempt refused every further hidden client. Another review by a model found that this refused `qemu-img info` beside a guest, and let an open tool block a resume.
A further client now gets a read-only export, on which QEMU exits with "Block node is read-only". A connection that predates the hook's announcement counts as a tool.

A third review by a model found three regressions:
- A tool with `--device` or `--drive` counted as QEMU. With two dashes, these now count only with QEMU's disk properties, and other common option names not at all.
- Under `hidepid`, a tool that reconnected first after an agent restart locked the guest out, because the client list stored no roles. It now does, and each client gets its earlier access.
- A tool outside the PID namespace that exited after an agent restart blocked every later guest. Its exit is not observable, so the list now records whether it has written. If it has not, it blocks nobody, and the next guest revokes it.

**Cost:** Beside a hidden guest, a hidden tool waits 2 s to open the disk, and cannot write. Before Linux 6.9, a client outside the namespace can write through only one connection.
Without the hook, a hidden guest that has never written can be displaced between an agent restart and its reconnection. A hidden client's first write waits for an update of the client list.

**Tests:** `second_qemu_other_program_name`, `hidden_second_qemu`, `tool_option_taken_for_qemu`, `hidden_tool_displaces_guest`, `exited_hidden_tool_locks_desktop`, `VirtualMachineTest.EmulatorIsRecognizedUnderAnyProgramName`, `DesktopAccessTest`.

**A reconnected writer.** A [lead](leads.md) repeated: a hidden client that had written and then reconnected was stored as a reader, so after an agent restart
a second QEMU took its disk. The agent now remembers the boot's last hidden writer across connections (`reconnected_hidden_writer_displaced`).

## Open: a client outside the PID namespace that has yet to reconnect

`exited_hidden_writer_locks_desktop` and `unwritten_hidden_guest_is_displaced` are expected to fail.

**Why no rule fixes them.** After a restart, the agent has only a pidfd's inode number for such a client. It has no pid to signal or look up, and an idle QEMU
reconnects only at its next request, which can be arbitrarily late. Without the hook, a live idle client and an exited one thus cause the same
observations. The next guest must be refused beside the first and admitted after the second, so any rule fails one of the two. The agent protects a client that has written,
because it has data to lose. Only a descriptor that outlives the agent could tell more, and a container has no descriptor store.

**Attempts.** Both other rules were built, run and reverted.

| Rule | Passes | Fails instead |
|---|---|---|
| Protect every client | `unwritten_hidden_guest_is_displaced` | `exited_hidden_tool_locks_desktop`: an exited reader blocks all guests |
| Protect none | `exited_hidden_writer_locks_desktop` | `reconnected_hidden_writer_displaced`: a live writer loses its disk |
