# F21: An agent restart fails an open that waits for the catalog

**Found by** an independent review by a model, of the upgrade and the restore.

**Symptom.** While a repository awaited `cluster restore`, plain QEMU processes waited in their boots. The documented restart of the agents then failed each of them,
10 of a storm's 18 desktops. No data was lost, and a second start worked. `virsh start` is not affected, because the hook waits instead. Release 0.3.0 has the bug too.

**Cause.** The agent has already accepted the connection, so systemd's listening socket does not preserve it. QEMU repeats its first connection only with `open-timeout`.

**Attempt.** `desktop config --format qemu` got the `open-timeout` of 10 s that libvirt domains have. The case still failed, because the restart outlasted it, and a boot in an outage of 13 s
without any restart then failed too. That was reverted. A longer timeout delays every refused open by as much, as [D39](bug-d39-power-on-in-outage.md) measured.

**Narrowed.** With [`--outage-boots`](outage-boots.md), a boot in an array outage waits about 1 s. A restore still makes it wait.

**Still open.** The fault case `agent_restart_fails_waiting_open` is expected to fail.
