# The rules at Prometheus's default scrape interval of a minute. Most evaluations fall between two scrapes.
rule_files: [alerts.yml]
evaluation_interval: 20s

tests:
  - name: nodes that are scraped 59 s apart follow a block every 2 s, and one of them then stops
    interval: 1m
    input_series:
      - series: dasnet_ledger_head{job="dasnet", instance="scraped-last"}
        values: 29+30x30
      - series: dasnet_ledger_head{job="dasnet", instance="scraped-first"}
        values: 0+30x15 450x15
    promql_expr_test:
      - { expr: "count_over_time(ALERTS[15m])", eval_time: 15m }
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{alertname="DasnetHeadBehind", instance="scraped-first"}', value: 1 }]

  - name: one producer stalls, one is busy, and one is scraped during its only block
    interval: 1m
    input_series:
      - { series: 'dasnet_producer_pending_blocks{job="dasnet", instance="stalled"}', values: 0x4 1x10 }
      - { series: 'dasnet_producer_certified_blocks_total{job="dasnet", instance="stalled"}', values: 7x15 }
      - { series: 'dasnet_producer_pending_blocks{job="dasnet", instance="busy"}', values: 1x15 }
      - { series: 'dasnet_producer_certified_blocks_total{job="dasnet", instance="busy"}', values: 0+15x15 }
      - { series: 'dasnet_producer_pending_blocks{job="dasnet", instance="idle"}', values: 0x4 1 0x9 }
      - { series: 'dasnet_producer_certified_blocks_total{job="dasnet", instance="idle"}', values: 7x5 8x9 }
    promql_expr_test:
      - expr: count by (alertname, instance) (count_over_time(ALERTS{alertstate="firing"}[8m]))
        eval_time: 8m
        exp_samples: [{ labels: '{alertname="DasnetCertificationStalled", instance="stalled"}', value: 1 }]

  - name: single events that increase() does not see
    interval: 1m
    input_series:
      - { series: 'dasnet_storage_corrupt_files_total{job="dasnet", instance="before-first-scrape"}', values: _x39 1x10 }
      - { series: 'dasnet_recovery_insufficient_total{job="dasnet", instance="in-gap"}', values: 0x29 stale _x9 1x10 }
      - { series: 'dasnet_gateway_invalid_commitments_total{job="dasnet", instance="restarted"}', values: 1x50 }
      - { series: 'process_start_time_seconds{job="dasnet", instance="restarted"}', values: 0x39 2390x10 }
      - { series: 'dasnet_dropped_total{job="dasnet", instance="new-series", reason="api_disk"}', values: _x40 1x10 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 42m
        exp_samples:
          - { labels: '{alertname="DasnetShardsCorrupt", instance="before-first-scrape"}', value: 1 }
          - { labels: '{alertname="DasnetBlockUnrecoverable", instance="in-gap"}', value: 1 }
          - { labels: '{alertname="DasnetGatewayInvalidCommitment", instance="restarted"}', value: 1 }
          - { labels: '{alertname="DasnetProducerDiskFailing", instance="new-series"}', value: 1 }

  - name: a failed scrape does not repeat an old event, and counters with equal labels do not collide
    interval: 1m
    input_series:
      - { series: 'dasnet_gateway_invalid_commitments_total{job="dasnet", instance="gateway"}', values: 1x19 stale 1x20 }
      - { series: 'dasnet_mesh_sent_bytes_total{job="dasnet", instance="gateway"}', values: 1+1x40 }
      - { series: 'dasnet_mesh_received_bytes_total{job="dasnet", instance="gateway"}', values: 1+1x40 }
    promql_expr_test:
      - { expr: "count_over_time(ALERTS[25m])", eval_time: 35m }
      - { expr: "count(dasnet:events:recent)", eval_time: 35m, exp_samples: [{ labels: "{}", value: 2 }] }

  - name: one light node finds the only block available, one is scraped just before its verdict, and one finds none
    interval: 1m
    input_series:
      - { series: 'dasnet_light_head{job="dasnet", instance="timely"}', values: 0x4 1x10 }
      - { series: 'dasnet_light_verdicts_total{job="dasnet", instance="timely", status="available"}', values: 0x4 1x10 }
      - { series: 'dasnet_light_head{job="dasnet", instance="early"}', values: 0x4 1x10 }
      - { series: 'dasnet_light_verdicts_total{job="dasnet", instance="early", status="available"}', values: 0x5 1x9 }
      - { series: 'dasnet_light_head{job="dasnet", instance="stalled"}', values: 0x4 1x10 }
      - { series: 'dasnet_light_verdicts_total{job="dasnet", instance="stalled", status="available"}', values: 0x15 }
    promql_expr_test:
      - expr: count by (alertname, instance) (count_over_time(ALERTS{alertstate="firing"}[15m]))
        eval_time: 15m
        exp_samples: [{ labels: '{alertname="DasnetVerdictsStalled", instance="stalled"}', value: 1 }]

  - name: lasting faults fire, and a single 503 or slow block does not
    interval: 1m
    input_series:
      - series: dasnet_gateway_request_duration_seconds_count{job="dasnet", instance="lasting", code="503"}
        values: 1+6x15
      - series: dasnet_gateway_request_duration_seconds_count{job="dasnet", instance="once", code="503"}
        values: 1x4 2x10
      - { series: 'dasnet_stage_seconds_sum{job="dasnet", instance="lasting", stage="verify"}', values: 0+45x15 }
      - { series: 'dasnet_stage_seconds_count{job="dasnet", instance="lasting", stage="verify"}', values: 0+15x15 }
      - { series: 'dasnet_stage_seconds_sum{job="dasnet", instance="once", stage="verify"}', values: 1x4 4x10 }
      - { series: 'dasnet_stage_seconds_count{job="dasnet", instance="once", stage="verify"}', values: 1x4 2x10 }
      - { series: 'dasnet_relay_load_percent{job="dasnet", instance="lasting"}', values: 80x15 }
      - { series: 'dasnet_relay_load_percent{job="dasnet", instance="once"}', values: 100 20x14 }
      - { series: 'dasnet_disk_available_bytes{job="dasnet", instance="lasting"}', values: 9x15 }
      - { series: 'dasnet_disk_size_bytes{job="dasnet", instance="lasting"}', values: 100x15 }
      - { series: 'dasnet_storage_disk_healthy{job="dasnet", instance="once"}', values: 1x4 0 1x9 }
    promql_expr_test:
      - expr: count by (alertname, instance) (count_over_time(ALERTS{alertstate="firing"}[15m]))
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="DasnetGatewayBlockMissing", instance="lasting"}', value: 1 }
          - { labels: '{alertname="DasnetVerificationSlow", instance="lasting"}', value: 1 }
          - { labels: '{alertname="DasnetRelayOverloaded", instance="lasting"}', value: 1 }
          - { labels: '{alertname="DasnetDiskSpaceLow", instance="lasting"}', value: 1 }

  - name: certificates of 160 hours that are new, due for renewal, and overdue
    interval: 1m
    input_series:
      - series: dasnet_relay_tls_certificate_expiry_timestamp_seconds{job="dasnet", instance="new"}
        values: 576000x5
      - series: dasnet_relay_tls_certificate_expiry_timestamp_seconds{job="dasnet", instance="due"}
        values: 192000x5
      - series: dasnet_relay_tls_certificate_expiry_timestamp_seconds{job="dasnet", instance="overdue"}
        values: 140000x5
      - { series: 'dasnet_relay_tls_certificate_lifetime_seconds{job="dasnet", instance="new"}', values: 576000x5 }
      - { series: 'dasnet_relay_tls_certificate_lifetime_seconds{job="dasnet", instance="due"}', values: 576000x5 }
      - { series: 'dasnet_relay_tls_certificate_lifetime_seconds{job="dasnet", instance="overdue"}', values: 576000x5 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: [{ labels: '{alertname="DasnetCertificateExpiring", instance="overdue"}', value: 1 }]
