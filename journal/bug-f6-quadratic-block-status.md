# F6: Block status was quadratic

**Found by** an independent review by a model, of the front ends.

**How it showed.** `qemu-img convert` of a 256 MiB desktop with 16,384 scattered trims had not finished after 60 s.

**Cause.** qemu-img asks for one extent at a time, and each query computed up to 4,096.

**Fix.** A query with `REQ_ONE` looks at 64 KiB, and at eight times as much only while one extent covers all of it. The copy took 5.6 s in one run
on a shared machine.

**Cost.** A long extent takes a few more queries of the device.

**Tests.** The case `block_status_quadratic`, and `CostOfOneExtentDependsOnlyOnItsLength`.
