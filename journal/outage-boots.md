# Booting the current version in an array outage

## Problem

While the array hung, no desktop that follows the current version booted, although every block was cached: a pause of 40 s gave a p99 of 49 s, and libvirt's power-ons failed after 100 s.
A host cannot tell an outage without a publish from one in which a publish went through another mount. P3 must hold in both.

## Design

With `cluster init --outage-boots`, a changing command needs a majority of the agents, and so does a boot that gets no catalog within 1 s.
[The format page](../docs/formats/repository.md#outage-boots) has the rules. It is an option because a site whose hosts are off overnight could not publish then.

**Why it is safe.** Let a command for record *p* succeed before a boot starts, and suppose that the boot ends with only *i* < *p* records.
Then a majority of the voters of catalog *i* has answered after the power-on, each with at most *i* records. But this or an earlier command has seen half of that list confirm more than *i*.
The two sets share an address. Its process never loses a record, and a later process has read the array before it votes.

| Question | Chosen | Rejected |
|---|---|---|
| `host` commands need no confirmation, so an outdated agent can have any earlier list | The command replays the log, and needs half of every list. A record then retires those lists | A majority of the current list: after four hosts join three, two of the three still form a majority of their list |
| | | A stored list of voters that commands replace in two phases: a site that publishes before it adds its hosts would have no voters |
| Most of a list is gone for good | `--confirm-agents-stopped` | Trusting `host remove --force` or a refused connection: the host may be merely cut off, and still boot |
| A restarted agent | It does not vote until it has read the array | Trusting its local copy: a save may have failed, or the disk may be an older one |
| Commands of 0.4.0 inform no majority | A new record type, after which they refuse to write | A trailing field, which they would ignore |
| Agents of 0.4.0 | They confirm, and lack the vote method | |
| Remote sites | They do not vote, so no command and no boot at the main site depends on a slow link | |
| A repository that looks stale or restored | No votes, because the backup may precede the option | |

A command that exits 1 has an open outcome: its record can reach a host at any later time, like that of a command that is still running.

## Evidence

`NoBootMissesASuccessfulCommand` runs six production agents and three concurrent commands for 40 phases of up to 20 s. It hangs or fails mounts, partitions hosts, pauses and kills agents and commands,
truncates a restarted agent's local copy, removes running agents and adds them again, and toggles the option. Release 0.4.0 is modelled there by agents without the vote method and by commands that need no confirmation;
`test_release_0_4_confirms_changes_but_neither_votes_nor_writes` runs the real program.

The test has 16 seeds. In 1,001 seeds, none of 645,000 boots was outdated. At least 57,000 of them began in an outage, and 7,249 of 23,253 commands had their majority.
Each rule was then removed in turn:

| Removed rule | Failing seeds of the first 64 | A test of `AgentMajorityTest` fails |
|---|--:|---|
| The command needs a majority | 26 | Yes |
| A restarted agent does not vote | 11 | Yes |
| The command needs half of each earlier list | 8 | Yes |
| A boot needs more than half | 4 | Yes |
| The command waits for the end of the [leases](power-on.md#leases) | 2 | Yes |
| The boot fetches a voter's records | 1 | Yes |
| Only a sufficient announcement retires a list | 1 | Yes |
| The boot counts against the list that it ends with | 0 | Yes |

The first directed test of the last rule passed without it, because the ordinary check had brought the new list before the vote. It now calls the vote by itself.

| Measurement | Result |
|---|---|
| `array_outage_blocks_power_on`: a boot after 30 s of an outage | 1.0 s |
| 24 recorded boots on three prepared hosts, with the array paused throughout: the slowest | 14.2 s. In a second run 13.0 and 12.0 s, after 14.2 and 12.3 s with the array running |
| [Model](power-on.md#a-model-of-the-check) of a herd's first votes on 150 hosts, mean and p99: 10 Gbit | 1.0 and 1.0 s |
| Virtual | 1.6 and 1.9 s |
| Saturated | 3.5 and 5.4 s |

The model includes the 1 s before the first vote, and 22,500 handshakes at the cost of five messages each. Votes have not run on separate machines.

## Review on real processes

An independent review by a model recorded boots and commands under faults (`recorded_outage_boots`), and tried each command without a majority. The protocol held. The bugs were in its callers, which the simulation replaces.

| Finding | Cause | Fix |
|---|---|---|
| `image promote` of a staged version succeeded without a majority, and a boot then got the old version (`staged_promotion_needs_no_majority`) | The exemption of `publish --staged` tested the version as it was before the promotion | Only `publish` is exempt |
| After a restore of a backup from before the option, a publish succeeded while the agents voted for the old version (`restore_disables_outage_majority`) | The restore repeated the lost host records, but not the option | It repeats the option |
| After most hosts had moved to a remote site, changes needed its link, and `--confirm-agents-stopped` had no effect | Only removed agents counted as stopped | Moved ones count too, and `host add --site` retires the former list at once |
| `desktop create` failed right after `host add` | That command waits for no lease | A boot that the local catalog refuses discards the lease |

A 0.4.0 `desktop reset ID --image` that repeats an equal assignment writes nothing, so it still succeeds without a majority.

## The `virsh start` of 581 s

A repetition with a hung mount took 581.2 s, with 0.4.0 and with the first build of the option. The hook's `prepare` waited 90 s and QEMU's open 10 s. The boot then kept waiting for the catalog, with the desktop's mutex, although QEMU had exited.
libvirt's `stopped` and `release` hooks each needed that mutex, and took 240 s: two calls with a timeout of 120 s. The wait now ends with its client, and the same start fails after 103 s
(`StopOfAPowerOnThatQemuHasAbandonedDoesNotWaitForTheArray`).
