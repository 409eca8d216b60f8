# D45: A leftover desktop overrides a moved domain's image

**Found by.** An independent review by a model (desktops), as a lead that was reproduced later.

**Symptom.** A domain moved to a host where a deleted domain had left a newer desktop with the same ID. It booted that desktop's image.

**Cause.** A power-on takes the image from the XML only if the XML's `change-time` is later than the desktop's. Nothing shows that the
XML describes another desktop.

**Fix.** `desktop create` draws a random ID, which the XML carries. If another domain has used the desktop last and the IDs differ, the
XML's image and label apply, and a different front end is refused. Each power-on copies the XML's ID to the record, so transient domains
from one XML keep a local `desktop reset --image`.

**Cost and limits.** Four bytes of the record, for which three fields now share one byte. If both the XML and the leftover are from
release 0.3.0, neither has an ID until `desktop create` and `desktop config` run again.

**Tests.** `leftover_desktop_overrides_image`, `test_libvirt_migration.py`.

## Open findings of a later review

An independent review by a model found the following, for which no fix has been merged.
A power-on undoes `desktop reset --image --label` on a leftover desktop, a regression of the creation ID (`power_on_undoes_reset_of_leftover`).
Two flags for settings that no guest has used are left to try. Desktops of 0.3.0 have no ID (`upgraded_leftover_desktop_overrides_image`).
