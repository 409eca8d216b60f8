# Whose image and label a desktop has

## Problem

Hosts can have unrelated desktops with one ID, and a domain leaves its desktop behind when it moves. Release 0.4.0 stored an image and a label for the *desktop*, and
guessed at each power-on whom they were meant for. It used two "unused choice" bits, three kinds of derived creation IDs, a list of defined owners in each request, and an
extra reset for each outdated label. Five fault cases still failed ([D32](bug-d32-equal-desktop-ids.md), [D45](bug-d45-leftover-desktop-image.md), [D59](bug-d59-image-reset-keeps-old-label.md)). The arguments
that they could not be fixed assumed that `desktop create` and `desktop config` store nothing about the domain, or that a choice must reach a domain that arrives later.

## Options

| Option | Result |
|---|---|
| Only the catalog has the settings | Not built. A host with a read-only repository may change its desktops, and `desktop create` needs no write access, so the record and the XML stay anyway. A label needs a new record type, after which commands of 0.4.0 refuse to write |
| Only the XML has them | Not built. Commands would need libvirt, and a desktop without a domain needs the record |
| The settings belong to the domain, and the record names the domain whose copy it holds | Chosen. All five cases pass unchanged |

## Rules

- A power-on, `desktop config`, and a command that finds a defined domain all do the same first: they switch the record to that domain. Another domain's settings are dropped, never merged.
- A choice is for the record's domain, so an order can name a UUID before the domain is defined, or if libvirt's files are unreadable.
- Two copies of one domain's settings can differ, because an XML is a snapshot. The image and the label each have a time, and the later choice counts.
- XML with the record's creation ID counts as the same domain, because a transient domain's UUID can change.

The record had no free byte. Binary UUIDs and 48-bit image sizes made room for the domain and the second time.

## What failed

`moved_domains_keep_settings` compares every power-on with a model, in a random sequence of moves and commands. It found two faults of the first build, with seeds 3, 5 and 7.

| Fault | Fix |
|---|---|
| A new label right after a move lost the former label's order, which an idle record would have applied | The XML's copy gets its label's order before any merge |
| A repeated assignment was not recorded, although the XML had superseded the first one | The command also compares with the XML |

A new creation ID only for XML that switches the record failed `test_libvirt_migration.py`: a reset had already switched it to a copy of the XML, so two domains shared one ID. The owner now counts too.

## Costs and limits

- `desktop config` now writes the record, and waits while a boot of that desktop waits for the catalog.
- A choice on a leftover desktop no longer reaches a domain that arrives later with its own XML. It is ordered for the domain that left, as before.
- A new label still follows a domain only through `desktop config`.
- The upgrade drops the two bits of format 5, so a choice on a leftover that no order records must be repeated.

## Why copies remain

The settings have one owner, the domain, and `domain_settings.cc` alone decides between their copies. Each of the three stores is the only one that some documented use of 0.4.0 has:

| Store | The use that has no other |
|---|---|
| The desktop's record | QEMU without libvirt has no XML, and a host with a read-only repository cannot write the catalog |
| The domain's XML | A power-on creates the desktop on a host that the domain has moved to, also if no host could write the catalog |
| The catalog's orders | `desktop reset --all-hosts` reaches a host that is off |

A single store would have to be the catalog, and `desktop create` would then need write access to the repository on every host.

Each copy was disabled in turn, with the 17 tests of `test_labs.py` and `test_libvirt_migration.py` that move a domain or change its image:

| The build ignores | Failing tests | For example |
|---|--:|---|
| The XML's copy, at a power-on | 9 | `test_returning_domain_keeps_its_image_after_its_desktop_served_another` |
| The record's copy, for a domain with its own | 1 | `test_domains_from_one_xml_keep_the_image_of_a_local_reset` |
| The catalog's assignments | 11 | `test_host_that_was_off_gets_an_assignment_that_a_plain_reset_followed` |

That shows that no copy is redundant today. A design with only the catalog was not built, because `test_local_reset_succeeds_with_a_read_only_repository` contradicts it.
