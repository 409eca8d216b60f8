# D59: A reset of the image keeps a former host's label

Release 0.5.0 replaced the mechanisms below with [domain settings](domain-settings.md), and every case named here now passes.

**Found by.** An independent review by a model (guests and hosts). In release 0.3.0, a label never followed a domain to a host that had its desktop.

**Symptom.** A domain got a new label on another host and moved back. After `desktop reset ID --image` before its first power-on there, it kept the old label, and missed its lab's orders.

**Cause.** The image and the label share one change time. The reset renews it, so the XML's label looks older than the desktop's.

**Fix.** If the desktop's own domain is defined with a later change time and another label, the reset also applies that label.

**Cost.** The command sends one request for each distinct label.

**Open in 0.4.0.** The label stays outdated if the domain is defined only after the reset, or if the command cannot read libvirt's files, about which it warns. Two histories then leave the same
record and XML: the desktop's label was chosen before the XML's, or after it, and the reset follows both. A second time needs a new format for the record, whose largest form fills its
sector. Keeping the old time instead would let the XML undo the reset wherever the catalog lacks its assignment, as with a read-only repository.

**Tests.** `image_reset_keeps_outdated_label`. `image_reset_before_move_keeps_outdated_label` was expected to fail.
