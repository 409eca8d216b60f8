# D37: A second desktop config replaced a data disk

**Found by.** An independent review by a model (clients and connectors).

**Symptom.** With a data disk before the desktop, both disks became the desktop.

**Cause.** An earlier attachment was recognized only by its placeholder.

**Fix.** It is also recognized by its socket.

**Cost and limits.** None.

**Tests.** `config_replaces_data_disk`.
