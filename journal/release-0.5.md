# Checks of release 0.5.0

## New formats

`tests/fixtures/0.5.0.tar.xz` has each of them. Its directory `power-loss` is a copy of a loop device under a running agent, so the flushed writes are only in the journal.

| Format | Last changed by |
|---|---|
| Desktop record 6, and the domain metadata's `image-time` and `label-time` | c64a16e2 |
| Overlay 2, its journal, and volatile writes | 1c600a69 |
| Plan file 3 | b039a599 |
| Stored profile 2 | 4e00bd85 |
| Stored profile 3 | b039a599 |
| Catalog record 11 (pin), the removal progress of record 5, and `pins-v1` | fb5cda72 |
| Catalog record 12 (site) | 59484d2a |
| Catalog record 13 (outage boots) | 24e4c30f |
| Mount state 1 | 5b91c49b |
| The path of an image file | 462be538 |
| The boot history's optional `cpu_wait_seconds` and `began_in_outage` | 92f7bdb7, 3ffa0755 |

A wrong guess: that no overlay is linked after a normal stop, so that the archive could omit its journal. The overlay of a replaced boot stays linked, and was then refused.

## Checks outside CI

They shared eight cores with other work, at a load average of 25 to 500 on 32 cores, so their durations say little.

| Check | Result |
|---|---|
| An upgrade from the 0.4.0 package to 6be00f56, and again to 44e3c274 | All 84 checks pass both times; see below |
| `scripts/demo` in fresh Debian 12 and 13 roots, on 2 cores, at 6be00f56 | Both pass, in 15 and 13 minutes |
| `scripts/test` there | Debian 12 passes, in 35 minutes. On Debian 13, all 2,255 tests pass, but mypy failed on `experiments/prediction`, because its NumPy has stricter types. At 8cfcce79, `lint` and `smoke` pass there |
| The README's quick start, in both roots, with a Linux guest | It records a profile under TCG, and the guest boots from the cache. It ran after `scripts/test`, because `scripts/demo` does not install QEMU |
| The system test | See below |

### The upgrade

Three `systemd-nspawn` containers with Debian 12, systemd and libvirt 9.0 followed the changelog's steps in turn, during a 300 s `campus` storm of 450 desktops with boots of 64 MiB.
Step 6 enabled leases and outage boots during the storm too. They had neither NFS nor AppArmor, and the script is not part of the project.

| State under 0.4.0, on each host | After the upgrade |
|---|---|
| The storm, over NBD on two hosts and vhost-user on one | Every byte correct, and no failed request. The longest took 3.0 s, and 1.1 s in the second run |
| A Linux guest on NBD and one on vhost-user, which verify their reads and their flushed and unflushed writes | They continued on their version |
| A saved and a managed-saved Linux guest | They resumed with their writes |
| A connected client with a flushed and an unflushed write | Both were readable |
| A guest that starts, saves, resumes and stops in a loop | None of 648 and 968 `virsh` commands failed |
| An order that assigns another version to the running guest's lab | It applied at the next power-on |
| Two pending removals | The cancelled version stayed, and the timer's service removed the other |

An earlier attempt gave each node 512 MiB of disk for 2 GiB of images. `host drain --wait` then failed, as the manual says.

### The system test

**On the release's source, 38 tests pass, one fails and nine are skipped,** in 41 minutes. All four sites pass. Three skipped tests need Proxmox VE, and six repeat a manager on NFS 3.

In the failure, `test_running_and_booting_guests_leave_a_host_during_a_storm` migrated its four emulated guests, and one then reported no verification for 600 s. The full test suite ran beside it.
The storm around it was correct, and no daemon logged an error until the teardown. The guest's console was not kept, so **the cause is unknown**: it may be the emulation or a hung read of an image file.
Six more runs at once, to catch that state, all passed. It is a known issue.

An earlier run at 6be00f56 was stopped after 63 minutes, at a load average near 100. Both NFS 4.2 sites failed to start, and were started again.

| Tests | Debian 12 and 13 with NFS 3 | With NFS 4.2 |
|---|---|---|
| Reads of the mount through kills, stops and an upgrade | Both pass | Both pass |
| A clone's save, revert, migration, publication and detachment | One passes, and one failed at `boot list` | Both pass |
| Nova, and iPXE with BIOS and UEFI | Skipped by design | All six pass |
| The manual with a SATA guest | Both pass | Not finished |
| The manual with a UEFI guest, the removal timer, block sharing, a denial by the server, and a reboot with the uninstallation | Not finished | Not run |

The evacuation passes, and the Proxmox VE tests were skipped.

| Failure | Cause | Change |
|---|---|---|
| A Debian 12 machine had no login prompt | udev took over 90 s to find the console. systemd 252 ignores the kernel parameter that raised this timeout | The timeout is now in the machine's configuration |
| A host had no route to the NFS server, as in [the last release](release-0.4.md#checks-outside-ci) | Probably its QEMU connected before the server's QEMU listened. That was not reproduced | The hosts start only once both links listen |
| `status` after the installation, and `boot list` beside a nested guest, got no reply from any daemon within 5 s | Probably the emulated machines' 30 to 45% of a core. `status` could not read the repository either | None |
