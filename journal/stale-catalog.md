# Stale catalogs

## Problem

Release 0.2.0 read the catalog through a host's own mount and one peer, and skipped a source whose last read had taken
1 s. Trials booted the old version after a publish in two ways: a stale mount answered first after the array had
stalled for 1.5 s, and two hosts with one stale copy confirmed each other (9 of 20 boots). A restart also forgot every
record that the mount lacked. Each boot opened a TLS connection for its peer read.

## Options

Only the last was built. The others were rejected by calculation or by reasoning.

| Option | Why not |
|---|---|
| Ask every node | 25 boots/s on 150 hosts would make 3,750 catalog reads/s, a quarter of the array's rating |
| A sequence number in heartbeats and block replies | A prepared host sends no request before a boot, and right after a publish no daemon knows the number. It also needs a second stored state, which a restore must reset |
| The publisher sends its record to every agent | A publish into a test copy of the repository would fork the production cluster's catalog |
| Ask several random hosts | No two boots share a peer's read, and each daemon connects to every other |
| Every daemon asks the same eight hosts, and waits for six | Chosen |

The log is its own memory of the newest sequence number: a daemon starts from its local copy, and a mount or peer with
a shorter log fails. A peer whose mount has failed is asked for the records that it remembers. Six successes mean that
any six stale hosts are detected whatever the timing, and that two slow ones delay nobody.

A review found two more cases. With the eight hosts down, a stale mount supplied the version although a ninth host was
up, so a read without a quorum now asks all 32 candidates if a host was unreachable. That delayed a cut-off host by 1.5 s, so
250 ms without any reply also starts those calls. A copy that was known to be stale
counted as current again once other records gave it the known length, so it is now compared in full until it matches.

A second review, on real processes, found that the quorum discarded a current peer that was barely slower than six stale ones:
with 9 of 10 hosts stale, 4 of 10 boots got the old version. A read now waits after the quorum for as long again, from 5 to 250 ms.
That narrows the case without closing it; waiting for all eight would let one slow host delay every boot.

## Cost

With fewer than six successful peers, a boot waits for a mount until it has hung for 5 s, where 0.2.0 waited 1 s. Only
boots in those first 5 s pay. A shorter wait cannot tell a hung mount from the only current one on a slow array.

Since [release 0.5.0](power-on.md), each daemon asks eight of the same sixteen hosts.
The asked hosts share their reads among all callers, and start one per 50 µs × daemon count. In simulated time, 2,000
refreshes within 200 ms on 150 hosts make fewer than 2,400 catalog reads and open no connection
(`BurstOfBootsCostsAboutOneCatalogReadPerBootAndNoConnection`). By calculation, 0.2.0 made up to 4,000 reads and 2,000 handshakes.

## Restoring a backup

A restored repository looks exactly like a stale mount, so `cluster restore` appends a record with the time. A counter
would not do: restoring the same backup twice would produce the same value.

At first only a daemon's own mount could reveal a restore. A host that still mounted the previous repository took every peer's
refusal for a failure, booted the old version and reported itself ready. Peers now send it the restored log. It saves that log as
its local copy, which also lets a restart succeed on an array that takes over 1 s.
