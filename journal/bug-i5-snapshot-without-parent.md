# I5: A snapshot was published without its parent, or with an empty or changed one

**Found by** an independent review of publishing by a model.

**Symptom.** The command exited 0, and desktops read zeroes or newer blocks in place of the parent's data.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| VirtualBox names a VMDK's parent only in `ddb.uuid.parent` | Such a VMDK is refused |
| A raw parent was checked only against its own partition table, which an empty file lacks | A parent that is smaller than its snapshot must have a layout, or whole sectors and at least 128 KiB |
| A qcow2 file records nothing about its parent's content | A parent that existed before its snapshot, and was written after the snapshot's last write, is refused |

**Rejected.** Refusing every parent with a later modification time would refuse about half of all chains copied with `cp -r`. Creation
times tell that case from a write in place.

**What remains.** A parent that was *replaced* with other content has the same names, sizes and times as one that was copied after its
snapshot. A parent that was written before the snapshot's last write has those of `qemu-img commit`. No check can separate these, so both
get a warning, as does any newer parent on a file system without creation times. A parent on a block device has no times.

**Cost.** A parent that was only touched, or downloaded concurrently with its snapshot, needs `--allow-newer-parent`. An independent review of the fix by a model
showed that a repeated copy and `qemu-img commit` need it too (`intact_qcow2_chain_refused`, an expected failure). They leave the same times as a changed
parent, and publishing wrong bytes is worse than a refusal, so the fix stays and its message names them.

**Tests.** The fault cases `virtualbox_vmdk_snapshot`, `empty_raw_backing_file` and `qcow2_changed_parent`, and `test_image_references.py`.

## Why no check separates the rest

Create one snapshot on a parent with content A, and another on content B, and write the same clusters to both. Then copy B over both
parents. The first chain is now wrong and the second intact, but `diff -r` found the directories identical, and the same commands set
their times. With `mv` in place of the copy, this is `qcow2_replaced_parent`; with `cp`, the repeated copy of
`intact_qcow2_chain_refused`. Any rule thus either publishes the wrong chain, as 0.3.0 did, or refuses the intact one.
