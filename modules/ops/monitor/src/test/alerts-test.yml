# Each story says which alerts fire, so it also says that no other does.
rule_files: [../../../../../docs/alerts.yml]
evaluation_interval: 5s

tests:
  - name: a handover, with a scrape that falls between two primaries, alerts nobody
    interval: 5s
    input_series:
      - {series: 'halyard_replica_phase{shard="0",site="north",phase="primary"}', values: 1x5 0x30}
      - {series: 'halyard_replica_phase{shard="0",site="north",phase="backup"}', values: 0x6 1x29}
      - {series: 'halyard_replica_phase{shard="0",site="south",phase="primary"}', values: 0x6 1x29}
      - {series: 'halyard_replica_phase{shard="0",site="south",phase="backup"}', values: 1x5 0x30}
      - {series: 'halyard_replica_phase{shard="0",site="west",phase="backup"}', values: 1x36}
      - {series: 'halyard_replica_epoch{shard="0",site="west"}', values: 3x6 4x29}
      - {series: 'halyard_gateway_shards_out_of_reach{instance="g",site="north"}', values: 0x5 1 0x29}
      - {series: 'halyard_gateway_rejects_total{cause="no_primary"}', values: 0x5 9000x30}
      - {series: halyard_gateway_ack_seconds_count, values: 0+5000x36}
    promql_expr_test:
      - {eval_time: 3m, expr: 'count_over_time(ALERTS{alertstate="firing"}[3m])', exp_samples: []}

  - name: north is lost, and south takes over and acks through west
    interval: 5s
    input_series:
      - {series: 'up{job="halyard",instance="north-engine"}', values: 1 0x35}
      - {series: 'halyard_replica_phase{shard="0",site="north",phase="primary"}', values: 1 stale}
      - {series: 'halyard_replica_phase{shard="0",site="south",phase="primary"}', values: 0 1x35}
      - {series: 'halyard_replica_phase{shard="0",site="west",phase="backup"}', values: 1x36}
      - {series: 'halyard_gateway_ack_seconds_bucket{site="south",le="0.07"}', values: 0x36}
      - {series: 'halyard_gateway_ack_seconds_bucket{site="south",le="0.075"}', values: 0+100x36}
      - {series: 'halyard_gateway_ack_seconds_bucket{site="south",le="+Inf"}', values: 0+100x36}
      - {series: 'halyard_gateway_in_far_site{site="south"}', values: 0x36}
      - {series: 'halyard_gateway_in_far_site{site="west"}', values: 1x36}
      - {series: 'halyard_gateway_ack_seconds_bucket{site="west",le="0.075"}', values: 0+100x36}
      - {series: 'halyard_gateway_ack_seconds_bucket{site="west",le="+Inf"}', values: 0+100x36}
    promql_expr_test:
      - eval_time: 3m
        expr: &firing count by (alertname, shard, site) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="HalyardShardHasNoCopyToSpare",shard="0"}', value: 1}
          - {labels: '{alertname="HalyardNodeIsDown"}', value: 1}
          - {labels: '{alertname="HalyardAcksAreSlow",site="south"}', value: 1}

  - name: a halted shard
    interval: 5s
    input_series:
      - {series: 'halyard_replica_phase{shard="1",site="west",phase="primary"}', values: 0x36}
      - {series: 'halyard_replica_note{shard="1",site="west",note="halted: a replica restarted"}', values: 1x36}
      - {series: 'halyard_gateway_shards_out_of_reach{instance="g",site="west"}', values: 1x36}
      - {series: 'halyard_gateway_rejects_total{cause="no_primary"}', values: 0+100x36}
      - {series: 'halyard_gateway_rejects_total{cause="overload"}', values: 0x36}
      - {series: halyard_gateway_ack_seconds_count, values: 0+300x36}
    promql_expr_test:
      - eval_time: 10s
        expr: *firing
        exp_samples:
          - {labels: '{alertname="HalyardShardHasNoPrimary",shard="1"}', value: 1}
    alert_rule_test:
      - eval_time: 15s
        alertname: HalyardShardHasHalted
        exp_alerts:
          - exp_labels: {severity: page, shard: "1", site: west, note: "halted: a replica restarted"}
            exp_annotations: {summary: "Shard 1 has halted: a replica restarted"}
      - eval_time: 3m
        alertname: HalyardReplicaNeedsAttention
        exp_alerts:
          - exp_labels: {severity: warn, shard: "1", site: west, note: "halted: a replica restarted"}
            exp_annotations: {summary: "Shard 1 in west: halted: a replica restarted"}
      - eval_time: 3m
        alertname: HalyardRejectsAreHigh
        exp_alerts:
          - exp_labels: {severity: warn, cause: no_primary}
            exp_annotations: {summary: 25% of attempts are rejected with the cause no_primary.}
      - eval_time: 3m
        alertname: HalyardGatewayIsCutOff
        exp_alerts:
          - exp_labels: {severity: warn, instance: g, site: west}
            exp_annotations: {summary: Gateway g in west can't reach 1 of the primaries.}

  - name: lag is a risk in a backup, and expected of a replica that is recovering
    interval: 5s
    input_series:
      - {series: 'halyard_replica_takeover_at_risk{shard="0",site="south"}', values: 1x4}
      - {series: 'halyard_replica_phase{shard="0",site="south",phase="backup"}', values: 1x4}
      - {series: 'halyard_replica_takeover_at_risk{shard="0",site="west"}', values: 1x4}
      - {series: 'halyard_replica_phase{shard="0",site="west",phase="backup"}', values: 0x4}
    promql_expr_test:
      - eval_time: 15s
        expr: *firing
        exp_samples:
          - {labels: '{alertname="HalyardTakeoverAtRisk",shard="0",site="south"}', value: 1}

  - name: a diverged replica, and a shard that flaps
    interval: 5s
    input_series:
      - {series: 'halyard_replica_phase{shard="0",site="west",phase="diverged"}', values: 1x6}
      - {series: 'halyard_replica_epoch{shard="1",site="west"}', values: 3 4 6 7 9 10 12}
    promql_expr_test:
      - eval_time: 30s
        expr: *firing
        exp_samples:
          - {labels: '{alertname="HalyardReplicaDiverged",shard="0",site="west"}', value: 1}
          - {labels: '{alertname="HalyardShardKeepsMoving",shard="1"}', value: 1}

  - name: nothing is scraped
    promql_expr_test:
      - eval_time: 1m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="HalyardIsNotSeen"}', value: 1}

  - name: books and a disk fill, and nothing is refused yet
    interval: 5s
    input_series:
      - {series: 'halyard_replica_phase{shard="0",site="north",phase="primary"}', values: 1x36}
      - {series: 'halyard_replica_phase{shard="0",site="south",phase="backup"}', values: 1x36}
      - {series: 'halyard_replica_phase{shard="0",site="west",phase="backup"}', values: 1x36}
      - {series: 'halyard_replica_open_orders{shard="0",site="north"}', values: 200+10x36}
      - {series: 'halyard_replica_order_capacity{shard="0",site="north"}', values: 1000x36}
      - {series: 'halyard_disk_time_left_seconds{folder="data",site="north"}', values: 90000x36}
      - {series: 'halyard_disk_time_left_seconds{folder="data",site="west"}', values: 7250-5x36}
    promql_expr_test:
      - {eval_time: 2m, expr: *firing, exp_samples: []}
      - eval_time: 3m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="HalyardBooksAreFilling",shard="0"}', value: 1}
          - {labels: '{alertname="HalyardDiskWillBeFull",site="west"}', value: 1}

  - name: random IDs rise from 1,000 a second to 2,000
    interval: 1m
    input_series:
      - {series: 'halyard_replica_phase{shard="0",site="north",phase="primary"}', values: 1x60}
      - {series: 'halyard_replica_phase{shard="0",site="south",phase="backup"}', values: 1x60}
      - {series: 'halyard_replica_phase{shard="0",site="west",phase="backup"}', values: 1x60}
      - {series: 'halyard_replica_unordered_ids_total{shard="0",site="north"}', values: 0+60000x29 1800000+120000x30}
    promql_expr_test:
      - {eval_time: 30m, expr: *firing, exp_samples: []}
      - eval_time: 60m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="HalyardRandomIdsWillOutrunDisk"}', value: 1}

  - name: an archive has ten hours left, and an idle disk little space
    interval: 1m
    input_series:
      - {series: 'halyard_replica_phase{shard="0",site="north",phase="primary"}', values: 1x20}
      - {series: 'halyard_replica_phase{shard="0",site="south",phase="backup"}', values: 1x20}
      - {series: 'halyard_replica_phase{shard="0",site="west",phase="backup"}', values: 1x20}
      - {series: 'halyard_disk_time_left_seconds{folder="archive",site="north"}', values: 36000-60x20}
      - {series: 'halyard_disk_size_bytes{folder="data",site="west"}', values: 1000x20}
      - {series: 'halyard_disk_free_bytes{folder="data",site="west"}', values: 140x20}
    promql_expr_test:
      - eval_time: 16m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="HalyardDiskIsFilling",site="north"}', value: 1}
          - {labels: '{alertname="HalyardDiskIsLow",site="west"}', value: 1}

  - name: one certificate has 59 days left, and another 61
    interval: 1m
    input_series:
      - {series: 'halyard_replica_phase{shard="0",site="north",phase="primary"}', values: 1x2}
      - {series: 'halyard_replica_phase{shard="0",site="south",phase="backup"}', values: 1x2}
      - {series: 'halyard_replica_phase{shard="0",site="west",phase="backup"}', values: 1x2}
      - {series: 'halyard_node_certificate_expiry_timestamp_seconds{site="north"}', values: 5097600x2}
      - {series: 'halyard_node_certificate_expiry_timestamp_seconds{site="west"}', values: 5270400x2}
    promql_expr_test:
      - eval_time: 1m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="HalyardCertificateExpires",site="north"}', value: 1}

  - name: a day ends amid a closing call
    interval: 1m
    input_series:
      - {series: 'halyard_replica_phase{shard="0",site="north",phase="primary"}', values: 1x2}
      - {series: 'halyard_replica_phase{shard="0",site="south",phase="backup"}', values: 1x2}
      - {series: 'halyard_replica_phase{shard="0",site="west",phase="backup"}', values: 1x2}
      - {series: 'halyard_replica_missed_closes{shard="0",site="north"}', values: 1x2}
    promql_expr_test:
      - eval_time: 1m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="HalyardCloseWasMissed",shard="0"}', value: 1}
