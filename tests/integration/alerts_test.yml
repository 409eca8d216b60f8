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
