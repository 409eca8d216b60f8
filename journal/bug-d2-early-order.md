# D2: An order discarded writes before the next power-on

**Found by.** An independent review by a model (libvirt).

**Symptom.** After an order for a running guest and its power-off, an agent restart or a tool's read discarded the writes.

**Cause.** Any pending order applied to any desktop in the state `off`.

**Fix.** The record stores the serial up to which orders wait for a power-on. It advances when the agent sees an order while a
guest has the disk, and at the guest's stop.

**Follow-up.** A model that tested the fix found two more bugs.

- The upgrade from 0.3.0 applied a deferred order, because record format 4 lacks that serial. The first load of an older record now
  defers every earlier order, if a guest has used the desktop. The file's modification time was rejected as the bound, because a
  QEMU without libvirt exits without a record update. So an order that is given while the agent is down for the upgrade waits too.
- A clock that was ahead at a power-off deferred later orders, because the stored serial includes the wall time. A serial in the
  future is now limited by the time of the last deferral or agent start, which the monotonic clock measures.

**Cost and limits.** One record update per running desktop and order. An order whose command's clock lags the agent's can wait for
a power-on although the guest had just stopped. An order that is given while the agent is down, before a host crash, counts as
given after the crash.

**Tests.** `order_discards_writes_before_power_on`, `desktop_evidence_test.cc`, `upgrade_applies_deferred_order`,
`clock_error_defers_order`.
