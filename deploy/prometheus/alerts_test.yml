# promtool test rules deploy/prometheus/*_test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s

tests:
  - name: the producer's disk refuses every block
    interval: 15s
    input_series:
      - series: dasnet_dropped_total{job="dasnet", instance="producer", reason="api_disk"}
        values: 0x8 1x40
      - series: dasnet_dropped_total{job="dasnet", instance="producer", reason="api_too_large"}
        values: 0+1x48
    alert_rule_test:
      - { alertname: DasnetProducerDiskFailing, eval_time: 2m }
      - alertname: DasnetProducerDiskFailing
        eval_time: 3m
        exp_alerts:
          - exp_labels: { job: dasnet, instance: producer, reason: api_disk, severity: critical }
            exp_annotations: { summary: producer refuses blocks because it cannot write to its disk }
      - { alertname: DasnetProducerDiskFailing, eval_time: 10m }

  - name: the gateway discards a commitment, and then lacks a block
    interval: 15s
    input_series:
      - series: dasnet_gateway_invalid_commitments_total{job="dasnet", instance="gateway"}
        values: 0x8 1x8
      - series: dasnet_gateway_request_duration_seconds_count{job="dasnet", instance="gateway", code="503"}
        values: 0x8 1+1x32
      - series: dasnet_gateway_request_duration_seconds_count{job="dasnet", instance="gateway", code="200"}
        values: 0+4x16
      - series: dasnet_gateway_archive_errors_total{job="dasnet", instance="gateway"}
        values: 0x8 1x8
    alert_rule_test:
      - { alertname: DasnetGatewayArchiveFailing, eval_time: 2m }
      - alertname: DasnetGatewayArchiveFailing
        eval_time: 3m
        exp_alerts:
          - exp_labels: { job: dasnet, instance: gateway, severity: warning }
            exp_annotations: { summary: "gateway cannot read or fill its archive" }
      - { alertname: DasnetGatewayInvalidCommitment, eval_time: 2m }
      - alertname: DasnetGatewayInvalidCommitment
        eval_time: 3m
        exp_alerts:
          - exp_labels: { job: dasnet, instance: gateway, severity: critical }
            exp_annotations: { summary: "gateway discarded a commitment: check the batcher and this node's network file" }
      - { alertname: DasnetGatewayBlockMissing, eval_time: 6m }
      - alertname: DasnetGatewayBlockMissing
        eval_time: 9m
        exp_alerts:
          - exp_labels: { job: dasnet, instance: gateway, code: "503", severity: critical }
            exp_annotations: { summary: "gateway answers 503, so an OP node cannot derive the chain" }

  - name: blocks are pruned before they are archived, and supplied a day later
    interval: 1m
    input_series:
      - series: dasnet_gateway_archive_lost_heights{job="dasnet", instance="gateway"}
        values: 0x4 3x1440 0x10
    alert_rule_test:
      - { alertname: DasnetGatewayArchiveLostBlocks, eval_time: 4m }
      - alertname: DasnetGatewayArchiveLostBlocks
        eval_time: 24h
        exp_alerts:
          - exp_labels: { job: dasnet, instance: gateway, severity: critical }
            exp_annotations: { summary: "gateway lacks 3 pruned heights: run dasnet archive verify, and copy them from another archive" }
      - { alertname: DasnetGatewayArchiveLostBlocks, eval_time: 24h10m }

  - name: a gateway counts errors before its first scrape
    interval: 15s
    input_series:
      - series: dasnet_gateway_archive_errors_total{job="dasnet", instance="gateway"}
        values: 1x32
      - series: dasnet_gateway_invalid_commitments_total{job="dasnet", instance="gateway"}
        values: 1x32
    alert_rule_test:
      - alertname: DasnetGatewayArchiveFailing
        eval_time: 1m
        exp_alerts:
          - exp_labels: { job: dasnet, instance: gateway, severity: warning }
            exp_annotations: { summary: "gateway cannot read or fill its archive" }
      - alertname: DasnetGatewayInvalidCommitment
        eval_time: 1m
        exp_alerts:
          - exp_labels: { job: dasnet, instance: gateway, severity: critical }
            exp_annotations: { summary: "gateway discarded a commitment: check the batcher and this node's network file" }
      - { alertname: DasnetGatewayArchiveFailing, eval_time: 7m }
      - { alertname: DasnetGatewayInvalidCommitment, eval_time: 7m }

  - name: a ready light node's head is frozen after an idle period
    interval: 15s
    input_series:
      - series: dasnet_ledger_head{job="dasnet", instance="relay"}
        values: 7x40 8+4x40
      - series: dasnet_light_head{job="dasnet", instance="frozen"}
        values: 7x80
      - series: dasnet_ready{job="dasnet", instance="frozen"}
        values: 1x80
      - series: dasnet_light_head{job="dasnet", instance="following"}
        values: 7x40 7+4x40
      - series: dasnet_ready{job="dasnet", instance="following"}
        values: 1x80
      - series: dasnet_light_head{job="dasnet", instance="on-demand"}
        values: 7x80
      - series: dasnet_ready{job="dasnet", instance="on-demand"}
        values: 1x80
      - series: dasnet_light_on_demand{job="dasnet", instance="on-demand"}
        values: 1x80
      - series: dasnet_light_head{job="dasnet", instance="not-ready"}
        values: 7x80
      - series: dasnet_ready{job="dasnet", instance="not-ready"}
        values: 0x80
    alert_rule_test:
      - { alertname: DasnetLightHeadFrozen, eval_time: 10m }
      - alertname: DasnetLightHeadFrozen
        eval_time: 13m
        exp_alerts:
          - exp_labels: { job: dasnet, instance: frozen, severity: critical }
            exp_annotations: { summary: "frozen is ready, but its head does not follow the network" }

  - name: a TLS certificate is about to expire and is then renewed
    interval: 1m
    input_series:
      # 7 days and 10 minutes, then 90 days.
      - series: dasnet_relay_tls_certificate_expiry_timestamp_seconds{job="dasnet", instance="relay"}
        values: 605400x20 7776000x10
      - series: dasnet_relay_tls_certificate_lifetime_seconds{job="dasnet", instance="relay"}
        values: 7776000x30
    alert_rule_test:
      - { alertname: DasnetCertificateExpiring, eval_time: 5m }
      - alertname: DasnetCertificateExpiring
        eval_time: 15m
        exp_alerts:
          - exp_labels: { job: dasnet, instance: relay, severity: warning }
            exp_annotations: { summary: The TLS certificate of relay expires soon; renew it and reload }
      - { alertname: DasnetCertificateExpiring, eval_time: 25m }

  - name: blocks get no joint certificate, while another server only has one in progress at every scrape
    interval: 15s
    input_series:
      - series: dasnet_ledger_head{job="dasnet", instance="storage"}
        values: 0+4x60
      - series: dasnet_ledger_joint_head{job="dasnet", instance="storage"}
        values: 0+4x20 80x40
      - series: dasnet_blocks_without_joint_certificate{job="dasnet", instance="storage"}
        values: 0x20 51x40
      - series: dasnet_ledger_head{job="dasnet", instance="healthy"}
        values: 1+4x60
      - series: dasnet_ledger_joint_head{job="dasnet", instance="healthy"}
        values: 0+4x60
      - series: dasnet_blocks_without_joint_certificate{job="dasnet", instance="healthy"}
        values: 1x60
    alert_rule_test:
      - { alertname: DasnetJointCertificatesStalled, eval_time: 5m }
      - alertname: DasnetJointCertificatesStalled
        eval_time: 8m
        exp_alerts:
          - exp_labels: { job: dasnet, instance: storage, severity: critical }
            exp_annotations:
              summary: storage has new blocks without a joint certificate, so light nodes report them unknown
      - { alertname: DasnetJointCertificatesMissing, eval_time: 5m }
      - alertname: DasnetJointCertificatesMissing
        eval_time: 8m
        exp_alerts:
          - exp_labels: { job: dasnet, instance: storage, severity: warning }
            exp_annotations:
              summary: storage has 51 recent blocks without a joint certificate

  - name: the storage quorum has no margin
    interval: 15s
    input_series:
      - series: dasnet_quorum_margin{job="dasnet", instance="relay", quorum="storage"}
        values: 3x20 0x20
      - series: dasnet_quorum_margin{job="dasnet", instance="relay", quorum="relay"}
        values: 1x40
    alert_rule_test:
      - { alertname: DasnetQuorumMarginExhausted, eval_time: 6m }
      - alertname: DasnetQuorumMarginExhausted
        eval_time: 8m
        exp_alerts:
          - exp_labels: { job: dasnet, instance: relay, quorum: storage, severity: critical }
            exp_annotations:
              summary: relay reaches no more storage nodes than a certificate needs

  - name: a relay verifies in 4 s and loses its clients, while another has never had any
    interval: 15s
    input_series:
      - series: dasnet_stage_seconds_sum{job="dasnet", instance="relay", stage="verify"}
        values: 0+1x20 36+16x40
      - series: dasnet_stage_seconds_count{job="dasnet", instance="relay", stage="verify"}
        values: 0+4x60
      - series: dasnet_stage_seconds_sum{job="dasnet", instance="relay", stage="disperse"}
        values: 0+1x60
      - series: dasnet_stage_seconds_count{job="dasnet", instance="relay", stage="disperse"}
        values: 0+4x60
      - series: dasnet_relay_clients{job="dasnet", instance="relay"}
        values: 30x20 0x40
      - series: dasnet_relay_clients{job="dasnet", instance="new"}
        values: 0x60
    alert_rule_test:
      - { alertname: DasnetVerificationSlow, eval_time: 6m }
      - alertname: DasnetVerificationSlow
        eval_time: 13m
        exp_alerts:
          - exp_labels: { job: dasnet, instance: relay, severity: warning }
            exp_annotations:
              summary: relay needs more than 2 s to receive and verify a block; check its CPU and link
      - { alertname: DasnetRelayLostClients, eval_time: 6m }
      - alertname: DasnetRelayLostClients
        eval_time: 11m
        exp_alerts:
          - exp_labels: { job: dasnet, instance: relay, severity: warning }
            exp_annotations:
              summary: relay has lost all of its light nodes; check its speed and its light port

  - name: the producer refuses one submission at the rate limit, and fails another
    interval: 15s
    input_series:
      - series: dasnet_dropped_total{job="dasnet", instance="producer", reason="api_rate_limit"}
        values: 0x8 1x40
      - series: dasnet_dropped_total{job="dasnet", instance="producer", reason="api_unconfirmed"}
        values: 0x8 1x40
    alert_rule_test:
      - { alertname: DasnetRateLimitExceeded, eval_time: 2m }
      - alertname: DasnetRateLimitExceeded
        eval_time: 3m
        exp_alerts:
          - exp_labels: { job: dasnet, instance: producer, reason: api_rate_limit, severity: warning }
            exp_annotations:
              summary: producer refuses blocks because they exceed the network's rate limits
      - { alertname: DasnetSubmissionsFailing, eval_time: 2m }
      - alertname: DasnetSubmissionsFailing
        eval_time: 3m
        exp_alerts:
          - exp_labels: { job: dasnet, instance: producer, reason: api_unconfirmed, severity: warning }
            exp_annotations:
              summary: producer answers submissions with 503

  - name: a relay without capacity for a failover
    interval: 15s
    input_series:
      - series: dasnet_relay_clients{job="dasnet", instance="relay"}
        values: 1300x60 1400x60
      - series: dasnet_relay_max_clients{job="dasnet", instance="relay"}
        values: 2000x121
    alert_rule_test:
      - { alertname: DasnetRelayNearlyFull, eval_time: 14m }
      - alertname: DasnetRelayNearlyFull
        eval_time: 28m
        exp_alerts:
          - exp_labels: { job: dasnet, instance: relay, severity: warning }
            exp_annotations:
              summary: relay has 1400 light nodes, and would refuse some if a third of the relays failed

  - name: a transition, in which one server leaves, one joins, one lags and one has no link
    interval: 15s
    input_series:
      - series: dasnet_ledger_head{job="dasnet", instance="member"}
        values: 100+4x80
      - series: dasnet_ledger_head{job="dasnet", instance="lagging"}
        values: 100x80
      - series: dasnet_transition_pending{job="dasnet", instance="lagging"}
        values: 1x80
      - series: dasnet_ledger_head{job="dasnet", instance="leaving"}
        values: 100x80
      - series: dasnet_membership{job="dasnet", instance="leaving", state="retiring"}
        values: 1x80
      - series: dasnet_ledger_head{job="dasnet", instance="joining"}
        values: 0x80
      - series: dasnet_epoch_started{job="dasnet", instance="joining"}
        values: 1x80
      - series: dasnet_epoch_latest{job="dasnet", instance="joining"}
        values: 2x80
      - series: dasnet_ready{job="dasnet", instance="left"}
        values: 0x80
      - series: dasnet_membership{job="dasnet", instance="left", state="retired"}
        values: 1x80
    alert_rule_test:
      - { alertname: DasnetNodeNotReady, eval_time: 15m }
      - alertname: DasnetHeadBehind
        eval_time: 15m
        exp_alerts:
          - exp_labels: { job: dasnet, instance: lagging, severity: warning }
            exp_annotations: { summary: lagging is at least 216 heights behind }
      - alertname: DasnetTransitionStalled
        eval_time: 3m
        exp_alerts:
          - exp_labels: { job: dasnet, instance: lagging, severity: critical }
            exp_annotations: { summary: lagging has no link for an endorsed proposal; blocks stop at its first height }
      - alertname: DasnetServerRetired
        eval_time: 1m
        exp_alerts:
          - exp_labels: { job: dasnet, instance: left, state: retired, severity: warning }
            exp_annotations: { summary: left has left the network and retains no block; switch it off }

  - name: a standby and a takeover fire nothing, and then no producer is active
    interval: 15s
    input_series:
      - { series: 'dasnet_producer_state{job="dasnet", instance="first", state="active"}', values: 1x39 0x80 }
      - { series: 'dasnet_producer_state{job="dasnet", instance="first", state="waiting"}', values: 0x39 1 0x38 1x40 }
      - { series: 'dasnet_producer_state{job="dasnet", instance="second", state="active"}', values: 0x40 1x38 0x40 }
      - { series: 'dasnet_producer_state{job="dasnet", instance="second", state="waiting"}', values: 0x79 1x40 }
      - { series: 'dasnet_ready{job="dasnet", instance="second"}', values: 1x120 }
      - { series: 'dasnet_dropped_total{job="dasnet", instance="second", reason="api_standby"}', values: 0+1x120 }
    promql_expr_test:
      - { expr: 'count_over_time(ALERTS{alertstate="firing"}[19m])', eval_time: 19m }
    alert_rule_test:
      - alertname: DasnetNoActiveProducer
        eval_time: 23m
        exp_alerts:
          - exp_labels: { job: dasnet, severity: critical }
            exp_annotations: { summary: No producer accepts blocks; /activez names the cause }

  - name: a server keeps another limit, and a relay cannot reach its light URL
    interval: 1m
    input_series:
      - { series: 'dasnet_network_parameter{job="dasnet", instance="storage", name="max_block_size"}', values: 1024x70 }
      - { series: 'dasnet_network_parameter{job="dasnet", instance="relay", name="max_block_size"}', values: 2048x70 }
      - { series: 'dasnet_epoch_started{job="dasnet", instance="relay"}', values: 1x70 }
      - { series: 'dasnet_epoch_latest{job="dasnet", instance="relay"}', values: 1x70 }
      - { series: 'dasnet_relay_light_url_reachable{job="dasnet", instance="relay", url="wss://relay"}', values: 1x9 0x60 }
    promql_expr_test:
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 12m }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 65m
        exp_samples:
          - { labels: '{alertname="DasnetParametersDiffer"}', value: 1 }
          - { labels: '{alertname="DasnetLightURLUnreachable"}', value: 1 }
