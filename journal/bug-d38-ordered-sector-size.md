# D38: desktop config ignored a pending order's sector size

**Found by.** An independent review by a model (clients and connectors).

**Symptom.** An assigned image with 4,096-byte sectors booted with 512-byte ones.

**Cause.** The command read the desktop's former image.

**Fix.** It reads the image of the next power-on, which `list_desktops` returns as `next_image`.

**Cost and limits.** None.

**Tests.** `config_ignores_ordered_sector_size`.
