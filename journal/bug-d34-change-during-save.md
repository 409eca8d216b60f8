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

**Open, without an attempt or a test.** In the second row the tool's write still succeeds, so the saved session is lost. The remembered client does not
survive an agent restart, and before Linux 6.9 it cannot be distinguished from a tool.

## Open findings of a later review

An independent review by a model found the following, for which no fix has been merged.
A hidden tool that connected before a resume can write as the next save ends (`connected_hidden_tool_changes_saved_disk`).
A reset discards a hidden transient guest's save if its report takes over 3 s (`reset_discards_hidden_transient_guest`).
