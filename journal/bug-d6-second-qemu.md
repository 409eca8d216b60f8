# D6: A renamed or hidden QEMU shared a running guest's disk

**Found by:** An independent review by a model (front ends). The hidden variant was a documented limit.

**Symptom:** A second QEMU booted on a desktop in use and overwrote the first guest's data, if it ran through a link named `qemu` or outside the agent's PID namespace.

**Cause:** Every client that was not recognized as QEMU counted as a tool, which may open a disk at any time.

**Fix:** QEMU is also recognized by its executable and by the options that attach a disk or a device. A hidden client counts as a possible virtual machine, so only one of them may write.
The inode number of its pidfd (`SO_PEERPIDFD`) identifies it across connections and agent restarts.

The first attempt refused every further hidden client. Another review by a model found that this refused `qemu-img info` beside a guest, and let an open tool block a resume.
A further client now gets a read-only export, on which QEMU exits with "Block node is read-only". A connection that predates the hook's announcement counts as a tool.

**Cost:** Beside a hidden guest, a hidden tool waits 2 s to open the disk, and cannot write. Before Linux 6.9, a client outside the namespace can write through only one connection.

**Tests:** `second_qemu_other_program_name`, `hidden_second_qemu`, `VirtualMachineTest.EmulatorIsRecognizedUnderAnyProgramName`, `DesktopAccessTest.HiddenClientsWriteOneAtATime`.
