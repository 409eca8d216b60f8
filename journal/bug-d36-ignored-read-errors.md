# D36: desktop config kept rerror_policy='ignore'

**Found by.** An independent review by a model (clients and connectors).

**Symptom.** A failed read gave the guest stale bytes and a success status.

**Cause.** Only `error_policy='ignore'` was refused.

**Fix.** Both are refused.

**Cost and limits.** A domain that was configured earlier keeps the attribute until it is removed.

**Tests.** `config_keeps_ignored_read_errors`.
