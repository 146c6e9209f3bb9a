# Prometheus alert rules. Scrape each cluster in a job of its own, whose name starts with "seqlink".
# See docs/operating/metrics.md.
groups:
  - name: seqlink
    rules:
      - alert: SeqlinkNoCommits
        expr: >-
          (group by (job) (up{job=~"seqlink.*"}) unless on (job) seqlink_monitor_can_commit == 1)
          or (absent(seqlink_monitor_can_commit == 1) and on () absent(up{job=~"seqlink.*"}))
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "The monitors of {{ $labels.job }} commit no write, or their leader cannot be scraped"
          description: Run `seqlink status`. It works without a quorum, and says what each monitor waits for.

      - alert: SeqlinkLostWrite
        expr: seqlink_monitor_lost_write_reports_total > 0
        labels: {severity: critical}
        annotations:
          summary: "A client of {{ $labels.instance }} saw a write that the cluster has lost"
          description: Most monitors' disks were rolled back or given up. See docs/concepts/fault-budget.md.

      - alert: SeqlinkMonitorNotFollowing
        expr: seqlink_monitor_following_voters < seqlink_monitor_members and seqlink_monitor_can_commit == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A monitor of {{ $labels.job }} does not store the leader's writes"
          description: Run `seqlink status` to find it. The cluster now tolerates fewer failures.

      - alert: SeqlinkMonitorFull
        expr: seqlink_monitor_full > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has no space, so writes that enlarge the store are refused"
          description: Delete keys, enlarge its disk, or raise max_store_mib. See docs/operating/sizing.md.

      - alert: SeqlinkMonitorSpaceLow
        expr: seqlink_monitor_space_low > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is running out of space"
          description: >-
            `seqlink status` names the limit, and `seqlink quota list` the tenants' usage.
            See docs/operating/sizing.md.

      - alert: SeqlinkMonitorDiskDamaged
        expr: seqlink_monitor_disk_damaged > 0 or seqlink_monitor_disk_quarantined > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has found damage on its disk"
          description: >-
            The alert outlasts the automatic repair. Check the drive, and restart the monitor once
            `seqlink status` is healthy. See docs/operating/disk-damage.md.

      - alert: SeqlinkMonitorRefusesSessions
        expr: rate(seqlink_monitor_refused_sessions_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has reached its limit on sessions"
          description: >-
            `seqlink status` names the tenant. Give it a quota, or raise the monitor's descriptor limit.

      - alert: SeqlinkUnhealthyDaemons
        expr: max by (job) (seqlink_monitor_unhealthy_daemons) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} daemons of {{ $labels.job }} are unhealthy"
          description: Run `seqlink status` for their states, and `seqlink events --since 1h` for the causes.

      - alert: SeqlinkSlowDaemons
        expr: max by (job) (seqlink_monitor_slow_daemons) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} daemons of {{ $labels.job }} answer much more slowly than the others"
          description: Run `seqlink daemon list` to find them.

      - alert: SeqlinkProcessDown
        expr: up{job=~"seqlink.*"} == 0 or seqlink_cluster_up == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer, or has not joined the cluster"
          description: Read its log.

      - alert: SeqlinkDeliveryStalled
        expr: seqlink_dispatch_stall_seconds > 10 or seqlink_stalled_channels > 0
        for: 10s
        labels: {severity: warning}
        annotations:
          summary: "A handler of {{ $labels.instance }} blocks, or a delivery stays unconfirmed"
          description: Run `seqlink sessions DAEMON` to find the peer.

      - alert: SeqlinkPeersUnreachable
        expr: count by (job) (seqlink_sessions > seqlink_connected_sessions)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} processes of {{ $labels.job }} cannot reach a daemon or a monitor"
          description: Run `seqlink sessions` to rank the daemons by their delay.

      # The sessions have moved to other paths, so nothing else shows it. A few replacements are ordinary loss.
      - alert: SeqlinkBadNetworkPath
        expr: >-
          topk by (job) (10, sum by (job, local_ip, remote_ip) (seqlink_bad_path_replacements))
          and on (job) sum by (job) (increase(seqlink_path_replacements_total[10m])) >= 10
        labels: {severity: warning}
        annotations:
          summary: "A network path between {{ $labels.local_ip }} and {{ $labels.remote_ip }} loses packets"
          description: >-
            No process is at fault. Run `seqlink status` for the pairs of hosts, and check the links, switches and
            firewalls that they share.

      - alert: SeqlinkOverloaded
        expr: >-
          count by (job) (
            rate(seqlink_would_block_total[5m]) > 0 or rate(seqlink_monitor_overloaded_requests_total[5m]) > 0)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} processes of {{ $labels.job }} keep refusing work"
          description: The load exceeds the capacity, or a peer is slow. Run `seqlink sessions`.

      - alert: SeqlinkHandshakesFail
        expr: count by (job) (rate(seqlink_failed_handshakes_total[5m]) > 0)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Connection attempts of {{ $value }} processes of {{ $labels.job }} keep failing"
          description: The network is partitioned, or a certificate is refused. Their logs name the cause.

      - alert: SeqlinkAcceptErrors
        expr: rate(seqlink_accept_errors_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot accept connections"
          description: Raise its descriptor limit. See docs/operating/sizing.md.

      - alert: SeqlinkCertificateExpires
        expr: min by (job) (seqlink_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "A certificate of {{ $labels.job }} expires in {{ $value | humanizeDuration }}"
          description: >-
            See docs/operating/renewing-certificates.md. Clients export no metrics, so check theirs too.
