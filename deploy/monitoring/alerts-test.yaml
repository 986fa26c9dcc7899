# For `promtool test rules`.
rule_files: [alerts.yaml]
tests:
  - interval: 1m
    input_series:
      - {series: 'holdfast_job_paused{instance="a",job_id="3",reason="only 2 machines are alive"}', values: 1x20}
      - {series: 'holdfast_job_paused{instance="b",job_id="3",reason="only 2 machines are alive"}', values: 1x20}
      - {series: 'holdfast_waiting_ratio{instance="a"}', values: 0.05x20}
      - {series: 'holdfast_waiting_ratio{instance="b"}', values: 0.6x20}
      - {series: 'holdfast_waiting_ratio{instance="c"}', values: 0.5x20}
      - {series: 'holdfast_log_bytes{instance="spare"}', values: 0x20}
      - {series: 'holdfast_log_budget_bytes{instance="spare"}', values: 0x20}
    alert_rule_test:
      - {eval_time: 1m, alertname: HoldfastJobPaused, exp_alerts: []}
      - {eval_time: 15m, alertname: HoldfastLogsNearBudget, exp_alerts: []}
      - eval_time: 3m
        alertname: HoldfastJobPaused
        exp_alerts:
          - exp_labels: {severity: critical, job_id: "3"}
            exp_annotations: {summary: "Job 3 makes no progress: only 2 machines are alive"}
      - eval_time: 15m
        alertname: HoldfastStraggler
        exp_alerts:
          - exp_labels: {severity: info, instance: a}
            exp_annotations: {summary: a holds its job back; holdfast drain moves its ranks away.}
