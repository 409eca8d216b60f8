# I15: `trace import` reported success although its output was lost

**Found by.** An independent review by a model (publishing), as a lead that was reproduced later.

**Symptom.** `bootcache-bench trace import LOG >/dev/full` exited with code 0.

**Cause.** Buffered output was written only at the exit, which ignores errors.

**Fix.** Every command of `bootcache-bench` flushes its output, and fails if it cannot.

**Cost.** None.

**Tests.** `test_import_fails_if_its_output_cannot_be_written`.
