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

## Second follow-up

An independent review by a model of the monitor found three bugs.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A migration was refused after a save, a host reboot and a resume | The monitor looked for the `save` element in the live XML, which comes from the image | It reads the definition | `resumed_guest_keeps_saved_host` |
| It was refused after `managedsave-define` and `managedsave-remove` | The monitor exited when the image's time changed | It stays until the file is gone | `edited_save_blocks_migration` |
| A saved guest migrated if its agent stopped at the end of the save | The monitor asked for the host only then, and wrote an empty one | It also asks when it starts | `save_without_agent_names_no_host` |
