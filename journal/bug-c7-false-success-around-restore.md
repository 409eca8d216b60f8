# C7: orders and drains reported success around a restore

**Found by** an independent review by a model, of the repository's commands.

**Symptom.** An order printed "done" and kept the writes, and `host drain --wait` returned with 107 of 122 blocks on the other nodes.

**Cause.** Daemons compared sequence numbers of different histories. Serials could also run ahead of the clock, and a restore took them
back.

**Fix.** Queries carry the checksum of their position, as do those of `image warm`. A drain first has the nodes confirm its record, and
`status` compares every daemon with the command's catalog. The restore record has a floor above every known serial, and later orders
exceed that and the serials of superseded logs.

**Cost.** Optional fields in one record and in several messages.

**Tests.** The fault cases `restore_ignores_new_order`, `order_reports_done_before_restart`, `drain_reports_success_before_restart` and
`status_ready_with_stale_mounts`.
