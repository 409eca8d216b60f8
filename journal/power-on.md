# Opening a disk

## Problem

In a herd of 2,000 desktops on 150 two-core machines, an open took [1.1 s on average with everything cached, and 2.0 s cold](where-the-time-goes.md#what-a-boot-waited-for).
In a storm it took 0.03 and 0.07 s. The target is 100 ms, and no boot may get an older version than before.

## What an open does

Counted with `strace` on one vhost-user open of a new desktop. NBD takes the same path through the agent.

| Work | Count |
|---|---|
| Catalog checks | One, shared among a host's opens. libvirt's hook adds one before QEMU starts |
| One check | One read of the own repository, and eight calls that each need a read by that peer |
| One read over NBD | A new connection: six round trips and 18 TCP segments. Over NFS it opens one file |
| Syncs | Four: the overlay, its directory, and the record twice |
| Hand-offs to a blocking thread | Six: the client's command line, the catalog, the overlay, the record, unused overlays, and the client list |
| `/proc` | The client's `stat`, `cmdline` and `exe`. Nothing is scanned |
| System calls of the agent | About 210, a third of them `futex` and `epoll` |

The first guess was the syncs and hand-offs. It was wrong: one host with its array on two pinned cores opens a herd in under 50 ms. These are ranges of three runs'
means in ms, from `bootcache-bench storm --hosts 1 --window 200ms` with temporary timers in the agent. *Open* is the client's view.

| Front end, desktops | Open | Catalog check | Overlay | Record | Command line | Client list |
|---|--:|--:|--:|--:|--:|--:|
| vhost-user, 12 | 17 to 20 | 7 to 9 | 2 to 6 | 2 | under 1 | under 1 |
| vhost-user, 46 | 37 to 50 | 18 to 24 | 5 to 10 | 4 | 1 to 2 | 2 |
| NBD, 12 | 14 to 17 | 6 to 8 | 2 to 3 | 2 to 3 | under 1 | 1 |
| NBD, 46 | 37 to 43 | 19 to 26 | 5 to 7 | 3 to 4 | 1 to 2 | 2 |

That leaves the check across 150 hosts, which also explains why each host's *first* open took 0.9 s. In the benchmark, one machine serves every catalog read.

## A model of the check

`simulate_storm` charges nothing for small messages or connections, so it cannot show this. [`catalog_check`](../experiments/catalog_check/main.cc) runs the production
reader and peers on 150 simulated hosts, and queues every message at its receiver and every round trip at the array. **Its costs are estimates, and nothing below ran on separate machines.**

| Costs | Round trip | Per message | Array, per round trip | Mean extra delay of a host |
|---|--:|--:|--:|--:|
| 10 Gbit | 0.2 ms | 0.02 ms | 0.066 ms | 0.1 ms |
| Virtual | 2.5 ms | 0.3 ms | 0.1 ms | 3 ms |
| Saturated | 2.5 ms | 1 ms | 0.25 ms | 10 ms |

With release 0.4.0 over NBD, the last two give 33 and 70 ms at a storm's rate, like the measured opens. In a herd they give 239 and 781 ms, which is less than was measured.

Cells are the mean check in a herd, in ms. The first and last rows have five seeds, and the others two.

| Change, each alone | 10 Gbit, NFS | Virtual, NFS | Virtual, NBD | Saturated, NBD |
|---|--:|--:|--:|--:|
| Release 0.4.0 | 18 | 64 | 239 | 781 |
| A. The own read starts only together with the peers' reads | 18 | 64 | 174 | 836 |
| B. No hedge to 32 hosts after 250 ms | 18 | 63 | 238 | 615 |
| C. Each host asks eight of sixteen hosts | 18 | 46 | 247 | 777 |
| D. Five round trips per NBD read | 18 | 63 | 199 | 712 |
| Eight of 32 hosts | 18 | 45 | 267 | 839 |
| Eight of all 150 hosts | 36 | 81 | 557 | 1,490 |
| At most one own read per 100 ms | 51 | 72 | 162 | 790 |
| At most one call per peer and 50 ms | 32 | 59 | 238 | 790 |
| Overlapping checks after 30 ms | 18 | 142 | 294 | 1,412 |
| A quarter of the heartbeats during a call | 18 | 63 | 238 | 749 |
| **A to D, which the product has** | **18** | **44** | **145** | **449** |
| Its p99, and that of 0.4.0 | 30, 30 | 80, 105 | 215, 336 | 592, 1,099 |

- **The array is the first bottleneck, not the eight peers.** Spreading the calls over all hosts was the obvious fix, and doubles the time, because every asked node reads too.
- **A** helps because a check ends only with its peers. Own reads in between served nobody sooner, and delayed the peers' reads. It needs B, since hosts then stay in step and all hedge.
- **B** is built as a delay of four own reads, between 250 ms and 1 s, so a host that is merely cut off hedges as early as before. In the saturated herd, the hedge had made 6,100 calls instead of 2,400.
- **D** omits the negotiation of structured replies. It saves 2 of 18 segments, so the model overstates it.

Every boot still needs its own read and the same quorum of eight peers, all started after its open.

**On one machine, real processes show no gain.** The machine was busy with other work, and the builds alternated. Cells are the runs' mean opens in ms.

| Hosts, desktops, cores | Before | After |
|---|--:|--:|
| 1, 12, 2; vhost-user / NBD | 15 to 24 / 18 to 25 | 17 to 23 / 18 to 22 |
| 1, 46, 2; vhost-user / NBD | 52 to 68 / 30 to 66 | 61 to 69 / 40 to 51 |
| 24, 320, 4; vhost-user | 396, 426, 487 | 489, 519, 559 |
| Again with shorter boots, and only A to D differing between the builds | 439, 468, 496, 565, 670 | 426, 427, 468, 519 |

The third row looked like a loss, which the fourth did not confirm. There, all hosts wait for the same four cores, so only separate machines can test the model.

## Not built

| Option | Why not |
|---|---|
| Replace the own read by a ninth peer | A host with the only current mount would boot an old version |
| Keep one NBD connection, and ask only for the catalog's size. The model gives 45 ms virtual and 235 ms saturated | A restored catalog can have the same length |
| Pipeline the NBD handshake: 88 and 264 ms | libnbd cannot, and only the benchmark reads its repository over NBD |
| Use the hook's check for QEMU's open too | Up to 5 minutes can lie between them |
| Skip the record's first sync | It repairs a torn copy, and detects a full copy-on-write file system before the update |
| Create the overlay during the check | It could hide 2 to 10 ms, and needs a guess of the version's size and a path that discards the file |

## Leases

With A to D, a cold herd's open took 0.18 s on 150 machines, close to the model's 145 ms for the check. Most opens wait for two checks: the one in progress, and their own.

| Option | Result |
|---|---|
| A persistent NBD connection | It cannot keep P3. NBD fixes the size at the handshake, and an open connection does not see a replaced file. `NBD_OPT_INFO` gives only the size |
| A spare connection that has only exchanged greetings | It shortens a host's first check, but the array machine does the same work for the later ones. Not built |
| A lease that agents renew in the background | It would load an idle site. Not built |
| **A check serves every boot that starts within 500 ms of it** | A herd needs one check per host, and an idle site none |

| Mean and p99 of the check in the model, ms | 10 Gbit, NFS | Virtual, NFS | Virtual, NBD | Saturated, NBD |
|---|--:|--:|--:|--:|
| Herd, without leases | 18, 30 | 44, 80 | 145, 215 | 449, 593 |
| Herd, with leases | 1, 15 | 4, 36 | **28, 104** | 192, 313 |
| Storm, without | 1, 6 | 20, 33 | 30, 43 | 65, 111 |
| Storm, with | 1, 6 | 18, 33 | 27, 43 | 59, 108 |

At first, a changing command waited 550 ms after its announcement, whoever had confirmed. Every check that a later boot can use has therefore started after the moment at which the command returned before, so leases add no case to P3.
Waiting only for agents that have not confirmed would miss one that was removed or moved just before.

Commands of 0.4.0 do not wait, so leases apply only after the record of [`--outage-boots`](outage-boots.md), with either value, has made them refuse to write.
By default the open was therefore unchanged.

## Leases by default, and shared reads

On 150 machines, a cold herd's open took 0.17 s without leases and 0.04 s with them. A storm's catalog reads were 2.6 times its floor.
The first guess was that leases would remove those too. They did not: a host boots every 6 s, so it rarely has a lease, and 31% of the reads were background polls.

Cells are from the model with *Virtual, NBD*, five seeds. The storm has 25 boots per second, and its counts include the polls. A read is an NBD connection of 18 segments, and a call is two messages.

| | Herd: mean, p99 in ms | Storm: mean in ms | Reads per boot | Calls per boot | Idle: reads, calls per second |
|---|--:|--:|--:|--:|--:|
| Before, by default | 145, 217 | 30 | 13.0 | 8.4 | 99, 10 |
| Only the lease | 27, 104 | 27 | 12.2 | 7.7 | 99, 10 |
| Only polls through a peer, as in an upgraded repository | 140, 208 | 30 | 9.6 | 11.5 | 30, 81 |
| **Both, and a peer's read serves the calls of 500 ms** | **10, 57** | **20** | **2.7** | **10.8** | **30, 81** |

With *Saturated, NBD*, the herd's mean falls from 448 to 102 ms. Of the 2.7 reads, one is the boot's own. The others do not grow with the boots: at most 32 per second by the sixteen
serving hosts, and about 20 by polls. The cost is that a daemon without boots or misses notices its own mount's failure after up to 15 s instead of 3 s at 150 hosts.

| Question | Chosen | Rejected |
|---|---|---|
| When leases start | `cluster init` gives a new repository the record. An older one gets it by an upgrade step | Automatically, once all daemons are upgraded: no daemon knows which machines run commands |
| How long a command waits ([replaced](#every-command-waits)) | 1.1 s, and only if a daemon has not confirmed or the log has a former agent | Always, which was built: `restore_ignores_new_order`, with 60 orders, took 167 instead of 43 s on a busy machine |
| A second machine under a host's name gets no announcement | An agent uses leases only while its identity check reaches itself, so a cluster's only host uses none | |
| A boot's own read | It stays | Skipping it needs a lease of several seconds, and saves one read |

`NoLeaseOutlastsASuccessfulCommand` boots ten times a second on each of six production agents, half of them without a mount, beside pauses, restarts, host changes and concurrent commands. All 16 seeds pass.

| Removed rule | Failing seeds of 16 | A directed test fails |
|---|--:|---|
| The command waits | 14 | Yes |
| It also waits for former agents | 5 | Yes |
| It waits for a peer's earlier read too | 0 | Not for a wait of 550 ms. One fails if peers double the age |
| A restarted agent accepts no earlier read, which would let it vote without a confirmed record | Not run | Yes |
| The wait after a quorum allows for a peer that needs a new read | Not run | Yes |

The first votes of a *Saturated* herd were close to their timeout. Their p99 was 5.6 s before. It became 5.8, 12.9 and 4.9 s for a herd that starts 1, 10 and 30 s into the outage.
The second figure comes from the less frequent reads of the polls. After 10 s, only about 85 of the 150 nodes know that their mounts hang.

| Polls, 10 s into the outage | Nodes that know | Median, s | p99 by seed, s | New connections | Calls |
|---|--:|--:|---|--:|--:|
| Each one reads, as before | 150 | 3.6 | 4.8, 4.8, 4.9, 5.6, 5.6 | 24,700 to 25,900 | 95,000 to 102,000 |
| Most ask a peer | 82 to 87 | 3.6 | 6.8, 4.9, 13.5, 13.0 | 27,600 to 28,900 | 102,000 to 196,000 |

The additional handshakes compete with the first votes. More votes then missed their 2 s timeout (up to 194 instead of about 80), and each retry called all 150 agents again.
The fix is that timeout, not the polls: it discarded votes that were progressing, and heartbeats detect a silent agent anyway.

| Vote timeout | p99 in s, for a herd 1, 10 and 30 s into the outage | Calls, at 10 s |
|---|---|--:|
| 2 s | 5.8, 12.9, 4.9 | 188,000 |
| **5 s**, and likewise 10 s | 5.7, 5.6, 5.3 | 87,000 |

## An agent whose address was taken over

At first, one case was weaker than without leases. If another machine took over a running agent's name and address, it confirmed commands, which then did not wait.
The first agent kept using leases until its next identity check, for up to a minute.

| Option | Result |
|---|---|
| Always wait | Too slow; see above |
| An identity check in every renewal, and a new agent makes commands wait | Not built. It adds two calls per check, and misses a second agent that has run for long, or peers and commands whose routes differ |
| The confirmation has the data directory's ID | Not built. A cloned machine has the same one |
| A lease needs a peer's answer, and each confirmation lists the readers that the daemon has answered in the last 550 ms | Built, and [replaced](#every-command-waits). No additional message: 8 bytes per call, and a list in the confirmation |

Let a boot use a lease, and start after a command has returned without waiting. Every registered daemon has then confirmed, including a peer that answered the lease's check.
If the call reached that peer after its confirmation, the answer had the change. Otherwise it came less than 500 ms before, so the peer listed the holder, and the holder itself has confirmed.
A process that is younger than 550 ms, or has release 0.4.0, lists an unknown holder, so the command waits.

The proof needs the command to reach one of the peers that answered, or its restarted process. It does not cover an agent that is replaced *together with all of them*, by daemons that were already running,
before its next identity check. Nothing that a command reaches knows of such a group, so only an unconditional wait would cover it.

`PublishWaitsForTheLeaseOfAnAgentWhoseAddressWasTakenOver`, `PublishWaitsForALeaseThatRestartedPeersHaveNoRecordOf` and `CheckThatNoPeerHasAnsweredIsNoLease` each got the old catalog before this change.

A first version started a new check as soon as the leased one's peers had failed. That raised the p99 of the saturated outage herd above to between 11 and 30 s. A boot now repeats the check only if its own read has succeeded.

## Every command waits

The remaining case is real. `PublishWaitsForTheLeaseOfAnAgentThatWasReplacedWithAllItsPeers` booted the old version with the lists of holders, and without leases the agent's own read would have found the publish.
So the wait is unconditional, and the lease is shorter. The wait is 1.1 times the sum of the lease and the age of a peer's read. Cells are from the model over NBD, with five seeds.

| Lease, peer's age in ms | Wait, s | Herd: mean, p99 in ms | Saturated herd: mean | The same within 1 s | Storm: reads per boot |
|---|--:|--:|--:|--:|--:|
| 500, 500, as before | 1.1 | 10, 57 | 102 | 14 | 2.7 |
| 250, 500 | 0.83 | 10, 57 | 102 | 21 | 2.7 |
| **250, 300** | **0.61** | **11, 58** | **104** | **22** | **3.4** |
| 250, 250 | 0.55 | 11, 59 | 105 | 22 | 3.6 |
| 200, 100 | 0.33 | 11, 60 | 108 | 28 | 5.5 |
| 250, 0 | 0.28 | 26, 101 | 167 | 72 | 9.2 |
| 100, 100 | 0.22 | 16, 60 | 210 | 151 | 5.6 |
| No lease | 0 | 140, 208 | 400 | 335 | 9.6 |

The lease must outlast a herd's window and its check, and the peer's age sets a storm's reads. With 250 and 250, the unit test of those reads exceeded its limit. These values have not run on separate machines.

Any read that a boot uses started after the command's announcement had ended, which is when a command of 0.4.0 returned. The proof needs no knowledge of who holds a lease, so the lists of holders,
the reader IDs, the dependence on the identity check and the record of former agents are deleted. A lease still needs a peer's answer, so a command does not wait before the log has added a second host.
The first build lacked that exception, and the 502 publishes of `prune_time_cubic` exceeded the case's timeout.

| Not built | Why not |
|---|---|
| Count the wait from the write | The announcement is short unless a host is silent, and the proof would no longer reduce to that of 0.4.0 |
| One budget for both ages, with the read's age in each reply | It needs a new reply, and the oldest of eight polled peers' reads would probably use most of the budget |
| No lease soon after a change, so that a series of commands waits once | A command cannot tell the previous record's age without synchronized clocks |

**Cost.** The 60 orders of `restore_ignores_new_order` take it from 22 to 58 s. Without the exception for one host, 215 other fault cases that change the catalog waited 669 times, and 314 integration tests
252 times. That is at most 16 s of the fault stage on 25 workers, and 9 s of each integration run on 17. It is an upper bound, because some of those commands had waited 1.1 s.

**An idle site** of 1,000 hosts makes 39 reads and 68 calls per second in the model, with one seed. Release 0.4.0 made [100 reads](cluster-size.md).

## Image files in an outage

A host's first open or clone of a version waited for the catalog, because a replaced data directory can lack a removal that the host has confirmed.
A process that has read the repository since its start has that record, so it now pins the version after 2 s. An agent that has restarted in the outage still waits: votes do not cover removals.

[D39](bug-d39-power-on-in-outage.md), [D51](bug-d51-open-waits-for-orders.md) and [F21](bug-f21-restart-fails-waiting-open.md) stay open, and their cases still fail. Each needs a boot to outlast an outage without a majority, and a lease
that long would make every command wait as long for a host that is off.

## A named version in an outage

A publish cannot change a named version, but an assignment can, and a host cannot tell an outage with an order from one without ([D51](bug-d51-open-waits-for-orders.md)).
Every libvirt domain can get an assignment, so waiting for any possible one would let no libvirt guest boot.

| A missed order would cause | Decision |
|---|---|
| The previous user's writes: a used desktop with a label, opened without libvirt | The open waits, as before |
| The loss of later writes: an unused desktop with a label, opened without libvirt | The open waits. At first it proceeded, and an [independent review by a model](review-0.5-features.md) lost flushed writes that way |
| The previously named version, on a clean disk | The boot proceeds after 2 s. It stores the serial of the orders that it knew, so the missed one applies to the next power-on |

The boot still starts the check, because that usually delivers such an order. It waits like any other if the agent knows an order to follow the current version, lacks the version, knows of
a restore, or finds its repository stale. A removal is safe for the same reason as with `desktop create`: an agent reads the removal's records before it answers for its desktops.

With real libvirt and a paused array, `virsh start` took 4.5 s instead of 0.6 s (`named_version_waits_for_array`, one run).
