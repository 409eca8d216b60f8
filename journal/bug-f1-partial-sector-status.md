# F1: Block status reported part of a sector

**Found by** an independent review by a model, of the front ends.

**How it showed.** After a tool wrote 300 bytes into a zero block, `qemu-img convert` exited 0 with zeroes in their place.

**Cause.** The overlay's extents have byte granularity, and qemu-img rounds the zero extent before them up to a sector. An unaligned trim, and
a reply that ends inside a sector because it has too many extents, had the same effect.

**Fix.** The NBD server aligns every reply in one place, `query_block_status`: a sector whose state is mixed or partly unknown is data.

**Cost.** A copy reads up to two more sectors for each unaligned extent.

**Tests.** The case `block_status_partial_sector`, `SectorWithAnyDataIsData` and `PartlyDescribedSectorIsData`.
