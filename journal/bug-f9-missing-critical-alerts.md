# F9: No critical alert fired for refused power-ons, a stopped agent or a truncated image

**Found by** an independent review by a model (installation, upgrade and access), with a real Prometheus and the packaged rules.

| How it showed | Cause | Fix |
|---|---|---|
| Five power-ons failed in the hook | Only a refused open of the disk was counted, and QEMU never got that far | The agent also counts a refused call of the hook |
| A guest waited for a cleanly stopped agent | A scrape during the final flush saw 0 connected desktops, and the rule uses the last sample | The gauge keeps its value while the agent stops |
| A data file was truncated | A short read counted only as an error of the array's path | It counts as a fingerprint mismatch too |

The review also saw no alert for an agent that hung during its start, because that agent answers scrapes. Daemons now export
`bootcache_daemon_started`, and both rules for a daemon that is down treat 0 like a failed scrape.

No alert fired for a hook that failed before it reached the agent, or for one hung `--no-copy` source, either. The hook script now appends a byte to
`/run/libvirt/bootcache-hook-failures`, which needs neither the program nor its configuration, and the agent exports the size. A gauge counts the files with
a stalled read. The fault cases are `failing_hook_raises_no_alert` and `hung_source_raises_no_alert`.

**Cost.** Three more metrics.

**Tests.** The fault cases `refused_power_on_raises_no_alert`, `agent_outage_raises_no_critical_alert` and `truncated_image_raises_no_critical_alert`,
and `tests/integration/alerts_test.yml`.
