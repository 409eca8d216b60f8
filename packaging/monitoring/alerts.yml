# Prometheus alerting rules. They assume that the scrape job is named "bootcache".
groups:
  - name: bootcache
    rules:
      - alert: BootcacheDaemonDown
        expr: up{job="bootcache"} == 0 or bootcache_daemon_started == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A daemon does not answer, or does not finish starting.
          description: Other nodes replace a node. Run 'bootcache status'.

      # A starting agent reports no desktops, so the second case uses the count before that start.
      - alert: BootcacheAgentDownWithDesktops
        expr: >-
          up{job="bootcache"} == 0
          and on (job, instance) last_over_time(bootcache_agent_connected_desktops[1d]) > 0
          or up{job="bootcache"}
          and on (job, instance) last_over_time(bootcache_daemon_started[1d]) == 0
          and on (job, instance) last_over_time((bootcache_agent_connected_desktops
          unless on (job, instance) bootcache_daemon_started == 0)[1d:1m]) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Running desktops are waiting for their agent.
          description: Run 'systemctl status bootcache-agent' on the host.

      - alert: BootcacheGuestIoErrors
        expr: increase(bootcache_agent_io_errors_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: Guest requests failed.
          description: Check the free space, --overlay-limit and the agent's log.

      - alert: BootcacheBootsRefused
        expr: increase(bootcache_agent_refused_opens_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: The agent refused to start or open a desktop.
          description: Run 'bootcache diagnose' on the host.

      - alert: BootcacheHookFailed
        expr: increase(bootcache_agent_hook_failures_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: The libvirt hook failed or refused a guest's start.
          description: Run 'bootcache diagnose' on the host. libvirt's log has the hook's message.

      - alert: BootcacheImageDamaged
        expr: increase(bootcache_array_fingerprint_mismatches_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: An image's file is missing or truncated, or does not match its fingerprints.
          description: Run 'bootcache image verify'.

      - alert: BootcacheCorruptPeerBlocks
        expr: increase(bootcache_peer_corrupt_blocks_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: A node sent a corrupt block, which was not served.
          description: The log names the node. Test its memory.

      - alert: BootcacheRepositoryUnreachable
        expr: rate(bootcache_catalog_refresh_failures_total[5m]) > 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: The host cannot read the catalog. New boots wait unless another host can.
          description: Check the array and its mount on the host.

      - alert: BootcacheBootsInOutage
        expr: increase(bootcache_agent_outage_boots_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: Desktops have booted while no host could read the catalog. Uncached blocks wait.
          description: Check the array. `bootcache boot list` marks those boots with "outage".

      - alert: BootcacheArrayReadErrors
        expr: rate(bootcache_array_read_errors_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Array reads keep failing.
          description: Check the array and the host's path to it.

      - alert: BootcacheArrayStalled
        expr: >-
          bootcache_array_outstanding_reads > 0 and rate(bootcache_array_reads_total[2m]) == 0
          or bootcache_array_stalled_files > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Array reads do not complete.
          description: Check the array, the --no-copy sources and the host's path to them.

      - alert: BootcacheArrayFallback
        expr: rate(bootcache_cluster_fallback_reads_total[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: An agent reads the array itself, because no node delivers.
          description: Run 'bootcache diagnose' on the host.

      - alert: BootcacheSlowGuestReads
        expr: >-
          sum without (source) (rate(bootcache_agent_read_wait_seconds_total[5m]))
          / (rate(bootcache_agent_reads_total[5m]) > 100) > 0.002
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The mean guest read waits more than 2 ms.
          description: "'bootcache boot list' shows the wait for each source."

      - alert: BootcacheCacheTooSmall
        expr: increase(bootcache_array_rereads_total[1h]) > 10000
        labels: {severity: warning}
        annotations:
          summary: A node reads evicted blocks from the array again.
          description: Raise the node's --disk.

      - alert: BootcachePreloadIncomplete
        expr: bootcache_preload_incomplete_versions > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: A daemon cannot preload a version, so its next boots will be slower.
          description: Run 'bootcache diagnose --all-hosts'. The daemon's log has the cause.

      - alert: BootcachePreloadStalled
        expr: bootcache_preload_pending_versions > 0
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: Preloading does not finish, because the array or the host is never idle.
          description: Run 'bootcache image warm' before the next boot storm.

      - alert: BootcacheDiskTierDegraded
        expr: bootcache_disk_degraded > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A daemon's disk is slow, full or failing.
          description: Check the disk of the data directory.

      - alert: BootcacheLowDiskSpace
        expr: bootcache_data_directory_available_bytes < 0.1 * bootcache_data_directory_size_bytes
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The data directory's file system is more than 90% full.
          description: >-
            When it is full, QEMU can pause NBD guests, and vhost-user guests get I/O errors.
            Reset unused desktops, or add space.

      - alert: BootcacheMixedReleases
        expr: count(count by (version) (bootcache_build_info)) > 1
        for: 1d
        labels: {severity: info}
        annotations:
          summary: An upgrade is unfinished.
          description: "'bootcache status' shows each daemon's release."
