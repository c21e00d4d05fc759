groups:
  - name: dasnet-servers
    rules:
      - alert: DasnetNodeDown
        expr: up{job="dasnet"} == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes"
      - alert: DasnetNodeNotReady
        expr: dasnet_ready == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has not caught up with its peers"
      - alert: DasnetNodeIsolated
        expr: dasnet_mesh_links == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has no link to another server"
      - alert: DasnetHeadBehind
        expr: max by (job) (dasnet_ledger_head or dasnet_light_head) - on (job) group_right dasnet_ledger_head > 10
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is {{ $value }} heights behind"
      - alert: DasnetQuorumMarginExhausted
        expr: dasnet_quorum_margin <= 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} reaches no more {{ $labels.quorum }} nodes than a certificate needs"
      - alert: DasnetJointCertificatesStalled
        expr: dasnet_ledger_joint_head < dasnet_ledger_head offset 1m
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has new blocks without a joint certificate, so light nodes report them unknown"
      - alert: DasnetJointCertificatesMissing
        expr: dasnet_blocks_without_joint_certificate > 6 # the default burst
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has {{ $value }} recent blocks without a joint certificate"
      - alert: DasnetVerificationSlow
        expr: >
          sum without (stage) (
            rate(dasnet_stage_seconds_sum{stage=~"disperse|verify"}[2m]) / rate(dasnet_stage_seconds_count[2m])
          ) > 2
        for: 3m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} needs more than 2 s to receive and verify a block; check its CPU and link"
      - alert: DasnetRateLimitExceeded
        expr: increase(dasnet_dropped_total{reason=~"(api|block|header)_rate_limit"}[5m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} refuses blocks because they exceed the network's rate limits"
      - alert: DasnetFileDescriptorsLow
        expr: process_open_fds{job="dasnet"} / process_max_fds > 0.8
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} uses over 80% of its file descriptor limit"

  - name: dasnet-producer
    rules:
      - alert: DasnetCertificationStalled
        expr: dasnet_producer_pending_blocks > 0 and increase(dasnet_producer_certified_blocks_total[1m]) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Blocks get no certificate; more than a third of the storage nodes may be down"
      - alert: DasnetSubmissionsFailing
        expr: increase(dasnet_dropped_total{reason=~"api_(timeout|relay_timeout|unconfirmed|overloaded)"}[5m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} answers submissions with 503"
      - alert: DasnetProducerDiskFailing
        expr: increase(dasnet_dropped_total{reason="api_disk"}[5m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} refuses blocks because it cannot write to its disk"

  - name: dasnet-gateway
    rules:
      - alert: DasnetGatewayBlockMissing
        expr: increase(dasnet_gateway_request_duration_seconds_count{code="503"}[2m]) > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} answers 503, so an OP node cannot derive the chain"
      - alert: DasnetGatewayArchiveFailing
        expr: |
          increase(dasnet_gateway_archive_errors_total[5m]) > 0
          or (dasnet_gateway_archive_errors_total > 0 unless dasnet_gateway_archive_errors_total offset 5m)
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot read or fill its archive"
      - alert: DasnetGatewayInvalidCommitment
        expr: |
          increase(dasnet_gateway_invalid_commitments_total[5m]) > 0
          or (dasnet_gateway_invalid_commitments_total > 0 unless dasnet_gateway_invalid_commitments_total offset 5m)
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} discarded a commitment: check the batcher and this node's network file"

  - name: dasnet-storage
    rules:
      - alert: DasnetDiskFailing
        expr: dasnet_storage_disk_healthy == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot write to its disk and does not sign"
      - alert: DasnetShardsCorrupt
        expr: increase(dasnet_storage_corrupt_files_total[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} found corrupt shard files; check its disk"
      - alert: DasnetRepairStalled
        expr: dasnet_storage_repair_backlog > 0 and increase(dasnet_storage_repaired_blocks_total[5m]) == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot repair the shards of {{ $value }} blocks"
      - alert: DasnetBlockUnrecoverable
        expr: increase(dasnet_recovery_insufficient_total[10m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "Neither servers nor light nodes hold enough cells of a block"

  - name: dasnet-relay
    rules:
      - alert: DasnetRelayPeersUnhealthy
        expr: dasnet_relay_peers_unhealthy > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} finds {{ $value }} relays down or slow"
      - alert: DasnetRelayLostClients
        expr: dasnet_relay_clients == 0 and max_over_time(dasnet_relay_clients[1d]) >= 3
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has lost all of its light nodes; check its speed and its light port"
      - alert: DasnetRelayNearlyFull
        expr: dasnet_relay_clients > 2 / 3 * dasnet_relay_max_clients
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has {{ $value }} light nodes, and would refuse some if a third of the relays failed"
      - alert: DasnetCertificateExpiring
        expr: dasnet_relay_tls_certificate_expiry_timestamp_seconds - time() < 7 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The TLS certificate of {{ $labels.instance }} expires within 7 days; renew it and reload"

  - name: dasnet-light
    rules:
      - alert: DasnetLightHeadFrozen
        # An idle network does not fire it: another node must have had a higher head a minute ago.
        expr: >
          max by (job) (
            dasnet_ledger_head offset 1m or dasnet_producer_certified_height offset 1m or dasnet_light_head offset 1m
          ) > on (job) group_right dasnet_light_head
          and changes(dasnet_light_head[2m]) == 0
          and dasnet_ready == 1
          unless dasnet_light_on_demand == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} is ready, but its head does not follow the network"
      - alert: DasnetVerdictsStalled
        expr: >
          delta(dasnet_light_head[2m]) > 0
          unless ignoring (status) increase(dasnet_light_verdicts_total{status="available"}[2m]) > 0
          unless dasnet_light_on_demand == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Blocks are certified, but {{ $labels.instance }} finds none available"
      - alert: DasnetBlockRejected
        expr: increase(dasnet_light_verdicts_total{status="rejected"}[1h]) > 0
        labels: { severity: critical }
        annotations:
          summary: "The producer signed an incorrectly encoded block"
