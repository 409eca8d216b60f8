# D35: An open tool hid the save of a hidden guest

**Found by.** An independent review by a model (clients and connectors).

**Symptom.** With the agent in its own PID namespace and a tool connected, a power-on after `virsh save` discarded the writes.

**Cause.** Any client counted as the guest, so the agent ignored the stop.

**Fix.** The owner's report of a save or a regular stop ends a hidden guest, whichever clients remain.

**Cost and limits.** None.

**Tests.** `open_tool_hides_save_of_hidden_guest`.
