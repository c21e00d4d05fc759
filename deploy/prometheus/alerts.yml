# The rules hold for scrape intervals of up to a minute, which is Prometheus's default:
# - A range is at least 4m, so that it has two samples even if a scrape fails.
# - Nodes are scraped at different times, so a node is compared with the others' values of 90s earlier.
# - An alert on a single event uses dasnet:events:recent, so a new Prometheus reports a running node's earlier events once.
# Test them with: promtool test rules deploy/prometheus/*_test.yml
groups:
  - name: dasnet-events
    rules:
      # The counters that rose in the last 5 minutes. Unlike increase(), this includes events before a
      # counter's first scrape, during failed scrapes, and after a restart that ends at the same count.
      - record: dasnet:events:recent
        expr: |
          label_replace({__name__=~"dasnet_.+_total"}, "counter", "$1", "__name__", "(.+)") > 0
          unless (
            label_replace({__name__=~"dasnet_.+_total"}, "counter", "$1", "__name__", "(.+)")
            == label_replace(last_over_time({__name__=~"dasnet_.+_total"}[30m] offset 5m), "counter", "$1", "__name__", "(.+)")
            unless on (job, instance) time() - process_start_time_seconds < 300
          )
      # The servers that no started epoch has reached yet, or that have left. They get no blocks and no light nodes.
      - record: dasnet:outside_roster
        expr: |
          max by (job, instance) (
            dasnet_membership{state!="member"} == 1 or dasnet_epoch_started < dasnet_epoch_latest and dasnet_ledger_head == 0
          )

  - name: dasnet-servers
    rules:
      - alert: DasnetNodeDown
        expr: up{job="dasnet"} == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes"
      - alert: DasnetNodeNotReady
        expr: dasnet_ready == 0 unless on (job, instance) dasnet_membership{state=~"waiting|retired"} == 1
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
        expr: |
          max by (job) (dasnet_ledger_head offset 90s or dasnet_light_head offset 90s)
          - on (job) group_right dasnet_ledger_head > 10
          unless on (job, instance) dasnet:outside_roster
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is at least {{ $value }} heights behind"
      - alert: DasnetTransitionStalled
        expr: dasnet_transition_pending == 1
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has no link for an endorsed proposal; blocks stop at its first height"
      - alert: DasnetServerRetired
        expr: dasnet_membership{state="retired"} == 1
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has left the network and retains no block; switch it off"
      - alert: DasnetQuorumMarginExhausted
        expr: dasnet_quorum_margin <= 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} reaches no more {{ $labels.quorum }} nodes than a certificate needs"
      - alert: DasnetJointCertificatesStalled
        expr: dasnet_ledger_joint_head < dasnet_ledger_head offset 90s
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
        expr: |
          sum without (stage) (
            rate(dasnet_stage_seconds_sum{stage=~"disperse|verify"}[4m]) / rate(dasnet_stage_seconds_count[4m])
          ) > 2
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} needs more than 2 s to receive and verify a block; check its CPU and link"
      - alert: DasnetRateLimitExceeded
        expr: |
          max without (counter) (
            dasnet:events:recent{counter="dasnet_dropped_total", reason=~"api_rate_limit|block_rate_limit|header_rate_limit"}
          )
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} refuses blocks because they exceed the network's rate limits"
      - alert: DasnetParametersDiffer
        expr: min by (job, name) (dasnet_network_parameter) != max by (job, name) (dasnet_network_parameter)
          and on (job) min by (job) (dasnet_epoch_started) == max by (job) (dasnet_epoch_latest)
          unless on (job) max by (job) (dasnet_membership{state!="member"}) == 1
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "The servers' network files differ in {{ $labels.name }}; run dasnet status"
      - alert: DasnetFileDescriptorsLow
        expr: process_open_fds{job="dasnet"} / process_max_fds > 0.8
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} uses over 80% of its file descriptor limit"
      - alert: DasnetDiskSpaceLow
        expr: dasnet_disk_available_bytes / dasnet_disk_size_bytes < 0.1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk left"

  - name: dasnet-producer
    rules:
      - alert: DasnetCertificationStalled
        expr: |
          dasnet_producer_pending_blocks > 0 and dasnet_producer_pending_blocks offset 90s > 0
          and dasnet_producer_certified_blocks_total == dasnet_producer_certified_blocks_total offset 90s
        labels: { severity: critical }
        annotations:
          summary: "Blocks get no certificate; more than a third of the storage nodes may be down"
      - alert: DasnetNoActiveProducer
        expr: max by (job) (dasnet_producer_state{state="waiting"}) == 1 unless max by (job) (dasnet_producer_state{state="active"}) == 1
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "No producer accepts blocks; /activez names the cause"
      - alert: DasnetSubmissionsFailing
        expr: |
          max without (counter) (
            dasnet:events:recent{counter="dasnet_dropped_total", reason=~"api_timeout|api_relay_timeout|api_unconfirmed|api_overloaded"}
          )
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} answers submissions with 503"
      - alert: DasnetProducerDiskFailing
        expr: max without (counter) (dasnet:events:recent{counter="dasnet_dropped_total", reason="api_disk"})
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} refuses blocks because it cannot write to its disk"

  - name: dasnet-gateway
    rules:
      - alert: DasnetGatewayBlockMissing
        expr: |
          dasnet_gateway_request_duration_seconds_count{code="503"}
          != dasnet_gateway_request_duration_seconds_count offset 2m
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} answers 503, so an OP node cannot derive the chain"
      - alert: DasnetGatewayArchiveFailing
        expr: max without (counter) (dasnet:events:recent{counter="dasnet_gateway_archive_errors_total"})
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot read or fill its archive"
      - alert: DasnetGatewayArchiveLostBlocks
        expr: dasnet_gateway_archive_lost_heights > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} lacks {{ $value }} pruned heights: run dasnet archive verify, and copy them from another archive"
      - alert: DasnetGatewayInvalidCommitment
        expr: max without (counter) (dasnet:events:recent{counter="dasnet_gateway_invalid_commitments_total"})
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} discarded a commitment: check the batcher and this node's network file"

  - name: dasnet-storage
    rules:
      - alert: DasnetDiskFailing
        expr: dasnet_storage_disk_healthy == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot write to its disk and does not sign"
      - alert: DasnetShardsCorrupt
        expr: |
          max without (counter) (
            max_over_time(dasnet:events:recent{counter="dasnet_storage_corrupt_files_total"}[1h])
          )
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
        expr: |
          max without (counter) (
            max_over_time(dasnet:events:recent{counter="dasnet_recovery_insufficient_total"}[5m])
          )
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
      - alert: DasnetLightURLUnreachable
        expr: dasnet_relay_light_url_reachable == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot connect to {{ $labels.url }}; check its port and its TLS certificate"
      - alert: DasnetRelayOverloaded
        expr: avg_over_time(dasnet_relay_load_percent[5m]) > 75
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has too little spare CPU time for a failover or a burst"
      - alert: DasnetRelayLostClients
        expr: dasnet_relay_clients == 0 and max_over_time(dasnet_relay_clients[1d]) >= 3 unless on (job, instance) dasnet:outside_roster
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
        # ACME clients renew with a third of the lifetime left, so this fires at a quarter, or at 7 days if that is later.
        expr: |
          dasnet_relay_tls_certificate_expiry_timestamp_seconds - time()
          < (
            clamp_max(dasnet_relay_tls_certificate_lifetime_seconds / 4, 7 * 86400)
            or 0 * dasnet_relay_tls_certificate_expiry_timestamp_seconds + 86400
          )
        labels: { severity: warning }
        annotations:
          summary: "The TLS certificate of {{ $labels.instance }} expires soon; renew it and reload"

  - name: dasnet-light
    rules:
      - alert: DasnetLightHeadFrozen
        # An idle network does not fire it: another node must have had a higher head.
        expr: |
          max by (job) (
            dasnet_ledger_head offset 90s or dasnet_producer_certified_height offset 90s or dasnet_light_head offset 90s
          ) > on (job) group_right dasnet_light_head
          and dasnet_light_head == dasnet_light_head offset 90s
          and dasnet_ready == 1
          unless dasnet_light_on_demand == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} is ready, but its head does not follow the network"
      - alert: DasnetVerdictsStalled
        expr: |
          dasnet_light_head offset 90s > dasnet_light_head offset 3m
          and ignoring (status) dasnet_light_verdicts_total{status="available"} == dasnet_light_verdicts_total offset 3m
          unless dasnet_light_on_demand == 1
        labels: { severity: critical }
        annotations:
          summary: "Blocks are certified, but {{ $labels.instance }} finds none available"
      - alert: DasnetBlockRejected
        expr: |
          max without (counter) (
            max_over_time(dasnet:events:recent{counter="dasnet_light_verdicts_total", status="rejected"}[1h])
          )
        labels: { severity: critical }
        annotations:
          summary: "The producer signed an incorrectly encoded block"
