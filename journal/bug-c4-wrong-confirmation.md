# C4: a prune deleted a version that an unasked desktop used

**Found by** an independent review by a model, of overlays and the repository's commands.

**Symptom.** Running desktops got `EIO` after a prune, if their agent had started without its data disk, ran under another host's name,
or had been removed with `--force`.

**Cause.** One answer from a registered address stood for all desktops of a host, and a forced removal forgot the host.

**Fix.** A data directory has a random ID, which version changes, lab orders and `host drain --wait` record in the catalog. An answer
with another ID counts as silence until `host add --replace`. Before the first record, agents remember each other's IDs. An agent asks
other hosts which process they reach under its name. If that is another one, it boots nothing and tells that process, which then
confirms no removal. A forcibly removed host is still asked, and only its silence is ignored.

**Rejected.** Recording the ID in `desktop create`. That host's mount may be a stale copy, which the record would fork.

**What remains.** Without any evidence, a removal proceeds: if neither a command nor another agent has ever reached the agent with its
disk, if a duplicate is off or reaches no other host, or if a forcibly removed host is silent, which is what `--force` declares.

**Cost.** A reinstalled host needs `host add --replace` before removals complete. A forcibly removed host that drops packets delays
each removal by 10 s. Each agent makes two calls a minute.

**Tests.** The fault cases `unmounted_data_disk_allows_removal`, `duplicate_host_name_deletes_used_version` and
`forced_host_removal_deletes_used_version`, and `test_cluster_restore.py`.
