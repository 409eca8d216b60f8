# D59: A reset of the image keeps a former host's label

**Found by.** An independent review by a model (guests and hosts). In release 0.3.0, a label never followed a domain to a host that had its desktop.

**Symptom.** A domain got a new label on another host and moved back. After `desktop reset ID --image` before its first power-on there, it kept the old label, and missed its lab's orders.

**Cause.** The image and the label share one change time. The reset renews it, so the XML's label looks older than the desktop's.

**Open.** No fix was built. A second time needs a new format for the record, whose largest form fills its sector, and for the XML. Keeping the old time instead would let the XML undo
the reset wherever the catalog lacks its assignment, as with a read-only repository.

**Test.** `image_reset_keeps_outdated_label` is expected to fail.
