# C12: daemons refused a restore after a clock error

**Found by** an independent review by a model, of the repository's commands.

**Symptom.** After one restore with a clock that was an hour ahead, daemons took the next restore for a stale mount.

**Cause.** Only the command's clock ordered restores.

**Fix.** The restore time also exceeds that of every daemon that answers. If none ran, they report a stale repository and advise
`cluster restore`, which then succeeds.

**Cost.** A silent host delays `cluster restore` by 10 s.

**Tests.** The fault case `restore_refused_after_clock_error`.
