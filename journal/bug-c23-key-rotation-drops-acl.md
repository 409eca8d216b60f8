# C23: `key rotate` dropped the key file's ACL

**Found by** an independent review by a model (the operator's tools).

**How it showed.** Daemons that read the key through `setfacl -m u:bootcache:r` never got the new key, and a restarted agent exited with code 2.
The ACL's mask also became read access for the file's group.

**Cause.** The replacement file got only the owner and the mode bits of the old one.

**Fix.** It also gets the old file's POSIX or NFSv4 ACL. If the old file has none, an ACL that the new one inherits from its directory is removed,
because the copied mode would activate it. The NFSv4 attribute is untested, for lack of NFS on the test machine.

**Cost.** None.

**Test.** The fault case `key_rotation_drops_acl`.
