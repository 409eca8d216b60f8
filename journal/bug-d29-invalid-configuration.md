# D29: A misspelled configuration key made the hook drop a save

**Found by.** An independent review by a model (the operator's tools).

**Symptom.** After the key was corrected, a power-on discarded the saved guest's writes.

**Cause.** The hook exits before it reports anything if the configuration is invalid.

**Fix.** The rules for [unreported saves](bug-d5-unreported-save.md) protect the disk. The hook script also lets `restore` pass if
the program cannot run, so that `prepare` fails instead and libvirt 11.3 keeps the managed save image.

**Cost and limits.** None. libvirt 11.3 was not run.

**Tests.** `invalid_config_loses_saved_guest`.
