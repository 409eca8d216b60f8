# Labs

## Problem

Moving a lab to another version took one `desktop reset` per host, failed for each running guest, and missed hosts that were off.
A domain that then started on another host booted the image in its XML, because the hook creates the desktop from that.

## Options

Nothing here is on the read path, so the options were compared by reasoning and not timed.

| Option | Result |
|---|---|
| A reset method on the agents' TCP port | Any holder of the cluster key could discard writes with one call, and someone must retry for hosts that are off. Rejected |
| Edit every domain's XML | Needs access to each libvirt, and does nothing without libvirt. Rejected |
| A separate file of orders in the repository | Needs its own freshness rule, peer relay and atomic update, and 0.2's `image remove` would ignore it. Rejected |
| Extra bytes on a record type that 0.2 knows | 0.2's commands could keep writing, but could remove an assigned version. Rejected |
| New catalog records | A boot already makes a fresh catalog read (P3), so it gets the order and the version from one state. 0.2's daemons skip them, and its commands refuse to write. Chosen |

The catalog is checksummed, not signed. No method lets a key holder give an order, but a daemon that relays the catalog is trusted
with orders as it is with publishes.

## Decisions

- **Serials, not sequence numbers.** A restore from backup reuses sequence numbers, so desktops would ignore new orders. A serial is at
  least the order's Unix time.
- **Two serials per desktop.** With one, a plain reset of the lab hid an earlier assignment by ID. The record already filled its
  sector, so format 4 halves the two epochs.
- **The latest command wins.** A standing rule per label would override an explicit `desktop create --image`. The domain's XML has the
  serial of its settings, so a desktop that the hook creates gets exactly the later orders.
- **Unused desktops are reset at once.** Otherwise they would block `image remove` until their next boot, and their hosts would not preload
  the assigned version.
- **An order is stricter than a local reset,** because no operator is watching. It waits in the guest state `unknown`, which may be
  a save, and for a client in another PID namespace that was connected before a restart.
- **A failed power-on restores the previous boot,** which may be of another image than the settings now name. A flag keeps that version
  counted as used.
- **An assignment by ID names the owning domain,** because 0.2 allows unrelated desktops with one ID on different hosts. It does not
  count as a use of the version: the desktop's own record does, and deleting the desktop must release it.
- **New metric names.** Adding labels to the existing boot metrics would remove their series until the first boot.
