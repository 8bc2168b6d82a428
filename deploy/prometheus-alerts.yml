# Alert rules for the scrape jobs in docs/operating/metrics.md.
groups:
  - name: foldlake
    rules:
      - alert: FoldlakeCritical
        expr: max by (code) (foldlake_problems{severity="critical"}) > 0
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.code }}; run 'foldlake cluster status'"
      - alert: FoldlakeWarning
        expr: max by (code) (foldlake_problems{severity="warning"}) > 0
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.code }}; run 'foldlake cluster status'"
      - alert: FoldlakeUnreachable
        expr: absent(foldlake_problems)
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: No gateway answers /metrics/cluster
      - alert: FoldlakeSlowCommits
        expr: histogram_quantile(0.99, sum by (le) (rate(foldlake_commit_duration_seconds_bucket[5m]))) > 2
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: The p99 of commits is {{ $value | humanizeDuration }}
      - alert: FoldlakeSlowDelivery
        expr: histogram_quantile(0.99, sum by (le) (rate(foldlake_delivery_duration_seconds_bucket[5m]))) > 2
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: The p99 of deliveries is {{ $value | humanizeDuration }}
