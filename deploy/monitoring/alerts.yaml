# Prometheus rules for one pool, whose agents are scraped as the job `holdfast`. docs/operating.md explains the metrics.
groups:
  - name: holdfast
    rules:
      - alert: HoldfastNoAgentAnswers
        expr: max(up{job="holdfast"}) == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: No agent of the pool answers.}
      - alert: HoldfastNoMajority
        expr: avg(holdfast_majority) < 0.5
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Most machines reach no majority of the coordinators. Bring some back, or use holdfast rebuild."}
      - alert: HoldfastJobPaused
        expr: max by (job_id) (holdfast_job_paused)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: >-
            Job {{ $labels.job_id }} makes no progress:
            {{ with printf "holdfast_job_paused{job_id='%s'}" $labels.job_id | query }}{{ . | first | label "reason" }}{{ end }}
      - alert: HoldfastRanksOnlyWait
        expr: min(holdfast_waiting_ratio) > 0.98 and max(holdfast_pool_jobs_paused) == 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "All ranks only wait: for the launcher's files, or in a deadlock of the program."}
      - alert: HoldfastShortOfCopies
        expr: count by (job_id) (holdfast_rank_short_of_copies)
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Job {{ $labels.job_id }} has ranks with fewer than two copies; holdfast status names them."}
      - alert: HoldfastCheckpointOld
        expr: max(holdfast_checkpoint_age_seconds) > 3600
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A loss now would replay {{ $value | humanizeDuration }} of work."}
      - alert: HoldfastStraggler
        expr: holdfast_waiting_ratio < scalar(quantile(0.5, holdfast_waiting_ratio)) - 0.3
        for: 10m
        labels: {severity: info}
        annotations: {summary: "{{ $labels.instance }} holds its job back; holdfast drain moves its ranks away."}
      - alert: HoldfastLogsNearBudget
        expr: holdfast_log_bytes > 0.9 * holdfast_log_budget_bytes
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Logs on {{ $labels.instance }} force early checkpoints; free some disk or raise --log-disk."}
      - alert: HoldfastDiskNearlyFull
        expr: holdfast_disk_free_bytes < 0.1 * holdfast_disk_size_bytes
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} will soon stop holding copies."}
