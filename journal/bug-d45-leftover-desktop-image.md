# D45: A leftover desktop overrides a moved domain's image (open)

**Found by.** An independent review by a model (desktops), as a lead that was reproduced later.

**Symptom.** A domain moved to a host where a deleted domain had left a newer desktop with the same ID. It booted that desktop's image.

**Cause.** A power-on takes the image from the XML only if the XML's `change-time` is later than the desktop's. Nothing shows that the
XML describes another desktop.

**Why it is open.** No fix was built. Taking the XML's image at each change of owner would undo `desktop reset --image` for transient
domains that take turns on one desktop. A fix needs a random ID from the desktop's creation, in both its record and the XML.

**Workaround.** Keep desktop IDs unique in the cluster, and delete leftover desktops.

**Tests.** `leftover_desktop_overrides_image` is expected to fail.
