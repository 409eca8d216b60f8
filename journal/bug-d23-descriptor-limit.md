# D23: At the descriptor limit, clients were misidentified

**Found by:** An independent review by a model (export).

**Symptom:** With one free descriptor, a second or revoked QEMU was admitted, and a running guest could be reset after a restart. With two, `desktop create` aborted the agent.

**Cause:** A failed read of `/proc` gave empty text, which meant a tool, a hidden process or no boot ID. Creating an event loop threw an exception.

**Fix:** Only a missing or forbidden file means a hidden process; any other error refuses the connection. The boot ID is read at the program's start, and a stored empty one matches any.
If no event loop or thread can be created, an existing one is shared.

**Cost:** At the limit, a first QEMU is refused too. A reconnecting one retries.

**Tests:** `second_qemu_at_descriptor_limit`, `descriptor_limit_erases_boot_id`, `revoked_client_at_descriptor_limit`, `agent_aborts_at_descriptor_limit`.
