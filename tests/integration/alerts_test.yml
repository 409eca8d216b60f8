rule_files: [../../packaging/monitoring/alerts.yml]
tests:
  - name: only a dead agent that had running desktops is critical
    input_series:
      - {series: 'up{job="bootcache",instance="node"}', values: 1 1 0x30}
      - {series: 'up{job="bootcache",instance="idle"}', values: 1 1 0x30}
      - {series: 'up{job="bootcache",instance="busy"}', values: 1 1 0x30}
      - series: bootcache_agent_connected_desktops{job="bootcache",instance="idle"}
        values: 40 0 stale
      - series: bootcache_agent_connected_desktops{job="bootcache",instance="busy"}
        values: 40 40 stale
    interval: 1m
    promql_expr_test:
      - expr: count by (instance) (ALERTS{severity="critical",alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{instance="busy"}', value: 1}]

  - name: an agent that does not finish starting is down
    input_series:
      - {series: 'up{job="bootcache",instance="idle"}', values: 1x30}
      - {series: 'bootcache_daemon_started{job="bootcache",instance="idle"}', values: 1 1 0x30}
      - series: bootcache_agent_connected_desktops{job="bootcache",instance="idle"}
        values: 40 0x30
      - {series: 'up{job="bootcache",instance="hung"}', values: 1x30}
      - {series: 'bootcache_daemon_started{job="bootcache",instance="hung"}', values: 1 1 0x30}
      - series: bootcache_agent_connected_desktops{job="bootcache",instance="hung"}
        values: 40 40 0x30
      - {series: 'up{job="bootcache",instance="exited"}', values: 1 1 1 0x30}
      - {series: 'bootcache_daemon_started{job="bootcache",instance="exited"}', values: 1 1 0 stale}
      - series: bootcache_agent_connected_desktops{job="bootcache",instance="exited"}
        values: 40 40 0 stale
      - {series: 'up{job="bootcache",instance="started"}', values: 1x30}
      - {series: 'bootcache_daemon_started{job="bootcache",instance="started"}', values: 1 1 0 1x30}
      - series: bootcache_agent_connected_desktops{job="bootcache",instance="started"}
        values: 40 40 0x30
    interval: 1m
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{instance="idle"}', value: 1}
          - {labels: '{instance="hung"}', value: 2}
          - {labels: '{instance="exited"}', value: 2}

  - name: slow reads alert only on a busy host
    input_series:
      - {series: 'bootcache_agent_reads_total{instance="fast"}', values: 0+60000x10}
      - {series: 'bootcache_agent_reads_total{instance="slow"}', values: 0+60000x10}
      - {series: 'bootcache_agent_reads_total{instance="idle"}', values: 0+60x10}
      - series: bootcache_agent_read_wait_seconds_total{instance="fast",source="array"}
        values: 0+6x10
      - series: bootcache_agent_read_wait_seconds_total{instance="slow",source="array"}
        values: 0+600x10
      - series: bootcache_agent_read_wait_seconds_total{instance="idle",source="array"}
        values: 0+6x10
    interval: 1m
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{instance="slow"}', value: 1}]

  - name: preloading alerts only if it stays incomplete or pending
    input_series:
      - {series: 'bootcache_preload_pending_versions{instance="loading"}', values: 1x30 0x150}
      - {series: 'bootcache_preload_pending_versions{instance="stalled"}', values: 1x180}
      - {series: 'bootcache_preload_incomplete_versions{instance="retried"}', values: 0x140 1x5 0x30}
      - {series: 'bootcache_preload_incomplete_versions{instance="full"}', values: 1x180}
    interval: 1m
    promql_expr_test:
      - expr: count by (instance) (max_over_time(ALERTS{alertstate="firing"}[3h]))
        eval_time: 170m
        exp_samples:
          - {labels: '{instance="stalled"}', value: 1}
          - {labels: '{instance="full"}', value: 1}

  - name: a boot in an outage alerts at once
    input_series:
      - {series: 'bootcache_agent_outage_boots_total{instance="outage"}', values: 0 0 1x30}
      - {series: 'bootcache_agent_outage_boots_total{instance="earlier"}', values: 3x30}
    interval: 1m
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{instance="outage"}', value: 1}]
