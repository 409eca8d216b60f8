# D45: A leftover desktop overrides a moved domain's image

**Found by.** An independent review by a model (desktops), as a lead that was reproduced later.

**Symptom.** A domain moved to a host where a deleted domain had left a newer desktop with the same ID. It booted that desktop's image.

**Cause.** A power-on takes the image from the XML only if the XML's `change-time` is later than the desktop's. Nothing shows that the
XML describes another desktop.

**Fix.** `desktop create` draws a random ID, which the XML carries. If another domain has used the desktop last and the IDs differ, the
XML's image and label apply, and a different front end is refused. Each power-on copies the XML's ID to the record, so transient domains
from one XML keep a local `desktop reset --image`.

**Cost and limits.** Four bytes of the record, for which three fields now share one byte. If both the XML and the leftover are from
release 0.3.0, neither has an ID until `desktop config` runs again, as the upgrade steps require.

**Tests.** `leftover_desktop_overrides_image`, `test_libvirt_migration.py`.

## Follow-up

An independent review by a model of that fix found two more bugs.

- **A power-on undid `desktop reset --image --label` on a leftover.** Nothing showed that the choice was later than the other domain's last run.
  Two bits of the record now do, and such a choice stays unless the XML's is later (`power_on_undoes_reset_of_leftover`).
- **Desktops of 0.3.0 never got an ID.** `desktop config` now derives one from the host and the desktop's ID, and a power-on stores it
  (`upgraded_leftover_desktop_overrides_image`). A record without an ID counts as a leftover only for the domain that the XML was configured for, so that
  transient domains keep a local reset.

A review of those fixes by a model found more inputs.

- A record without an ID stayed in effect for a second disk, or after `reset --force` (`upgraded_leftover_without_id_overrides_image`). Both now count as leftovers.
- One desktop that was configured for two domains in turn gave both the same ID. `desktop config` now derives a new one for a domain other than the owner (`test_libvirt_migration.py`).
- A choice that was made while the former domain was still defined reached the next one, a regression of the two bits. The command now tells the agent whether the owner is the
  defined domain, and the bits then stay clear (`leftover_keeps_former_domains_image`). For a user who cannot read libvirt's files, the choice still reaches the next domain.

## Open findings of a review of the last fixes

An independent review by a model found that `reset --force` with a label or image counts as meant for the owner that it removes, so the
next power-on takes the XML's older settings. That is a regression of 4ec8f97 (`own_domain_loses_new_settings`, `forced_reset_image_is_lost`).
Both cases passed once with a draft that ignores the owner for a forced reset, and keeps the image of the new label's order. It is not merged.
