# D55: A SATA or IDE domain for libvirt 9.0 could not start on 11.3

**Found by.** An independent review by a model (clients and connectors).

**Symptom.** With an unprivileged QEMU, each start failed with `Permission denied` for `_placeholder.raw`.

**Cause.** libvirt refuses read-only ATA disks, so their placeholder is `<shareable/>`. libvirt 11.3 opens it for writing, but its mode was 0444.

**Fix.** The mode is 0644, and libvirt makes QEMU's user the owner. A starting agent replaces a read-only file.

A review of the fix by a model found the same failure with `dynamic_ownership = 0`. With `--socket-group`, the file now has that group and the mode 0664.

**Cost.** QEMU's user, or the socket group, can write to the placeholder.

**Tests.** `test_start_checks.py` checks the mode. The review's own script starts both kinds of guest with the system daemon of libvirt 11.3.
