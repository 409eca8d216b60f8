# R1: stale mounts gave a boot the old version

**Found by** an independent review by a model, of the read path.

**Symptom.** With nine of ten hosts on a replica whose replication had stopped, a boot after a publish got the old version. One stale
mount and paused peers did the same.

**Cause.** Only mounts announced a publish, so the eight hosts that a boot asks did not have to include one that knew it.

**Fix.** A publish, promotion, rollback or order asks every daemon to read its mount. Once one has the record, the others fetch it from
that daemon and save it. A starting agent also asks all 32 candidates once. The version commands name each agent that did not confirm.

**Rejected.** Sending the record from the command, or letting the command name any source: a publish into a copy of the repository
would then fork the cluster. A daemon accepts only a source that its own catalog registers.

**What remains.** A host with a stale mount that missed the announcement, and reaches no host that has the record, observes exactly
what it would without a publish. Only refusing every boot of an isolated host would close that. Likewise, daemons whose mounts are all
stale cannot tell the command's repository from a copy. In both cases the command warns, and `status` fails.

**Cost.** A silent host delays these commands by about 3 s, or by 6 s if no daemon confirms. A lagging replica makes its host degraded
sooner. An agent's first boot can wait until 2 s after its start.

**Tests.** The fault case `stale_replica_boots_old_version`, and `CatalogPeersTest.Announcement*` and
`StartingHostFindsAChangeThatItsFirstPeersHaveAlsoMissed`.

## Why an isolated stale host stays open

The expected failure is `isolated_stale_host_boots_old_version`. In run A, host H is off during a publish, and starts with a stale mount
and silent peers. In run B, nothing is published, and H is the first host to start after a power failure. Its disk, its mount's bytes, its
clock and its peers' silence are equal in both, so it acts alike. B must boot, so A boots the old version. A lease in the repository would
tell them apart only if something renewed it while all hosts are off, and otherwise the publish would have to wait for H.

**Attempt.** A build refused a boot unless another host had read the catalog. The expected failure passed, but a healthy host whose peers
were off booted nothing (`pending_version_boots_after_confirmation` timed out), so it was reverted.
