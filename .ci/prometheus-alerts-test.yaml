# Run by `promtool test rules`. The cluster is healthy for 20 minutes, and then has every fault.
rule_files: [../deploy/prometheus-alerts.yaml]
tests:
  - interval: 1m
    input_series:
      - {series: wayline_rollback_alarms_total, values: 0+0x20 1+0x20}
      - {series: wayline_ready, values: 1+0x20 0+0x20}
      - {series: wayline_corrupted_objects_total, values: 0+0x20 1+0x20}
      - {series: 'wayline_calls_total{outcome="lease_held"}', values: 0+1000x41}
      - {series: 'wayline_calls_total{outcome="outcome_unknown"}', values: 0+10x20 400+200x20}
      - {series: wayline_store_successes_total, values: 0+1000x41}
      - {series: wayline_store_failures_total, values: 0+10x20 400+200x20}
      - {series: wayline_commits_total, values: 0+1000x41}
      - {series: wayline_cas_conflicts_total, values: 0+10x20 1200+1000x20}
      - {series: 'wayline_queue_messages{queue="q", state="ready"}', values: 9+0x41}
      - {series: 'wayline_queue_messages{queue="q", state="dead", instance="a"}', values: 0+0x20 1+0x20}
      - {series: 'wayline_queue_messages{queue="q", state="dead", instance="b"}', values: 0+0x20 2+0x20}
      - {series: 'wayline_queue_oldest_age_seconds{queue="q"}', values: 2400+60x41}
      - {series: 'wayline_group_age_seconds{group="night"}', values: 20400+60x41}
      - {series: 'wayline_queue_failed_attempts{queue="q"}', values: 4+0x20 7+0x20}
      - {series: 'wayline_queue_paused{queue="q"}', values: 0+0x20 1+0x20}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 40m
        exp_samples: [{labels: "{}", value: 12}]
    alert_rule_test:
      - alertname: WaylineDeadLetters
        eval_time: 22m
        exp_alerts:
          - exp_labels: {queue: q, severity: warning}
            exp_annotations: {summary: Queue q has 3 dead letters.}
      - alertname: WaylineTaskFailing
        eval_time: 22m
        exp_alerts:
          - exp_labels: {queue: q, severity: warning}
            exp_annotations: {summary: "A message in queue q has failed 7 times, and is still retried."}
