# Prometheus alert rules for `gracetree metrics`. docs/guide/monitoring.md says what to do about each.
groups:
  - name: gracetree
    rules:
      - alert: GracetreeReaderStalled
        expr: gracetree_section_age_seconds > 2
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.processor }} holds up every free in {{ $labels.domain }}"

      - alert: GracetreeStallReported
        expr: increase(gracetree_stalls_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "A reader in {{ $labels.domain }} stalled in the last 5 minutes"

      - alert: GracetreeNestingError
        expr: increase(gracetree_nesting_errors_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "A handler in {{ $labels.domain }} miscounted its interrupt entries and exits"

      # A cluster refuses writers by the log's count, which can be well above a host's own.
      - alert: GracetreeNearRetiredCap
        expr: gracetree_retired_bytes / gracetree_retired_limit_bytes > 0.8 or gracetree_cluster_retired_bytes / gracetree_cluster_retired_limit_bytes > 0.8
        labels: {severity: warning}
        annotations:
          summary: 'Retired bytes in {{ or $labels.domain "the cluster" }} are over 80% of the cap'

      - alert: GracetreeWritersRefused
        expr: increase(gracetree_refused_retirements_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "Writers in {{ $labels.domain }} were refused at the cap"

      - alert: GracetreeNoHousekeeper
        expr: gracetree_housekeeping_processes == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "No process keeps house in {{ $labels.domain }}"

      - alert: GracetreeUnreadable
        expr: gracetree_unreadable_targets > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A domain or the cluster cannot be read"

      - alert: GracetreeSilentHost
        expr: gracetree_cluster_silent_host == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.host }} is silent, so no change comes into force"

      - alert: GracetreeSlowHost
        expr: gracetree_cluster_slow_host == 1
        labels: {severity: warning}
        annotations:
          summary: "The link or the replica of {{ $labels.host }} cannot keep up with the writers"

      - alert: GracetreeNoRoot
        expr: gracetree_cluster_has_root == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No coordinator is root, so writers are refused"

      - alert: GracetreeBreach
        expr: increase(gracetree_cluster_reports_total{kind="breach"}[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "A host that was fenced came back in the last hour, so its readers may have seen freed data"

      - alert: GracetreeLogLost
        expr: gracetree_cluster_log_lost > 0
        labels: {severity: critical}
        annotations:
          summary: "The log lacks changes that a replica has applied, so writers are refused"

      - alert: GracetreeClusterWritersRefused
        expr: increase(gracetree_cluster_refused_requests_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "The cluster refused a writer of this host"

      - alert: GracetreeSilentCoordinator
        expr: gracetree_cluster_silent_coordinator == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.coordinator }} does not answer, so the cluster cannot lose another"

      - alert: GracetreeMemberTroubled
        expr: gracetree_cluster_member_troubled == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "This member has a lasting fault, such as a dead etcd or a damaged log; gracetree status names it"

      - alert: GracetreeSegmentRemoved
        expr: gracetree_cluster_segment_removed == 1
        labels: {severity: critical}
        annotations:
          summary: "This member's segment was removed, so new readers cannot find its replica"

      - alert: GracetreeCertificateExpiring
        expr: gracetree_cluster_certificate_left_seconds < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "This member's certificate expires within 30 days"

      - alert: GracetreeTableNearlyFull
        expr: gracetree_table_used_bytes / gracetree_table_room_bytes > 0.9
        labels: {severity: warning}
        annotations:
          summary: "The rules take over 90% of their room"

      - alert: GracetreeClusterStall
        expr: increase(gracetree_cluster_reports_total{kind="stall"}[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "A reader or a handler on some host stalled in the last 5 minutes"

      - alert: GracetreeHostFault
        expr: increase(gracetree_cluster_reports_total{kind=~"duplicate-host|slow-disk|replica-.*|handler-failed|nesting"}[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "The root reported {{ $labels.kind }} in the last 10 minutes"
