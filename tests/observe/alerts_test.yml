# For `promtool test rules`: no alert fires while all is well, and each fires on its own cause.
rule_files: [../../packaging/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'gracetree_section_age_seconds{domain="d", processor="cpu7"}', values: "0.5x5 3x5"}
      - {series: 'gracetree_stalls_total{domain="d"}', values: "4x5 5x5"}
      - {series: 'gracetree_nesting_errors_total{domain="d"}', values: "0x5 1x5"}
      - {series: 'gracetree_retired_bytes{domain="d"}', values: "70x5 90x5"}
      - {series: 'gracetree_retired_limit_bytes{domain="d"}', values: "100x11"}
      - {series: 'gracetree_refused_retirements_total{domain="d"}', values: "0x5 9x5"}
      - {series: 'gracetree_housekeeping_processes{domain="d"}', values: "2x5 0x5"}
      - {series: gracetree_unreadable_targets, values: "0x5 1x5"}
      - {series: 'gracetree_cluster_silent_host{host="host3"}', values: "_x6 1x5"}
      - {series: 'gracetree_cluster_slow_host{host="host4"}', values: "_x6 1x5"}
      - {series: gracetree_cluster_has_root, values: "1x5 0x5"}
      - {series: 'gracetree_cluster_reports_total{kind="breach"}', values: "1x5 2x5"}
      - {series: 'gracetree_cluster_reports_total{kind="stall"}', values: "0x5 1x5"}
      - {series: gracetree_cluster_log_lost, values: "0x5 1x5"}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 5m, exp_samples: []}
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 8m
        exp_samples: [{labels: "{}", value: 13}]
    alert_rule_test:
      - alertname: GracetreeReaderStalled
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: critical, domain: d, processor: cpu7}
            exp_annotations: {summary: cpu7 holds up every free in d}
  # The log's count is held to the cluster's cap, and not to that of another domain on the machine.
  - interval: 1m
    input_series:
      - {series: 'gracetree_retired_bytes{domain="other"}', values: "0x11"}
      - {series: 'gracetree_retired_limit_bytes{domain="other"}', values: "10x11"}
      - {series: gracetree_cluster_retired_bytes, values: "70x5 90x5"}
      - {series: gracetree_cluster_retired_limit_bytes, values: "100x11"}
    alert_rule_test:
      - {alertname: GracetreeNearRetiredCap, eval_time: 5m, exp_alerts: []}
      - alertname: GracetreeNearRetiredCap
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: Retired bytes in the cluster are over 80% of the cap}
