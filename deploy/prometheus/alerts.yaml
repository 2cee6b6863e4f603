# docs/monitoring.md says what to do about each alert. Name the scrape job "genlock".
groups:
  - name: genlock
    rules:
      - alert: GenlockNodeDown
        expr: up{job="genlock"} == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer scrapes"}
      - alert: GenlockNoRegistryLeader
        expr: max(genlock_registry_leading) == 0 or absent(genlock_registry_leading)
        for: 15s
        labels: {severity: critical}
        annotations: {summary: "The registry has no leader, so changes fail and no failed store node is replaced"}
      - alert: GenlockLeaseLost
        expr: genlock_store_lease_remaining_seconds == 0
        for: 30s
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has no lease and serves nothing"}
      - alert: GenlockShardsUnavailable
        expr: max(genlock_registry_shards_unavailable * genlock_registry_leading) > 0
        for: 15s
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} shards cannot be written"}
      - alert: GenlockShardsUnderReplicated
        expr: max(genlock_registry_shards_under_replicated * genlock_registry_leading) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} shards lack a replica"}
      - alert: GenlockDiskFailure
        # The second term covers a failure that precedes the node's first scrape.
        expr: >
          increase(genlock_store_disk_failures_total[15m]) > 0
          or (genlock_store_disk_failures_total > 0
            unless last_over_time(genlock_store_disk_failures_total[5m] offset 15m))
        labels: {severity: warning}
        annotations: {summary: "The disk of {{ $labels.instance }} was full or damaged"}
      - alert: GenlockMemoryLow
        expr: genlock_store_table_bytes / genlock_store_memory_limit_bytes > 0.85
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The tables of {{ $labels.instance }} are near its memory limit"}
      - alert: GenlockStatusUnavailable
        expr: genlock_status_available == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} gets no status, so alerts on sources and deployments cannot fire"}
      - alert: GenlockSourceLagging
        expr: max by (source) (genlock_source_lagging) == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.source }} is behind"}
      - alert: GenlockRecordsRejected
        # The second term covers records that a new source rejected before its first scrape.
        expr: >
          max by (source) (delta(genlock_source_rejected_records[15m])) > 0
          or (max by (source) (genlock_source_rejected_records) > 0
            unless max by (source) (last_over_time(genlock_source_rejected_records[1h] offset 15m)))
        labels: {severity: warning}
        annotations: {summary: "A writer of {{ $labels.source }} cannot decode some records"}
      - alert: GenlockRollbackUnavailable
        expr: max by (deployment, reason) (genlock_deployment_rollback_refused) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A rollback of {{ $labels.deployment }} would be refused: {{ $labels.reason }}"}
      - alert: GenlockWatchExceeded
        expr: max by (deployment, state) (genlock_deployment_watch{state=~"ROLLED_BACK|ROLLBACK_REFUSED|INCONCLUSIVE"}) > 0
        labels: {severity: warning}
        annotations: {summary: "The last promotion of {{ $labels.deployment }} did not pass its watch: {{ $labels.state }}"}
      - alert: GenlockStaleRateHigh
        expr: >
          sum(rate(genlock_gateway_read_stale_rows_total[5m]))
          / sum(rate(genlock_gateway_read_rows_total[5m])) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $value | humanizePercentage }} of the rows read are stale"}
      - alert: GenlockSkew
        expr: max by (deployment) (genlock_skew_mismatched_vectors) > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.deployment }} was served values that training does not compute"}
      - alert: GenlockDrift
        expr: max by (deployment, feature) (genlock_drift_psi) > 0.25
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The values of {{ $labels.feature }} in {{ $labels.deployment }} have drifted"}
      - alert: GenlockCertificateExpiring
        expr: genlock_certificate_expiry_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "The certificate of {{ $labels.instance }} expires within 30 days"}
