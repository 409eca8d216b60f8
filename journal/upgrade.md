# Upgrade from 0.2.0

An independent review upgraded a running cluster from the package, one host at a time and without a terminal.

## Method

Three `systemd-nspawn` containers on six shared cores had Debian 12, systemd, libvirt 9.0, TCG and one repository directory, but no AppArmor or NFS.
All had an edited `bootcache.toml`, and one an edited hook. On each, 0.2.0 started a Linux guest on NBD and one on vhost-user, which verify their reads and
writes, and left three more saved, managed-saved and powered off. Two further guests started, saved, resumed and stopped in a loop.
`bootcache-bench replay` checked every byte of a 240 s `campus` storm.

| Run | Steps | Boots | Read | Longest request | Failed `virsh` commands |
|---|---|--:|--:|--:|--:|
| 831c5d4 | Drain, `apt-get install`, resume | 240 | 23 GiB | 0.34 s | 0 of 2,022 |
| bbf5628 | The first host without a drain; a lab order; a restart of a 0.2.0 host's daemons; the others with 45 s between `dpkg --unpack` and `--configure` | 900 | 88 GiB | 0.58 s | 2 starts and their saves, of 2,238 |

Neither run had a wrong byte or a failed request. Every running and saved guest kept its version and writes, and the powered-off disks kept their checksums.

## Findings

| Finding | Result |
|---|---|
| `host drain --wait` reported a running node as unreachable. The drained node lists the owner of each block that it reads from the array, until its next probe | The command waits for three probe intervals. Alternating in a `long-tail` storm, 6 of 20 drains failed before, and 0 of 20 after |
| A start fails if the agent is replaced between the last hook call and QEMU's open, because 0.2.0 stores no announced start | Documented. When forced for a power-on and both kinds of resume, the writes stayed and a second attempt succeeded |
| A start fails while 0.2.0's hook finds no agent | Already fixed in 0.3.0 |

## Labs, removal and migration

The same hosts then ran orders, `image prune`, the removal timer and `libvirt-guests`. No version that a guest needed was removed.

| Case | Result |
|---|---|
| A pilot's XML names a removed version, and an order by ID has replaced it | It did not start on a new host. Fixed |
| An order by ID repeats the last one, and the desktop was created in between | It was skipped, so other hosts booted the former image. Fixed |
| A host already has the desktop under its former label; a domain's UUID changes after an order by ID | It boots the former image there. Documented, because a fix needs a new catalog record |
| Live migration without the run label: plain, paused, tunnelled, post-copy and with storage | Refused, and the guest continued |
| Offline migration after `managedsave` | libvirt leaves the save image on the source, and the destination's hook cannot see it. Documented |
| 600 random patches and resizes on XFS and Btrfs, from five source formats | Every data file equalled its source |
