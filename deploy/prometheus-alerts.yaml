# Alert rules for one cluster, whose servers Prometheus scrapes as the job "wayline".
groups:
  - name: wayline
    rules:
      - alert: WaylineRollback
        expr: max(wayline_rollback_alarms_total) > 0
        labels: {severity: critical}
        annotations:
          summary: The bucket is out of service. Stop the workers, and run `wayline recover`.
      - alert: WaylineNoReadyServer
        expr: absent(wayline_ready == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No server is ready. Run `wayline doctor` on a server's host.
      - alert: WaylineCorruptedObject
        expr: wayline_corrupted_objects_total > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has read a damaged object, which its log names."
      - alert: WaylineCallsFailing
        expr: |
          sum(rate(wayline_calls_total{outcome=~"unavailable|overloaded|outcome_unknown"}[5m]))
            > 0.05 * sum(rate(wayline_calls_total[5m]))
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Over 5% of calls must be retried.
      - alert: WaylineServerNotReady
        expr: up{job="wayline"} == 0 or wayline_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down or not ready."
      - alert: WaylineStoreFailing
        expr: |
          sum(rate(wayline_store_failures_total[5m]))
            > 0.05 * sum(rate(wayline_store_successes_total[5m]))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The store throttles or fails.
      - alert: WaylineWriteConflicts
        expr: |
          sum(rate(wayline_cas_conflicts_total[5m]))
            > 1 + 0.2 * sum(rate(wayline_commits_total[5m]))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Servers write the same objects. Check that they can reach each other.
      - alert: WaylineDeadLetters
        expr: sum by (queue) (wayline_queue_messages{state="dead"}) > 0
        labels: {severity: warning}
        annotations:
          summary: "Queue {{ $labels.queue }} has {{ $value }} dead letters."
      - alert: WaylineBacklogOld
        expr: max by (queue) (wayline_queue_oldest_age_seconds) > 3600
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A message has waited in queue {{ $labels.queue }} for over an hour."
      - alert: WaylineRunOld
        expr: max by (group) (wayline_group_age_seconds) > 6 * 3600
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Group {{ $labels.group }} has not ended after 6 hours. Run `wayline group describe`."
      - alert: WaylineTaskFailing
        expr: max by (queue) (wayline_queue_failed_attempts) >= 5
        labels: {severity: warning}
        annotations:
          summary: "A message in queue {{ $labels.queue }} has failed {{ $value }} times, and is still retried."
      - alert: WaylineQueuePaused
        expr: max by (queue) (wayline_queue_paused) == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Queue {{ $labels.queue }} has messages, and is paused. `wayline queue get` shows why."
