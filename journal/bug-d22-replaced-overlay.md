# D22: Writes went to a replaced overlay, or beneath a later mount

**Found by:** An independent review by a model (export).

**Symptom:** After an overlay was deleted and restored, flushed writes were gone at the next restart. After a late mount of the data disk, a running guest reconnected to the previous user's disk.

**Cause:** The agent assumed that a path keeps naming the same file, and gave a reconnecting client whatever boot the record had.

**Fix:** Each flush and open checks that the path still names the open overlay. An unused desktop then recovers the new file. The client list in the run directory binds a client to its boot.

The agent does not start while a mount of `/etc/fstab` above its directory is missing. If the directory is replaced later, it refuses file operations, which would overwrite the mounted disk's records, and exits to be restarted.
An empty directory alone is not refused, because a new or replaced disk must work without an operator.

Another review by a model found that a line of `/etc/fstab` with one field, or only a CR, stopped every start: its empty mount point was a prefix of every path. Lines that mount nothing are now skipped.
Its suspicion about systemd also held. `ReadWritePaths=` and `StateDirectory=` bind a directory to itself, and such a mount passed for the data disk. A mount point must now have another device than its parent,
unless `/etc/fstab` lists it as a bind mount. The case makes that mount by hand; systemd itself was not run.

**Cost:** A few metadata calls for each flush. Guests that started beneath the mount lose their disk when it is mounted. A dead data disk must be removed from `/etc/fstab` before the agent runs without it.

**Tests:** `restored_overlay_loses_later_writes`, `late_mount_hides_desktop_writes`, `stray_fstab_line_stops_agent`, `bind_mount_hides_missing_data_disk`, `DataMountTest`, `test_agent_keeps_the_desktops_of_a_data_disk_that_appears_after_its_start`.

For a `bind` entry, any mount at its path passed, including systemd's. The path must now be the entry's source, whose own file systems
must be mounted. A source that the agent cannot see is not compared. The test is `DataMountTest.BindMountMustShowItsMountedSource`.
