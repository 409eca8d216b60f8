# D4: A saved guest started on a clean disk after an offline migration

**Found by.** An independent review by a model (libvirt).

**Symptom.** After `managedsave` and `migrate --offline`, the destination started the guest without its session.

**Cause.** Only the destination runs the hook, and nothing there knew of the save.

**Fix.** At `migrate`, the destination's agent asks the other agents (`find_saved_guests`), and the hook refuses if one has that
domain's saved guest. Asking at every power-on was rejected, because it would add one call per host to each boot of a storm.

**Follow-up.** A model that tested the fix found that the migration succeeded while the source's agent was down, and was refused after
`managedsave-remove`, for which libvirt calls no hook. The guest's monitor now stays while a managed save image exists. It names the
host in the domain's definition, and the destination requires that host's answer. It also reports the image's removal, which permits
the migration but still protects the disk. The first attempt ran `virsh metadata` before that report, and failed: the migration held
the domain's job while its hook waited.

**Cost and limits.** An offline migration needs the destination's agent, and waits up to 5 s for a silent host. A refusal takes 3 s longer.
**Still open:** both symptoms remain where no monitor saw the save or the removal, as after a host reboot. The agent's user cannot read
libvirt's files, and refusing for any silent host would block migrations whenever one is off. An unmanaged save names no host. A copy of
the XML calls no hook, and can predate the save. The session stays resumable on the source.

**Tests.** `offline_migration_of_saved_guest`, `offline_migration_without_source_agent`, `migration_refused_after_save_removal`.
`unmonitored_save_removal_blocks_migration`, `unmonitored_save_migrates_without_agent` and `copied_xml_starts_saved_guest` are expected to fail.

## Open findings of a later review

An independent review by a model found the following, for which no fix has been merged.
A migration is wrongly refused if the save's metadata outlives a host reboot (`resumed_guest_keeps_saved_host`), because the monitor reads
the live XML, or after `managedsave-define` (`edited_save_blocks_migration`), because it stops watching when the image's time changes.
