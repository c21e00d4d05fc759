# promtool test rules deploy/prometheus/alerts_test.yml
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
    alert_rule_test:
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
    alert_rule_test:
      - { alertname: DasnetCertificateExpiring, eval_time: 5m }
      - alertname: DasnetCertificateExpiring
        eval_time: 15m
        exp_alerts:
          - exp_labels: { job: dasnet, instance: relay, severity: warning }
            exp_annotations: { summary: The TLS certificate of relay expires within 7 days; renew it and reload }
      - { alertname: DasnetCertificateExpiring, eval_time: 25m }
