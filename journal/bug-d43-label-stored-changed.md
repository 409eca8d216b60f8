# D43: A label that was not UTF-8 was stored changed

**Found by.** An independent review by a model (upgrade), as a lead that was reproduced later.

**Symptom.** `desktop create` accepted a Latin-1 label, but `desktop reset --all-hosts` with the same bytes found no desktop.

**Cause.** The JSON encoder replaces invalid bytes with U+FFFD.

**Fix.** `desktop create` and `desktop reset` refuse a label that JSON would change. They also refuse U+FFFE and U+FFFF, which XML
cannot contain.

**Cost.** None. Stored labels are read as before.

**Tests.** `test_label_text.py`.
