# Example alerts. They expect one venue, scraped as the job "halyard" about every 5 s. monitoring.md says what to do.
groups:
  - name: halyard
    interval: 5s
    rules:
      # The phases are reported even when they are 0, so this holds for as long as any replica of the shard is scraped.
      - alert: HalyardShardHasNoPrimary
        expr: sum by (shard) (halyard_replica_phase{phase="primary"}) == 0
        for: 10s
        labels: {severity: page}
        annotations:
          summary: "Shard {{ $labels.shard }} has no primary, and rejects every new order."

      # It won't go on by itself, and the note says what ends that.
      - alert: HalyardShardHasHalted
        expr: halyard_replica_note{note=~"halted:.*"} == 1
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "Shard {{ $labels.shard }} has {{ $labels.note }}"

      - alert: HalyardShardHasNoCopyToSpare
        expr: sum by (shard) (halyard_replica_phase{phase=~"primary|backup"}) < 3
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Only {{ $value }} of shard {{ $labels.shard }}'s replicas serve. Restart none of them."

      - alert: HalyardTakeoverAtRisk
        expr: halyard_replica_takeover_at_risk == 1 and on (shard, site) halyard_replica_phase{phase="backup"} == 1
        for: 10s
        labels: {severity: page}
        annotations:
          summary: "Shard {{ $labels.shard }} lags so far in {{ $labels.site }} that a takeover might need over 2 seconds."

      - alert: HalyardReplicaDiverged
        expr: halyard_replica_phase{phase="diverged"} == 1
        labels: {severity: page}
        annotations:
          summary: "Shard {{ $labels.shard }}'s state in {{ $labels.site }} differs from its peers', so it has stopped serving."

      - alert: HalyardReplicaNeedsAttention
        expr: halyard_replica_note == 1
        for: 1m
        labels: {severity: warn}
        annotations:
          summary: "Shard {{ $labels.shard }} in {{ $labels.site }}: {{ $labels.note }}"

      # A firm that holds them all is refused at three quarters.
      - alert: HalyardBooksAreFilling
        expr: max by (shard) (halyard_replica_open_orders / halyard_replica_order_capacity) > 0.5
        for: 10s
        labels: {severity: warn}
        annotations:
          summary: "Shard {{ $labels.shard }} holds {{ $value | humanizePercentage }} of the resting orders that it has memory for."

      # A spike brings ten times the IDs, at two reads each. Put in four fifths of your disk's random reads a second.
      - alert: HalyardRandomIdsWillOutrunDisk
        expr: max(sum by (site) (rate(halyard_replica_unordered_ids_total[10m]))) * 10 * 2 > 24000
        for: 15m
        labels: {severity: warn}
        annotations:
          summary: "In a spike, random client IDs would need {{ $value | humanize }} disk reads a second."

      - alert: HalyardDiskIsFilling
        expr: halyard_disk_time_left_seconds < 12 * 3600
        for: 15m
        labels: {severity: warn}
        annotations:
          summary: "At this pace, {{ $labels.node }}'s {{ $labels.folder }} disk has room for {{ $value | humanizeDuration }}."

      # A closed market has no pace, so this warns before it opens.
      - alert: HalyardDiskIsLow
        expr: halyard_disk_free_bytes / halyard_disk_size_bytes < 0.15
        for: 2m
        labels: {severity: warn}
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of {{ $labels.node }}'s {{ $labels.folder }} disk is free."

      - alert: HalyardDiskWillBeFull
        expr: halyard_disk_time_left_seconds < 2 * 3600
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "At this pace, {{ $labels.node }}'s {{ $labels.folder }} disk has room for only {{ $value | humanizeDuration }}."

      - alert: HalyardShardKeepsMoving
        expr: max by (shard) (changes(halyard_replica_epoch[10m])) > 4
        labels: {severity: warn}
        annotations:
          summary: "Shard {{ $labels.shard }} has changed its primary {{ $value }} times in 10 minutes."

      - alert: HalyardNodeIsDown
        expr: up{job="halyard"} == 0
        for: 30s
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }} does not answer, or refuses the key."

      - alert: HalyardIsNotSeen
        expr: absent(halyard_replica_phase)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "No engine can be scraped, so the other alerts are blind."

      - alert: HalyardCertificateExpires
        expr: halyard_node_certificate_expiry_timestamp_seconds - time() < 60 * 86400
        labels: {severity: warn}
        annotations:
          summary: "The certificate of {{ $labels.node }} has {{ $value | humanizeDuration }} left."

      - alert: HalyardCloseWasMissed
        expr: max by (shard) (halyard_replica_missed_closes) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} of shard {{ $labels.shard }}'s instruments have no closing price."

      - alert: HalyardGatewayIsCutOff
        expr: halyard_gateway_shards_out_of_reach > 0
        for: 15s
        labels: {severity: warn}
        annotations:
          summary: "Gateway {{ $labels.instance }} in {{ $labels.site }} can't reach {{ $value }} of the primaries."

      - alert: HalyardRejectsAreHigh
        expr: |
          sum by (cause) (rate(halyard_gateway_rejects_total[1m]))
            / ignoring (cause) group_left ()
          (sum(rate(halyard_gateway_rejects_total[1m])) + sum(rate(halyard_gateway_ack_seconds_count[1m]))) > 0.01
        for: 90s
        labels: {severity: warn}
        annotations:
          summary: "{{ $value | humanizePercentage }} of attempts are rejected with the cause {{ $labels.cause }}."

      # The far site's acks always take a long round trip.
      - alert: HalyardAcksAreSlow
        expr: |
          histogram_quantile(0.99, sum by (site, le) (rate(halyard_gateway_ack_seconds_bucket[1m]))) > 0.025
            unless on (site) halyard_gateway_in_far_site == 1
        for: 90s
        labels: {severity: warn}
        annotations:
          summary: "The p99 of acks in {{ $labels.site }} is {{ $value | humanizeDuration }}."
