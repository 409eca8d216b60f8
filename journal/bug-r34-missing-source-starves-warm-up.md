# R34: desktops that waited for a missing `--no-copy` source stalled other images' warm-up

**Found by** an independent test by a model, of the read history.

**Symptom.** With 320 reads pending on a deleted source, `image warm` of another 16 MiB image did not finish in 60 s, instead of 1 s.

**Cause.** Agents repeat those reads without limit. Each attempt took a foreground permit, so the node never had idle array time.

**Fix.** Once a source is found unavailable, its attempts take no permit until one succeeds. For 250 ms after each failure, desktops' requests get
the error without an attempt.

**Failed attempt.** The 250 ms alone failed four of five runs.

**Cost.** The reads that start before a restored source's first reply are not paced.

**Test.** The fault case `missing_source_starves_other_images`.
