# C15: removals left files, and freed nothing on a full array

**Found by** an independent review by a model, of the repository's commands.

**Symptom.** A prune failed with `ENOSPC` beside a killed publish's temporary file. The files of a killed removal survived its
repetition and the timer.

**Cause.** Garbage was collected only after a successful removal, which needs space for its records.

**Fix.** Every removal command collects first. An array can also be full without any garbage, so `cluster init` and removals keep the
file `catalog.reserve`, which a removal deletes after `ENOSPC`.

**Cost.** 256 KiB. It does not help if a snapshot holds the freed blocks.

**Tests.** The fault cases `full_array_prune_frees_nothing` and `killed_removal_leaves_files`, and
`CatalogRepairTest.RemovalUsesTheReserveOnAFullArray`.

## Pending removals and inodes

An independent review by a model, of the operator's tools, found two more triggers. With a host off, the record that marks a removal
as pending did not use the reserve; it and `--cancel` now do. Without free inodes, the reserve's one inode went to the retire record,
so the version stayed retired. The reserve is now 32 files of 8 KiB. `image rollback` and `promote`, which failed on a full array,
use it too, and then refill as much as fits. The fault cases are `full_array_prune_is_not_pending`,
`prune_without_inodes_retires_version` and `full_array_blocks_rollback`.

A review of that fix by a model found the reserve missing in an upgraded repository (`upgraded_repository_lacks_reserve`) and after a removal
became pending (`pending_removal_spends_reserve`). Every publish, promotion, rollback and removal now refills it. A removal needs two
inodes more than it frees, so without free inodes no reserve lasts indefinitely.

## The commands that a removal asks for

An independent review by a model, of the operator's tools, found that `host remove --force` failed on a full array, so a prune that
waited for a dead host could free nothing. That command, `host add --replace`, `cluster restore --confirm-hosts` and a lab's assignment now
use the reserve too. A plain reset of a lab does not, because nightly ones would exhaust it. The fault case is `full_array_blocks_advised_commands`.

A review of that fix by a model found more triggers.

| Trigger | State | Fault case |
|---|---|---|
| 63 assignments of labs exhausted the reserve | Only an assignment that can release a version uses it | `lab_orders_exhaust_reserve` |
| A claim file took the last free block, so its copy failed every later command | That copy uses the reserve | `uncopied_claim_blocks_prune` |
| A prune records the data directories of over 60 agents, which exhausts the reserve | Open; no fix was tried | `directory_records_exhaust_reserve` |
| `cluster restore --confirm-hosts` repeated itself without a catalog, and missed incomplete versions | It reads the catalog again | `retried_confirmation_misses_incomplete_version` |
| Over 60 labs release an assigned version, which exhausts the reserve | Open; no fix was tried | `lab_reassignments_exhaust_reserve` |
