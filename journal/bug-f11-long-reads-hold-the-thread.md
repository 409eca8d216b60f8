# F11: One guest's long reads delayed other desktops

**Found by** an independent review by a model, of the front ends.

**How it showed.** Beside 128 vhost-user reads of 2 GiB each, another desktop's cache hits took 35 ms.

**Cause.** Each request yielded between its 2 MiB slices, but all 128 then copied a slice in the same iteration of the loop.

**Fix.** The long reads of a device take turns, one slice for each iteration. They also end at a disconnection. The median hit took 0.13 ms in
one run of the case.

**Rejected.** Announcing `size_max`, which a hostile driver can ignore.

**Cost.** None for reads of one slice.

**Tests.** The case `large_reads_slow_other_desktop`.
