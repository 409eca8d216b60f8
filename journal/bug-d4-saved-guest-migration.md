# D4: A saved guest started on a clean disk after an offline migration

**Found by.** An independent review by a model (libvirt).

**Symptom.** After `managedsave` and `migrate --offline`, the destination started the guest without its session.

**Cause.** Only the destination runs the hook, and nothing there knew of the save.

**Fix.** At `migrate`, the destination's agent asks the other agents (`find_saved_guests`), and the hook refuses if one has that
domain's saved guest. Asking at every power-on was rejected, because it would add one call per host to each boot of a storm.

**Cost and limits.** An offline migration needs the destination's agent, and waits up to 5 s for a silent host. **Still open:** it
succeeds if the source's agent does not answer, because refusing would block migrations whenever a host is off. Copying the XML by
hand calls no hook. In both cases the session stays resumable on the source.

**Open regression.** A model that tested the fix found that the migration is also refused after `managedsave-remove`, until the
guest starts or `desktop reset --force` runs on the source. libvirt calls no hook at that removal, and the agent's user cannot read
its files. A process that the hook leaves to watch each image was considered but not tried; it would not survive a host reboot.
The refusal stays, because starting without the session is worse.

**Tests.** `offline_migration_of_saved_guest`. `migration_refused_after_save_removal` is expected to fail.
