# D19: A domain's second desktop lacked the first one's checks

**Found by.** An independent review by a model (lifecycle).

**Symptom.** Memory resumed on a changed second desktop, its snapshot layer reached the next user, and a clone took it over.

**Cause.** The label and the attachment check covered one desktop, whereas the right to take a desktop over covered all.

**Fix.** The label has each desktop's run, backing stores are checked, and `desktop config` reassigns only the desktop that it
names. An unlabelled resume also needs the desktop's owner to be that domain.

**Cost and limits.** A second disk that `blockcopy --pivot` has replaced by a file is no longer a desktop, and is not checked.

**Tests.** `memory_resumes_on_newer_second_desktop`, `second_desktop_snapshot_reaches_next_user`, `clone_takes_second_desktop`.
