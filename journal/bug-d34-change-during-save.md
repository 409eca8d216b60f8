# D34: A reset or a write at the end of a save changed the saved disk

**Found by.** An independent review by a model (clients and connectors).

**Symptom.** `desktop reset`, `desktop delete` or a tool's write succeeded between QEMU's exit and the hook's report.

**Cause.** A running guest whose process had exited counted as powered off.

**Fix.** The disk is protected from the guest's disconnect until the report, and both commands wait up to 3 s for that report.

**Cost and limits.** If the guest started before the upgrade, only that wait protects the disk, and
a tool can still write in the interval.

**Tests.** `reset_during_save_discards_saved_guest`, `write_before_save_is_reported`.

## Hidden clients and a stopping agent

A second review by a model (clients) found the last two of these.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| A tool writes as a hidden guest's save ends | Without the guest's pid, any writer counted as the guest | The agent remembers the client that closed the disk. Other hidden clients are read-only until the report | `write_before_hidden_save_is_reported` |
| A hidden tool writes before QEMU's open | The same | The same rule makes QEMU's start fail | `hidden_tool_writes_during_start` |
| SIGTERM arrives while a delete waits for a client | The agent ignored disconnects before it had the delete's mutex, so it kept serving until its timeout | It takes the mutex first | `delete_blocks_agent_stop`, `stopping_agent_changes_saved_disk` |

## The remembered guest was incomplete

A third review by a model (the clients' fixes) found the first two of these, and the developer the others.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| A hidden tool that connected before the resume writes as the next save ends | Only an open consulted the remembered guest | Every write does, and such a tool cannot write beside an announced guest | `connected_hidden_tool_changes_saved_disk` |
| A reset runs before a hidden transient guest's save is reported | Resets ignored the remembered guest | It sets `has_disconnected` for all ownership rules | `reset_discards_hidden_transient_guest` |
| The agent restarts before that report | It was only in memory | Flag 16 of the client list, which a host reboot clears | `restart_forgets_unreported_hidden_save` |
| A hidden tool writes between "prepare" and the open of a resuming QEMU | Any hidden writer confirmed the resume | libvirt restores with `VIR_QEMU_PROCESS_START_PAUSED`, so a write before "started" is refused | `hidden_tool_writes_during_resume` |
| A second `virsh restore` runs beside a resumed hidden guest that has neither written nor reconnected after an agent restart (a lead of a later review) | The guest counted as exited, so its disk became read-only | Such a restore is refused | `duplicate_restore_stops_hidden_guest` |

**Cost.** Like a visible guest, a hidden one whose stop is never reported needs `desktop reset --force`.

## Before Linux 6.9

The socket then gives the agent nothing that distinguishes two processes of one user outside its PID namespace, so every tool matched the remembered guest.
A connection that was opened before "started" is QEMU's, so after its end no client matches (`anonymous_tool_changes_saved_disk`).
The cost is that such a guest cannot detach its disk and attach it again, as a review of this fix by a model confirmed (`anonymous_guest_cannot_reattach_desktop`, expected to fail).
A detach and an attach look exactly like a save and a tool's open, because libvirt calls no hook for them. The previous rule passes that case and fails the first, and a
changed saved disk is worse than a refusal.

**Open after an agent restart** (`anonymous_tool_changes_saved_disk_after_restart`, expected to fail). The agent sees one connection that ends, and a second
one that writes. They may be a guest that is then saved and a tool, or a tool and the reconnecting guest. The write must fail in the first history and
succeed in the second. Only the hook's report separates them, and it can be arbitrarily late in the first and never comes in the second, so no rule is right in both.
