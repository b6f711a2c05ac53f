# Alerting rules for Prometheus. Scrape all nodes of one cluster as one job.
groups:
  - name: tidecp
    rules:
      - alert: TidecpNodeDown
        expr: up == 0 and on (job) max_over_time(tidecp_ready[7d])
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer"}

      - alert: TidecpNodeNotReady
        expr: tidecp_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot take batches"}

      - alert: TidecpUnavailable
        expr: max by (job) (max_over_time(tidecp_ready[7d])) unless max by (job) (tidecp_ready) == 1
        for: 2m
        labels: {severity: critical}
        annotations: {summary: No node can take batches}

      - alert: TidecpUnreadable
        expr: min by (job) (tidecp_unreadable_bytes) > 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "Some stored data is on too few of the running nodes to be read"}

      - alert: TidecpStale
        expr: min by (job) (tidecp_staleness_seconds) > 300
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The model is {{ $value | humanizeDuration }} behind"}

      - alert: TidecpRefusing
        expr: max by (job) (tidecp_refusing) == 1 or sum by (job) (rate(tidecp_batches_refused_total[5m])) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Batches are refused, and `tidecp status` says why"}

      - alert: TidecpRequestsFailing
        expr: sum by (job, instance) (rate(tidecp_http_requests_total{route=~"/v1/.*", status=~"5.."}[5m])) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} keeps failing requests"}

      # A node forgets its sensors when it restarts, so this looks back over a day.
      - alert: TidecpSensorSilent
        expr: time() - max by (job, sensor, site) (max_over_time(tidecp_sensor_last_batch_timestamp_seconds[1d])) > 900
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.sensor }} has sent no rows for {{ $value | humanizeDuration }}"}

      - alert: TidecpFindingsUnlisted
        expr: max by (job, kind) (tidecp_unlisted_findings) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The list has no room for {{ $value }} findings"}

      - alert: TidecpCertificateExpiring
        expr: min by (job) (tidecp_certificate_expiry_timestamp_seconds) - time() < 90 * 86400
        labels: {severity: warning}
        annotations: {summary: The nodes' certificate ends within 90 days}

      - alert: TidecpBrowserCertificateExpiring
        expr: min by (job) (tidecp_browser_certificate_expiry_timestamp_seconds) - time() < 14 * 86400
        labels: {severity: warning}
        annotations: {summary: The certificate for browsers ends within 14 days}
