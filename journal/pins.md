# Pins

## Problem

A qcow2 overlay on a version's file belongs to QEMU and its manager. While its guest is off, no desktop and no open file shows that the version is needed, and
a prune would delete the overlay's base.

## Where a pin is stored

Daemons cannot write the repository, so the pins of an open and of `image clone` are files in the agent's data directory. They count as a use in the query that every removal
already makes, and so inherit its handling of hosts that are off, replaced or restored. Each pin is one file whose name says what it protects:
a single list would have to be rewritten for each of thousands of clones, and a damaged list would have to block every removal.

`image pin` must work without any daemon, so it writes the catalog.

| Encoding | Verdict |
|---|---|
| A trailing field of an existing record | Commands of 0.4.0 would ignore it, and prune the version unless an upgraded agent objected. |
| A new record type | Chosen. Those commands refuse to write from then on, which is safe, and happens only to a site that pins. Their daemons skip it. |

An agent lists its pins among its desktops when such a command asks, so it keeps those versions too.

## Releasing

| Option | Verdict |
|---|---|
| A catalog record that agents apply, also after having been off | An agent with an old catalog could pin after the record was written, and then apply it to the newer pin. |
| Release a clone's pin when its overlay is gone | Managers move overlays, and the agent's sandbox or a missing mount hides them. |
| `image unpin` calls each agent | Chosen. A host that is off keeps its pins, and the command names it. |

`cluster restore` adds the pins that only the daemons' catalogs have. That alone lost a pin if those daemons were off, so each later removal does it too, except
for pins that were released after the restore.
