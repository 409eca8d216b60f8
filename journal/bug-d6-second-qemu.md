# D6: A renamed or hidden QEMU shared a running guest's disk

**Found by:** An independent review by a model (front ends). The hidden variant was a documented limit.

**Symptom:** A second QEMU booted on a desktop in use and overwrote the first guest's data, if it ran through a link named `qemu` or outside the agent's PID namespace.

**Cause:** Every client that was not recognized as QEMU counted as a tool, which may open a disk at any time.

**Fix:** QEMU is also recognized by its executable and by the options that attach a disk or a device. A hidden client counts as a possible virtual machine, which excludes all others.
The inode number of its pidfd (`SO_PEERPIDFD`) identifies it across connections and agent restarts.

A second review found that an open hidden tool then blocked a resume. A connection that predates the hook's announcement now counts as a tool.

**Cost:** A hidden tool is refused while a guest runs; `desktop export` still works. Before Linux 6.9, a client outside the namespace gets one connection.

**Tests:** `second_qemu_other_program_name`, `hidden_second_qemu`, `VirtualMachineTest.EmulatorIsRecognizedUnderAnyProgramName`, `DesktopAccessTest.HiddenClientsUseTheDiskOneAtATime`.
