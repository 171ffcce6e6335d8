# Run with: promtool test rules deploy/alerts-test.yml
# Each alert fires for the target `bad`, and not for the target `good`.
rule_files: [alerts.yml]
evaluation_interval: 10s
tests:
  - interval: 10s
    input_series:
      - { series: 'up{job="dimora",instance="bad"}', values: 0x200 }
      - { series: 'up{job="dimora",instance="good"}', values: 1x98 0 1x100 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="DimoraNodeDown",alertstate="firing"})
        eval_time: 33m
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]

  - interval: 10s
    input_series:
      - { series: 'dimora_voting_nodes{instance="bad"}', values: 8x200 }
      - { series: 'dimora_quorum_nodes{instance="bad"}', values: 9x200 }
      - { series: 'dimora_voting_nodes{instance="good"}', values: 9x200 }
      - { series: 'dimora_quorum_nodes{instance="good"}', values: 9x200 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="DimoraNoQuorum",alertstate="firing"})
        eval_time: 33m
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]

  - interval: 10s
    input_series:
      - { series: 'dimora_block_height{instance="bad"}', values: 7x200 }
      - { series: 'dimora_ready{instance="bad"}', values: 1x200 }
      - { series: 'dimora_block_height{instance="good"}', values: 7+10x200 }
      - { series: 'dimora_ready{instance="good"}', values: 1x200 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="DimoraLedgerStalled",alertstate="firing"})
        eval_time: 33m
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]

  - interval: 10s
    input_series:
      - { series: 'dimora_voting_nodes{instance="bad"}', values: 9x200 }
      - { series: 'dimora_quorum_nodes{instance="bad"}', values: 9x200 }
      - { series: 'dimora_voting_nodes{instance="good"}', values: 10x200 }
      - { series: 'dimora_quorum_nodes{instance="good"}', values: 9x200 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="DimoraQuorumMarginLow",alertstate="firing"})
        eval_time: 33m
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]

  - interval: 10s
    input_series:
      - { series: 'dimora_role{role="voting",instance="bad"}', values: 0x200 }
      - { series: 'dimora_role{role="voting",instance="good"}', values: 1x170 0x30 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="DimoraNodeNotVoting",alertstate="firing"})
        eval_time: 33m
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]

  - interval: 10s
    input_series:
      - { series: 'dimora_replacement_age_seconds{instance="bad"}', values: 1e18x190 0+10x10 }
      - { series: 'dimora_replacement_age_seconds{instance="good"}', values: 1e18x190 86400+10x10 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="DimoraMasterReplaced",alertstate="firing"})
        eval_time: 33m
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]

  - interval: 10s
    input_series:
      # The good node sees a rolling restart, and its view jumps as that of a new disk does.
      - { series: 'dimora_recent_view_ends{kind="replacement",instance="bad"}', values: 0x150 5x50 }
      - { series: 'dimora_recent_view_ends{kind="replacement",instance="good"}', values: 0x150 4x50 }
      - { series: 'dimora_recent_view_ends{kind="handover",instance="good"}', values: 0x150 13x50 }
      - { series: 'dimora_view{instance="good"}', values: 0x150 40x50 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="DimoraFrequentReplacements",alertstate="firing"})
        eval_time: 33m
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]

  - interval: 10s
    input_series:
      - { series: 'dimora_agreement_lag_seconds{agreement="0",instance="bad"}', values: 0.6x200 }
      - { series: 'dimora_agreement_lag_seconds{agreement="1",instance="good"}', values: 0.6x200 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="DimoraMasterLagging",alertstate="firing"})
        eval_time: 33m
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]

  - interval: 10s
    input_series:
      - { series: 'dimora_receipt_seconds_bucket{le="0.25",instance="bad"}', values: 0+0x200 }
      - { series: 'dimora_receipt_seconds_bucket{le="2.0",instance="bad"}', values: 0+100x200 }
      - { series: 'dimora_receipt_seconds_bucket{le="+Inf",instance="bad"}', values: 0+100x200 }
      - { series: 'dimora_receipt_seconds_bucket{le="0.25",instance="good"}', values: 0+100x200 }
      - { series: 'dimora_receipt_seconds_bucket{le="2.0",instance="good"}', values: 0+100x200 }
      - { series: 'dimora_receipt_seconds_bucket{le="+Inf",instance="good"}', values: 0+100x200 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="DimoraSlowReceipts",alertstate="firing"})
        eval_time: 33m
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]

  - interval: 10s
    input_series:
      - { series: 'dimora_commit_seconds_bucket{le="0.004",instance="bad"}', values: 0+0x200 }
      - { series: 'dimora_commit_seconds_bucket{le="0.128",instance="bad"}', values: 0+100x200 }
      - { series: 'dimora_commit_seconds_bucket{le="+Inf",instance="bad"}', values: 0+100x200 }
      - { series: 'dimora_commit_seconds_bucket{le="0.004",instance="good"}', values: 0+100x200 }
      - { series: 'dimora_commit_seconds_bucket{le="0.128",instance="good"}', values: 0+100x200 }
      - { series: 'dimora_commit_seconds_bucket{le="+Inf",instance="good"}', values: 0+100x200 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="DimoraSlowDisk",alertstate="firing"})
        eval_time: 33m
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]

  - interval: 10s
    input_series:
      - { series: 'dimora_commit_in_progress{instance="bad"}', values: 1x30 }
      - { series: 'dimora_commit_seconds_count{instance="bad"}', values: 0+100x9 900x20 }
      - { series: 'dimora_commit_in_progress{instance="good"}', values: 1x30 }
      - { series: 'dimora_commit_seconds_count{instance="good"}', values: 0+100x30 }
      - { series: 'dimora_commit_in_progress{instance="idle"}', values: 0x30 }
      - { series: 'dimora_commit_seconds_count{instance="idle"}', values: 900x30 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="DimoraDiskHung",alertstate="firing"})
        eval_time: 4m
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]

  - interval: 10s
    input_series:
      - { series: 'dimora_disk_available_bytes{instance="bad"}', values: 1000000-100x200 }
      - { series: 'dimora_disk_available_bytes{instance="good"}', values: 1000000-1x200 }
      - { series: 'dimora_disk_size_bytes{instance="good"}', values: 2000000x200 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="DimoraDiskLow",alertstate="firing"})
        eval_time: 33m
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]

  - interval: 10s
    input_series:
      - { series: 'dimora_archive_available_bytes{instance="full"}', values: 0x200 }
      - { series: 'dimora_archive_size_bytes{instance="full"}', values: 2000000x200 }
      - { series: 'dimora_archive_available_bytes{instance="filling"}', values: 1000000-100x200 }
      - { series: 'dimora_archive_available_bytes{instance="good"}', values: 1000000-1x200 }
      - { series: 'dimora_archive_size_bytes{instance="good"}', values: 2000000x200 }
      - { series: 'dimora_archive_available_bytes{instance="none"}', values: 0x200 }
      - { series: 'dimora_archive_size_bytes{instance="none"}', values: 0x200 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="DimoraArchiveLow",alertstate="firing"})
        eval_time: 33m
        exp_samples:
          - { labels: '{instance="filling"}', value: 1 }
          - { labels: '{instance="full"}', value: 1 }

  - interval: 10s
    input_series:
      # The bad node loses its data a second time after two hours.
      - { series: 'dimora_outdated_disk_age_seconds{instance="bad"}', values: 0+10x720 0+10x80 }
      - { series: 'dimora_outdated_disk_age_seconds{instance="good"}', values: 0+10x800 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="DimoraDiskOutdated",alertstate="firing"})
        eval_time: 130m
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]

  - interval: 10s
    input_series:
      - { series: 'dimora_limit_hits_total{limit="pending_bytes",instance="bad"}', values: 0+50x200 }
      - { series: 'dimora_limit_hits_total{limit="pending_bytes",instance="good"}', values: 0x190 5000x10 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="DimoraLimitHit",alertstate="firing"})
        eval_time: 33m
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]

  - interval: 10s
    input_series:
      - { series: 'dimora_markers{instance="bad"}', values: 700+1x200 }
      - { series: 'dimora_marker_limit{instance="bad"}', values: 1000x200 }
      - { series: 'dimora_markers{instance="good"}', values: 700+1x200 }
      - { series: 'dimora_marker_limit{instance="good"}', values: 2000x200 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="DimoraMarkersNearLimit",alertstate="firing"})
        eval_time: 33m
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]

  - interval: 10s
    input_series:
      - { series: 'dimora_invalid_messages_total{peer="3",instance="bad"}', values: 0x190 2x10 }
      - { series: 'dimora_invalid_messages_total{peer="3",instance="good"}', values: 2x200 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="DimoraInvalidMessages",alertstate="firing"})
        eval_time: 33m
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]

  - interval: 10s
    input_series:
      - { series: 'dimora_damaged_segments{instance="bad"}', values: 1x200 }
      - { series: 'dimora_damaged_segments{instance="good"}', values: 0x100 1x100 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="DimoraDamagedSegments",alertstate="firing"})
        eval_time: 33m
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]

  - interval: 10s
    input_series:
      - { series: 'dimora_start_time_seconds{instance="bad"}', values: 1x185 1860x2 _ 1895x2 1930x2 _ 1965x4 }
      - { series: 'dimora_start_time_seconds{instance="good"}', values: 1x185 1860x15 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="DimoraNodeRestarting",alertstate="firing"})
        eval_time: 33m
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]

  - interval: 10s
    input_series:
      - { series: 'dimora_max_wait_seconds{instance="bad"}', values: 60x200 }
      - { series: 'dimora_ready{instance="bad"}', values: 1x200 }
      - { series: 'dimora_max_wait_seconds{instance="good"}', values: 0.2x196 2x1 0.2x3 }
      - { series: 'dimora_ready{instance="good"}', values: 1x200 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="DimoraBanksDelayed",alertstate="firing"})
        eval_time: 33m
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]

  - interval: 10s
    input_series:
      - { series: 'dimora_refused_requests_per_second{instance="bad"}', values: 40x200 }
      - { series: 'dimora_ready{instance="bad"}', values: 1x200 }
      - { series: 'dimora_refused_requests_per_second{instance="good"}', values: 0x196 3x1 0x3 }
      - { series: 'dimora_ready{instance="good"}', values: 1x200 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="DimoraBanksDelayed",alertstate="firing"})
        eval_time: 33m
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]

  - interval: 10s
    input_series:
      - { series: 'dimora_full_history_nodes{instance="bad"}', values: 4x200 }
      - { series: 'dimora_quorum_nodes{instance="bad"}', values: 9x200 }
      - { series: 'dimora_full_history_nodes{instance="good"}', values: 5x200 }
      - { series: 'dimora_quorum_nodes{instance="good"}', values: 9x200 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="DimoraHistoryAtRisk",alertstate="firing"})
        eval_time: 33m
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]

  - interval: 10s
    input_series:
      - { series: 'dimora_problems{kind="refilling_history",instance="bad"}', values: 4x200 }
      - { series: 'dimora_quorum_margin{instance="bad"}', values: 0x200 }
      - { series: 'dimora_problems{kind="refilling_history",instance="good"}', values: 0x200 }
      - { series: 'dimora_quorum_margin{instance="good"}', values: 4x200 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="DimoraNodeRefilling",alertstate="firing"})
        eval_time: 33m
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]
      - expr: count by (instance) (ALERTS{alertname=~"DimoraQuorumMarginLow|DimoraProblem",alertstate="firing"})
        eval_time: 33m
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]

  - interval: 10s
    input_series:
      - { series: 'dimora_backup_age_seconds{instance="bad"}', values: 1e18x200 }
      - { series: 'dimora_backup_age_seconds{instance="good"}', values: 86400+10x200 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="DimoraBackupOld",alertstate="firing"})
        eval_time: 33m
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]

  - interval: 10s
    input_series:
      - { series: 'dimora_problems{kind="wrong_clock",instance="bad"}', values: 0x180 1x20 }
      - { series: 'dimora_problems{kind="unfinished_key_change",instance="good"}', values: 1x200 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="DimoraProblem",alertstate="firing"})
        eval_time: 33m
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]

  - interval: 10s
    input_series:
      - { series: 'dimora_problems{kind="unfinished_key_change",instance="bad"}', values: 1x200 }
      - { series: 'dimora_problems{kind="unfinished_key_change",instance="good"}', values: 0x150 1x50 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="DimoraKeyChangeUnfinished",alertstate="firing"})
        eval_time: 33m
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]
