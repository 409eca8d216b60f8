# D11: A failed or interrupted start hid the previous writes

**Found by.** An independent review by a model (libvirt, export and lifecycle).

**Symptom.** A tool or `desktop export` got a clean disk although no new guest had run.

**Cause.** Any client completed an announced power-on, only a stop without open clients reverted one, and export read the
unconfirmed boot.

**Fix.** If libvirt announced the start, only a virtual machine or a hidden client begins it. A failed start reverts at the last
disconnect or the next open, and a tool's write cannot confirm it. Export uses `get_effective_boot`.

**Cost and limits.** A tool that opens the disk during a power-on waits up to 5 s. If it then holds the previous disk, that
power-on is refused. A tool that the agent cannot see is still taken for the announced QEMU.

**Tests.** `tool_open_after_interrupted_start`, `export_after_failed_start`, `failed_start_with_open_tool_hides_writes`,
`host_crash_hides_previous_writes`, `desktop_evidence_test.cc`.
