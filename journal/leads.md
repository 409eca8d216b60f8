# Leads from the reviews of 0.3.0

The reviews ended with suspicions that had been seen once, or only in the code. These are the ones that no other entry had settled.

| Lead | Outcome |
|---|---|
| A read fails without asking a third node | Fixed, [R28](bug-r28-third-node-not-asked.md), for wrong bytes. Did not repeat with `EIO` from 2 of 3 or 5 of 6 mounts |
| A failed thread creation is not caught | Fixed, [R29](bug-r29-abort-at-thread-limit.md) |
| A domain with a numeric name gets another guest's label | Fixed, [D40](bug-d40-label-of-numeric-domain.md) |
| A power-on discards a hibernated guest | Fixed for ACPI S4, [D41](bug-d41-hibernated-guest.md) |
| Latin-1 or U+FFFE in a label | Fixed, [D43](bug-d43-label-stored-changed.md) |
| An upper-case key file | Fixed, [C24](bug-c24-upper-case-key-file.md) |
| DMA to unshared memory stops a queue | Fixed, [F15](bug-f15-unshared-buffer.md) |
| `trace import >/dev/full` succeeds | Fixed, [I15](bug-i15-trace-output-lost.md) |
| An unmounted `bind` entry of `/etc/fstab` passes for mounted | Fixed, [D22](bug-d22-replaced-overlay.md) |
| A power-off after an ignored `virsh reboot` | Fixed, [D42](bug-d42-ignored-reboot.md) |
| XML that moves from libvirt 9.2 to 9.0 | Open, [D44](bug-d44-reconnection-dropped.md) |
| A leftover desktop overrides the XML | Fixed for the image, [D45](bug-d45-leftover-desktop-image.md). The front end was not tried |
| A lost `stopped` call leaves a save unprotected | Did not repeat with that call failing: a reset and a power-on were refused, and the guest resumed |
| `ulimit -n 1024` with 120 images | All 1,920 reads of 60 images were right, within 5 s per image. The node logged failed opens |
| Sparse images keep an agent busy | Did not repeat with a 4 TiB image and preloading: 0.6 s of CPU time in 100 s |
| vhost-user after memory hot plug, or a reset while the agent is down | Did not repeat with QEMU 7.2: the guest booted after each |
| A node's stop frees the profile aggregator while it is in use | No bug, from the code: its threads are joined first |
| One image's hung reads take all array threads | No bug, from the code: each object has its own |
| A hung key file delays every status request | No bug, from the code: only the first waits |
| Draining the last node succeeds, and so does `diagnose --all-hosts` | No bug: they report 0 active nodes and 0 ready agents, and drained hosts are not checked |
| A `cp -al` backup changes later | No bug: hard links are not copies |
| Machines with one host name delete each other's temporary files | Not reached: it needs two kernels. From the code, the other command fails |
| Guest pages count against the agent's `MemoryMax` | Not reached. The packaged unit sets no such limit |
| A hung `--no-copy` source raises no alert | Fixed, [F9](bug-f9-missing-critical-alerts.md) |
| Preloading is slower than in 0.3.0 | With 5 ms added to every array read, a boot set of 400 blocks took 4.9 to 7.2 s instead of 3.4 to 3.6 s, and the whole version 11 to 13 s instead of 10 to 13 s (five runs each). The cause was not traced. Did not repeat with one slow or failing node, or with sporadic errors or wrong bytes (one run each) |
| Two slow nodes send agents to the array | Open for slow links, [R13](bug-r13-needless-array-fallback.md). Did not repeat with two nodes that ran 3% of the time |
| A slow `--no-copy` source slows other images | Not reached |
| `image warm` repeats an agent's error for 10 s | Fixed, [R30](bug-r30-warm-repeats-outdated-error.md) |
| `--disk 0` leaves old segments | Fixed, [R31](bug-r31-disabled-disk-tier-keeps-segments.md) |
| Holes of a VHDX or tar are read slowly | Not reached |
| Fallback reads outlast the nodes' outage; a failed warm-up read waits for a storm; 64 pending misses block a client's hits | Not reached |
| A host crash at the end of a save with two desktops; real NFS, KVM and AppArmor | Not reached |
| A hidden client that has written, and reconnects to the same agent, counts as a reader until it writes again | Fixed, [D6](bug-d6-second-qemu.md) |

## Earlier reports

| Report | Outcome |
|---|---|
| A key holder can relay forged catalog records | No bug: the [guarantees](../docs/guarantees.md) assume that key holders are trusted. Records are not signed, so one compromised host can order resets on the others |
| A guest was found stopped after a libvirtd restart | Seen [once](audit.md), by a `virsh destroy` of that guest, and unexplained. The hook cannot fail libvirt's `reconnect` call, because it always exits 0 for it. An independent review by a model interrupted 465 starts of libvirtd 9.0 and 11.3, and no running guest stopped (`libvirtd_restart_keeps_guest_running`) |
| A storm on 1,000 hosts read 501 blocks twice | That run killed a tenth of the nodes, whose successors may read again: [R18](bug-r18-second-owner-rereads.md). It was not repeated, so other causes are not excluded |
| Guests wait for their agent, and boots for a readable catalog | No bug: only the agent has the writes, and only the catalog names the current version |
| vhost-user boot loaders hang without KVM | [QEMU's own back end](vhost-user.md) has the same hang |
