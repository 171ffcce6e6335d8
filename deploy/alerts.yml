# Prometheus alert rules for Dimora nodes. docs/monitoring.md has a runbook entry for each.
groups:
  - name: dimora
    rules:
      - alert: DimoraNodeDown
        expr: up{job="dimora"} == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes"

      - alert: DimoraNodeRestarting
        expr: changes(dimora_start_time_seconds[15m]) >= 3
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} restarted {{ $value }} times in 15 minutes"

      - alert: DimoraNoQuorum
        expr: dimora_voting_nodes < dimora_quorum_nodes
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} reaches only {{ $value }} voting nodes and refuses writes"

      - alert: DimoraLedgerStalled
        expr: changes(dimora_block_height[30s]) == 0 and dimora_ready == 1
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has a quorum but executes no blocks"

      - alert: DimoraBanksDelayed
        expr: (dimora_max_wait_seconds > 1 or dimora_refused_requests_per_second > 0) and dimora_ready == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Banks wait over 1 s or are refused on {{ $labels.instance }}"

      - alert: DimoraQuorumMarginLow
        expr: dimora_voting_nodes == dimora_quorum_nodes or dimora_quorum_margin == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "No further node may fail, as seen by {{ $labels.instance }}"

      - alert: DimoraNodeNotVoting
        expr: dimora_role{role="voting"} == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has not voted for 10 minutes"

      - alert: DimoraMasterReplaced
        expr: dimora_replacement_age_seconds < 600
        labels: { severity: info }
        annotations:
          summary: "The master primary was replaced, as seen by {{ $labels.instance }}"

      - alert: DimoraFrequentReplacements
        expr: dimora_recent_view_ends{kind="replacement"} > 4
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} saw {{ $value }} replacements in 30 minutes"

      - alert: DimoraMasterLagging
        expr: avg_over_time(dimora_agreement_lag_seconds{agreement="0"}[2m]) > 0.25
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} sees the master lag, and it is not being replaced"

      - alert: DimoraSlowReceipts
        expr: histogram_quantile(0.99, rate(dimora_receipt_seconds_bucket[5m])) > 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The p99 time to a receipt on {{ $labels.instance }} is over 1 s"

      - alert: DimoraSlowDisk
        expr: histogram_quantile(0.99, rate(dimora_commit_seconds_bucket[5m])) > 0.064
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The p99 group commit on {{ $labels.instance }} takes over 64 ms"

      - alert: DimoraDiskHung
        expr: dimora_commit_in_progress == 1 and changes(dimora_commit_seconds_count[30s]) == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "A group commit on {{ $labels.instance }} has not ended for over 30 s"

      - alert: DimoraDiskLow
        expr: >-
          dimora_disk_available_bytes < 0.15 * dimora_disk_size_bytes
          or predict_linear(dimora_disk_available_bytes[6h], 3 * 86400) < 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "The data directory of {{ $labels.instance }} is running out of space"

      - alert: DimoraArchiveLow
        expr: >-
          dimora_archive_available_bytes < 0.15 * dimora_archive_size_bytes
          or predict_linear(dimora_archive_available_bytes[6h], 3 * 86400) < 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "The archive of {{ $labels.instance }} is running out of space"

      - alert: DimoraDiskOutdated
        expr: min_over_time(dimora_outdated_disk_age_seconds[1h]) < 600
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} started with an old, empty or damaged disk"

      - alert: DimoraDamagedSegments
        expr: dimora_damaged_segments > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot repair {{ $value }} log segments"

      - alert: DimoraHistoryAtRisk
        expr: dimora_full_history_nodes < (dimora_quorum_nodes + 1) / 2
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} knows only {{ $value }} nodes that hold the oldest blocks, fewer than f+1"

      - alert: DimoraNodeRefilling
        expr: dimora_problems{kind="refilling_history"} > 0
        for: 15s
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} nodes still refill their history, as seen by {{ $labels.instance }}; empty no other disk"

      - alert: DimoraBackupOld
        expr: dimora_backup_age_seconds > 2 * 86400
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has no backup from the last two days"

      - alert: DimoraProblem
        expr: dimora_problems{kind!~"unfinished_key_change|incomplete_history|refilling_history"} > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} reports {{ $labels.kind }}; its status page gives the way out"

      - alert: DimoraKeyChangeUnfinished
        expr: dimora_problems{kind="unfinished_key_change"} > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "A node's former key is not revoked yet, as seen by {{ $labels.instance }}"

      - alert: DimoraLimitHit
        expr: rate(dimora_limit_hits_total[2m]) > 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps hitting its limit {{ $labels.limit }}"

      - alert: DimoraMarkersNearLimit
        expr: dimora_markers > 0.8 * dimora_marker_limit
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has used 80% of the ledger's records for undated transfers"

      - alert: DimoraInvalidMessages
        expr: increase(dimora_invalid_messages_total[10m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "Node {{ $labels.peer }} sent invalid messages to {{ $labels.instance }}"
