# C16: a removal never completed if some host was always off

**Found by** an independent review by a model, of the repository's commands.

**Symptom.** With a different host off at each of 12 timer runs, the removal stayed pending.

**Cause.** All agents had to answer while the version was retired.

## Why the promise had to change

A first attempt kept each agent's confirmation in the repository, and accepted it while that agent was off. It lost a version in use, because
a pending version had to boot, also with every other daemon down, and daemons never write the repository. Take two
runs in which host H confirms, all other daemons stop, H powers off, and the others return. In the second, H also boots the version before
it powers off. That boot leaves a trace only on H, so until H answers again, every command and daemon observes the same in both runs. The
second forbids the deletion, so the first cannot have it. Any deletion therefore needs an answer from each host after the version became
unbootable there. So a host that has confirmed now refuses the version.

## Where the refusal is stored

| Option | Verdict |
|---|---|
| Keep the version retired for all hosts | A desktop on the host that is off could not boot its version in the morning. |
| The agent stores the refusal in a file when it answers | The first plan. A replaced disk loses the file while the catalog keeps the confirmation. Also listing the host in the catalog leaves a gap between the answer and the record. The agent would need its own rules for cancellations and restores. |
| Retire the version for a moment, ask, and list the confirming hosts in the record that ends the retirement | Chosen. Every catalog from the retirement on makes those hosts refuse, so there is no gap and no new file. The agent only promises that its copy of the catalog has the retirement, which covers a restart on a stale mount. |

The list is a trailing field, so daemons and commands of 0.4.0 keep working, and their `--cancel` empties it. A retry that learns nothing writes nothing.
The retirement lasts for one query of the hosts that have just answered. It carries the pending mark, so that the timer ends it after a killed command.

## What voids a confirmation

| Event | Danger | Rule |
|---|---|---|
| A cancellation, promotion or assignment | The host boots the version again | The record empties the list |
| Another command ends the retirement early | A boot follows the answer | The list grows only if the same retirement is still in effect |
| Another data disk is accepted | It can have desktops | An entry names the directory's ID |
| A backup from before a cancellation | It brings the list back, although the host has booted the version | `cluster restore` empties every list. Before that command, the list counts only in the same `catalog` file, by inode and birth time, and only if some agent answers. A cancellation is announced to all daemons, which then reject the backup |
| Two pending versions have equal content | Each is confirmed by name only, because the other keeps the files | A pending version no longer counts as keeping them |

**What remains.** A reverted snapshot of the array keeps the inode. If the timer then runs before `cluster restore`, and every agent that answers has missed the
cancellation, nothing distinguishes it from a history without one. Requiring half of the agents in the last run would narrow that, but would bring the bug back at a
site with few hosts on. The files of a publish that was killed before its record have no version to hold a list, so they still need all hosts in one prune.

## Tests

`RemovalModelTest` interleaves nested removals with boots, cancellations and restores. Its first form checked only that no used version is deleted, and missed two planted
bugs in 100 seeds: adding hosts after an interrupted retirement, and keeping the list after a cancellation. It now also checks the list after every step, and finds them at seeds 4 and 3.

The fault cases are `pending_removal_never_completes`, `confirmed_host_refuses_pending_version`, `cancelled_removal_keeps_confirmation`,
`replaced_disk_forgets_confirmation`, `backup_revives_confirmation`, `old_agent_confirmation_accumulates` and `old_command_breaks_removal_state`.
