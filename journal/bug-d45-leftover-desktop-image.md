# D45: A leftover desktop overrides a moved domain's image

Release 0.5.0 replaced the mechanisms below with [domain settings](domain-settings.md), and every case named here now passes.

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

## Settings that a forced reset lost

An independent review by a model found that the next power-on undid `desktop reset --force` with a label or image, a regression of 4ec8f97. There were three causes.

| Cause | Fix | Case |
|---|---|---|
| The choice counted as meant for the owner that the reset removes | The agent recognizes XML that was made from the desktop, by deriving its ID too | `forced_reset_image_is_lost` |
| Without an owner, an upgraded desktop looked like a leftover to its own domain, whose derived ID no power-on had stored | The same | `own_domain_loses_new_settings`, `forced_reset_loses_earlier_settings` |
| A new label was kept with the serial of its order, but without that order's image | An order's image counts as chosen only with a new label | `leftover_loses_order_of_new_label`, `leftover_passes_on_foreign_order` |

**Failed attempt.** At first, every forced reset set the two bits. That still lost a choice that preceded a plain `reset --force`. A review by a model also found that
the image then reached an unrelated domain, although `--force` had only discarded a saved guest (`forced_reset_reaches_next_domain`).

That review found one more bug: after a takeover with `reset --force`, `desktop config` gave the new domain the former one's creation ID, so the former domain returned to
the new one's label (`takeover_shares_creation_id`). A used desktop without an owner now gives each domain a derived ID.

## Commands after a forced reset

A second review by a model found two more bugs.

- **A `reset --image` between `desktop config` and `virsh define` applied only on that host** (`takeover_xml_misses_assignment`), a regression of that derived ID, which the
  command could not compute without the UUID. The ID is now a value that the command can compute, XOR a checksum of the UUID. The order also names that value, and an agent
  recovers it. Dropping the UUID from the ID was rejected, because two domains that are configured in turn would share it.
- **A choice for the defined former owner reached the next domain** (`reset_after_forced_reset_reaches_next_domain`), because the forced reset had erased the owner.
  The command now recognizes that domain by the creation ID in its XML.

**Failed attempt.** At first, a later assignment by UUID also replaced the one to that value, to release its version. A review by a model showed that this gave the later image to
another domain that was configured from the desktop (`swapped_takeover_gets_foreign_image`).

**Cost.** One more catalog record for such an assignment. It keeps its version from `image prune` until `image remove`.

## Open in 0.4.0: `desktop config` on a leftover

Four seeds of a random sequence of resets, orders and moves ran before and after these fixes. One failure disappeared, and none appeared. In the seven that remain,
`desktop config` ran for a moved domain before its first power-on on a host with a leftover, and so wrote the leftover's settings into the XML.
`config_copies_leftover_settings` was expected to fail. The same command is how a domain takes over a desktop on purpose. No fix was built.

## Open in 0.4.0: a command that cannot read libvirt's files

`unprivileged_reset_reaches_next_domain` was expected to fail. No fix is possible without those files. Domain A has run, and two histories follow:

| History | Expected image of B |
|---|---|
| `reset --image`, undefine A, define B, start B | B's own, because the choice was for A |
| Undefine A, `reset --image`, define B, start B | The chosen one |

Undefining calls no hook, so the command and the hook see the same record, catalog and XML in both. The command now warns (`uncertain_assignment_is_silent`).

**Lead.** In a model's random sequences of commands and moves, 7 of 92 gave a domain an unexpected image or label. Six resemble the open cases or the rule for desktops without an owner. The seventh was not diagnosed.
