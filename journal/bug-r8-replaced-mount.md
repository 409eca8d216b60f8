# R8: daemons did not recover after a hung mount was replaced

**Found by** an independent review by a model, of the read path.

**Symptom.** After `umount --lazy` and a new `mount`, `status` still failed 70 s later, and boots and pending reads hung.

**Cause.** Requests on the detached mount never end, and both the catalog reader and block fetches waited for them.

**Fix.** A pending array read checks `/proc/self/mountinfo` every second. If a mount above its path, or any network mount, has been
replaced, it opens the file again on new threads.

**Rejected.** Starting further catalog reads on a timer. Each blocks a thread for good, so a long hang exhausts any bound, and block
reads would stay pending.

**Cost.** A timer for each array read. The threads that wait for the old mount remain until it answers or the daemon restarts.
Redirecting a symbolic link away from a hung mount changes no mount, and still needs a restart.

**Tests.** The fault case `replaced_hung_mount`, and `MountTableTest`.
