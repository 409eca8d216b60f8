# Catalog

## Problem

A boot must see every acknowledged publish, on up to 1,000 hosts, with the array as the only shared component. The
array may be NFS, which caches names and can revoke a paused process's lock, or read-only NBD. Writers are short
commands that can be killed or paused at any instruction.

## Options

Only the last was built. The others were rejected by analysis.

| Option | Why not |
|---|---|
| One file, replaced by `rename()` | Two writers lose an update, and an NFS client can resolve the name to the old file for up to a minute. |
| Append under `flock` | A paused writer can lose its lock, resume, and overwrite an acknowledged record. |
| One file per record, no log | Readers poll a name that does not exist yet, which NFS caches. A start costs one read per record: 45,000 for 150 hosts. |
| Log with fixed 4 KiB records | A start of 150 hosts reads 10 blocks per daemon, 3,000 in all. |
| Log with variable records, claimed by `link()` | Chosen. 150 hosts and two versions measured 10,706 bytes, so a start is one array read per daemon. |

150 sequential `host add` commands took 5.3 s on a heavily loaded machine (one run), process starts included.

## Decisions

**A crash between claim and copy.** The record is decided but invisible. That is harmless only if nobody acts on it, so
a writer copies and syncs every claimed record before it validates its own, even when its own change turns out to be a
no-op. Otherwise a repeated `host add` would acknowledge a host that no daemon sees.

**Claim files are never deleted.** A paused writer could claim a deleted number again. Keeping them also solves another
problem: a reader cannot tell a torn last record from a damaged, acknowledged one, and stopping there would silently
boot an old version. It reads the claim file instead. A test damages each byte of a catalog in turn.

**Deleting files needs fencing too.** With files named by digest, a remover that pauses before `unlink()` can delete the
data of a later publish of the same bytes, and no check before the `unlink()` closes that window. A record therefore
retires the *name* for good first, and a publisher that sees it links its files under the next name. The same record
makes it safe to collect the files of a publisher that died before its commit.

**One digest, several locations.** Nodes know only the digest. Choosing a location per version would let the removal of
a copied version move running desktops to a `--no-copy` source that may be gone. A repository copy therefore serves all
versions of its digest until the last is removed.

**Removal asks twice.** Retiring first would fail new boots of a version for the 5 s that a paused agent takes to time
out. A first query catches almost every refusal without writing; only the second, after the retirement, is a proof.

**`host remove` does not need the agent.** Refusing would keep a dead node in the ownership table; forgetting the host
would let `image remove` delete a version under its desktops. The host leaves the table at once, and stays on the list
of agents that must confirm.

## Tests

`tests/unit/repository/writer_fault_test.cc` crashes, cuts power to, or pauses a writer before each of its file system
operations. Nothing was run on a real NFS server; a retransmitted `LINK` is simulated.
