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

**Tests.** `offline_migration_of_saved_guest`, `offline_migration_without_source_agent`, `migration_refused_after_save_removal`.

## Second follow-up

An independent review by a model of the monitor found three bugs.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A migration was refused after a save, a host reboot and a resume | The monitor looked for the `save` element in the live XML, which comes from the image | It reads the definition | `resumed_guest_keeps_saved_host` |
| It was refused after `managedsave-define` and `managedsave-remove` | The monitor exited when the image's time changed | It stays until the file is gone | `edited_save_blocks_migration` |
| A saved guest migrated if its agent stopped at the end of the save | The monitor asked for the host only then, and wrote an empty one | It also asks when it starts | `save_without_agent_names_no_host` |

## Copies of the XML

A copy calls no hook on the source. One attempt made its power-on do the same search if the desktop was missing on that host, or if the XML named another host's save.
It passed `copied_xml_starts_saved_guest`, and was reverted, because the bug loses no data and the search harmed ordinary starts:

- Each first start on a host called every agent, which is 6,000 times 149 calls for a new site. With one agent paused, such a start took 6.2 s instead of 0.4 s.
- A review by a model found a start refused after a managed save, a host reboot and `undefine --managed-save`, which no monitor reports.

## What stays open

In each of these, the session stays resumable on the source. The destination can see only the XML and the agents' replies. The source's libvirt calls no hook for a copy,
an offline migration or `managedsave-remove`, and the agent's user cannot read libvirt's files. So each expected failure has a twin with equal inputs that needs the opposite answer.

| Expected failure | Inputs | Twin |
|---|---|---|
| `copied_xml_starts_saved_guest`, if that search finds the source's agent down | An XML without `save`, and a silent agent | A domain that is off must start while another host is off (`silent_host_blocks_new_domain`) |
| `unmonitored_save_migrates_without_agent` | The same | A domain that is off must be able to leave a host whose agent is down (`resumed_guest_keeps_saved_host`) |
| `unmonitored_save_removal_blocks_migration` | An XML without `save`, and the reply `managed-saved` | Without the removal, the migration must be refused (the control of the previous case) |

Only a privileged process on the source can separate them. That is the monitor, which these cases disable and a host reboot ends.
