# I4: A new repository was readable or writable by every user

**Found by** two independent reviews by a model, of upgrades and of exports.

**Symptom.** Under a default ACL, the catalog and the images had mode 0644. In a directory of mode 0777, any user could rename the catalog.

**Cause.** `cluster init` restricted files only through the umask, which the kernel ignores under a default ACL. It kept the directory's
permissions for other users.

**Fix.** It clears those permissions, removes the default ACL, and removes access ACLs that grant something to a further user or group.
The closed directory also covers an ACL that is added later, or that only the NFS server knows. An ACL's mask is no longer taken for the
group's write permission.

**Cost.** A backup account that had access through an ACL must join the group. Other users cannot reach unrelated files in the directory.
An existing repository changes only at `cluster init --group`.

**Tests.** The fault cases `default_acl_opens_repository` and `init_keeps_directory_world_writable`, and
`test_acl_gives_no_further_group_access`.

## Removed ACLs

An independent review by a model, of the operator's tools, found that `cluster init --group` silently ended the write access that an
administrator had through an ACL. The command now says so, with the remedy. The fault case is `upgrade_step_removes_write_access`.
