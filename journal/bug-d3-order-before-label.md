# D3: An order reset a desktop that was created or labelled after it

**Found by.** An independent review by a model (repository and upgrade).

**Symptom.** Flushed writes vanished after labelling a desktop during an array hang, after a second restore, or after an upgrade
from 0.2.

**Cause.** The desktop got the serial of a cached or restored catalog, and records of 0.2 got serial 0.

**Fix.** Labelling reads the catalog first, and uses the clock if that takes over 2 s. The serial includes a restore's floor. For
an old record, the file's birth and modification times stand in for the serials. Using the modification time alone was rejected,
because each boot under 0.2 would cancel an assignment.

**Cost and limits.** One catalog read per `desktop create --label`, `reset --label` or `reset --image`. During an outage, an agent
whose clock is ahead ignores the orders of that interval for the desktop. A 0.2 desktop that may have been labelled after an order
gets it at its next power-on.

**Tests.** `order_resets_desktop_labelled_later`, `second_restore_repeats_order`,
`order_resets_desktop_created_later_on_previous_release`.
