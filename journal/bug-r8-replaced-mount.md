# R8: daemons did not recover after a hung mount was replaced

**Found by** an independent review by a model, of the read path.

**Symptom.** After `umount --lazy` and a new `mount`, `status` still failed 70 s later, and boots and pending reads hung.

**Cause.** Requests on the detached mount never end, and both the catalog reader and block fetches waited for them.

**Fix.** A pending array read checks `/proc/self/mountinfo` every second. If a mount above its path, or any network mount, has been
replaced, it opens the file again on new threads.

**Rejected.** Starting further catalog reads on a timer. Each blocks a thread for good, so a long hang exhausts any bound, and block
reads would stay pending.

**Cost.** A timer for each array read. The threads that wait for the old mount remain until it answers or the daemon restarts.

**Tests.** The fault case `replaced_hung_mount`, and `MountTableTest`.

## A redirected symbolic link

Redirecting a link away from a hung mount changes no mount, so the first fix missed it. A pending read now also resolves its path's links every second,
on another thread. It stops at the first mount that is not of a well-known local type, so it cannot hang with the array, and does not see a link on
such a mount. After a link has changed, a read that merely takes over 2 s can be repeated once. The fault case is `redirected_link_to_hung_mount`.
