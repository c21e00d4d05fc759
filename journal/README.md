# Journal

The journal records how dasnet came to be as it is. Each entry describes the code of its time, and later entries may have replaced its design. [The manual](../README.md#documentation) describes the present.

- [Decisions](#decisions) give a problem, the options with their figures, and what failed.
- [Measurements](#measurements) show where the time went, and keep the figures of earlier commits.
- [Bugs](bugs/README.md) give the cause, the fix and the test of each bug. The open ones are in the [known issues](../docs/known-issues.md).

## Decisions

### Blocks, commitments and cryptography

- [Cell size: 128 B against 512 B](cell-size.md)
- [Certificate verification cost](certificate.md)
- [Commitment style: Merkle roots with fraud proofs](commitment-style.md)
- [Custody layout](custody.md)
- [Header version 2 and the geometry of large blocks](header-version-2.md)
- [Key agreement for circuits](key-agreement.md)
- [A fair KZG square](kzg.md)
- [Library cryptography](library-cryptography.md)
- [Relay certificate](relay-certificate.md)
- [A second form of the certificate](schnorr-certificate.md)
- [Hashing and erasure kernels](square-kernels.md)

### Sampling and anonymity

- [Anonymous sampling](anonymity.md)
- [Attacks on eight-circuit sampling](attacks-on-eight-circuits.md)
- [A wallet sends at a constant rate](constant-rate.md)
- [Connections that a NAT drops silently](dead-connections.md)
- [Eight circuits, a relay certificate and spare keys](eight-circuits.md)
- [A failed entry must produce evidence before the next block](evidence-before-the-next-block.md)
- [Measuring P5, and the leaks that it found](linkability.md)
- [P5 against the signals of constant-rate sampling, and a guesser for 50,000 light nodes](linkability-new-signals.md)
- [Moving circuits, and pushed beacons](moves-and-audits.md)
- [Sampling on demand, and what it costs](on-demand.md)
- [Subscription span and path length](span-and-path-length.md)
- [Standing connections for fraud notices](standing-connections.md)
- [The cost of unobtainable blocks](unobtainable-blocks.md)
- [Missing and unused heights](unused-heights.md)

### Relays under load

- [An attack must not make honest nodes work](attacks-create-no-work.md)
- [The backlog after an outage](backlog-after-an-outage.md)
- [Returning wallets at the large load](catch-up-at-the-large-load.md)
- [The cost of circuits and samples](data-path.md)
- [The exit's quota of fetched bytes](exit-fetch-quota.md)
- [Bounded shares for handshakes and joins](join-shares.md)
- [The overload invariants](overload-invariants.md)
- [Relay capacity and refused nodes](relay-capacity.md)
- [Relays at the large load: oldest first, and no wait that rests on one link](relays-at-the-large-load.md)
- [Rounds](rounds.md)
- [Lateness must create no work in a relay](slack.md)
- [Slow relays shed circuits between blocks, and silence needs no certificate](slow-and-silent-relays.md)
- [Why `light-mass-arrival` failed on 8 cores](mass-arrival.md)
- [A failover goes before newer blocks](failover-first.md)
- [Draining the few slow relays](draining-slow-relays.md)

### Rejection

- [The rejection certificate comes before the proof](certificate-first.md)
- [The cost of a mis-encoded block](fraud-proof-cost.md)
- [One copy of a fraud proof](fraud-proofs-once.md)
- [The rejection certificate](rejection-certificate.md)
- [Rejections at the large load](rejections-at-the-large-load.md)

### Recovery

- [Uploads batched over blocks](batched-uploads.md)
- [Late recovery uploads](late-uploads.md)
- [Recovery from light nodes](recovery.md)
- [Recovering many large blocks](recovery-at-the-large-load.md)
- [A recovery needs evidence of loss](recovery-needs-evidence.md)
- [Limits of recovery that stay open](recovery-open-limits.md)
- [Recovery uploads without circuits](uploads.md)
- [A recovery beside new blocks](recovery-beside-new-blocks.md)
- [Why `light-recovery-many` missed P1 on 8 cores](many-small-blocks.md)

### Dispersal and transport

- [Control messages first on server links](control-first.md)
- [Dispersal: coded two-hop broadcast or pipelined trees](dispersal.md)
- [Dispersal in bursts and crashes, and its CPU time](dispersal-costs.md)
- [Shares by speed, echoes and the forwarder's queue](forwarding.md)
- [Memory budgets](memory-budgets.md)
- [One pacer for the bulk writes of a process](pacing.md)
- [Pipelining blocks by credit](pipeline-by-credit.md)
- [Runtime tuning held to the 20% test](runtime-tuning.md)
- [One limit for the send queues, shared writes and lost links](send-queues.md)
- [Stall repair without a feedback loop, and rate limits](stall-repair.md)
- [Transport: a full mesh of TCP links](transport.md)

### Certification and durability

- [Certification](certification.md)
- [Old disks, I/O errors and wrong clocks](durable-answers.md)
- [Heights after a lost disk](heights-after-a-lost-disk.md)
- [Exact retries, and pacing](idempotency.md)
- [The producer: persist, then sign](producer.md)
- [Standby producers, and the producer across epochs](standby-producers.md)
- [Auditing storage nodes](storage-audit.md)
- [Terms in place of reservations](terms.md)
- [A week of history](week-of-history.md)
- [Witness quorums and logged certificates](witness-quorums.md)

### Epochs

- [Agreement on the link that ends an epoch](agreement-on-links.md)
- [The link between epochs, and how readers follow it](epoch-links.md)
- [Epochs on servers: one network per epoch](epochs-on-servers.md)
- [Wallets across epochs](wallet-epochs.md)
- [Approvals in commitments](approvals-in-commitments.md)

### Rollups, readers and wallets

- [The archiver: one state per height, and one window of copies](archiver.md)
- [One blob per key, across producers](blob-keys.md)
- [Packing blobs](blob-packing.md)
- [The light node in a browser](browser.md)
- [One light node for all tabs](browser-tabs.md)
- [Following the head, and sharing a gateway's reads](head-subscription.md)
- [Quotas and deadlines on HTTP ports](http-quotas.md)
- [An empty reply needs a reason that holds for the rollup](other-layers.md)
- [Thousands of readers](readers.md)
- [Reading blocks from servers that may be down, paused or lying](retrieval.md)
- [Commitments that cannot halt a rollup](settlement.md)
- [A wallet's reads and its data budget](wallet-reads-and-budget.md)

### Test tools

- [The adversary](adversary.md)
- [CI in ten minutes](ci.md)
- [Why a partitioned host's clock bound reached seconds](clock-bound.md)
- [The devnet: a shared timeline instead of a coordinator](devnet.md)
- [600,000 connections on one machine](devnet-connections.md)
- [Reports that cannot look better than the run](honest-reports.md)
- [What the live page cannot read from the history](live-page.md)
- [Limits for the overload benchmarks](overload-benchmarks.md)
- [Showing where a block's time goes](phase-tables.md)

## Measurements

### Runs at full size

- [The reference load on 1,000 machines](multi-machine.md)
- [64 one-core relays on separate machines](sixty-four-relays.md)
- [192 relays, and 1,000 machines](thousand-machines.md)
- [The large load](large-load.md)
- [The reference load on 32 cores](overload.md)
- [The reference load on 32 cores with AVX-512](reference-load-avx512.md)
- [The reference load on the final design](reference-load-again.md)

### Hardware limits and costs

- [Roofline](roofline.md)
- [Roofline of a relay](relay-roofline.md)
- [Roofline of a storage node](storage-roofline.md)
- [The cost of a verdict](cost-of-a-verdict.md)
- [The light link's cost per message and per connection](light-link-costs.md)
- [A light node's cost in a swarm](light-node-cost.md)
- [A light node's cost outside its state machine](light-node-cpu.md)
- [What a one-core relay's machine spends its time on](relay-machine-costs.md)
- [Server CPU time without AVX-512](server-cpu.md)
- [Server memory](server-memory.md)
- [Sizing](sizing.md)
- [Wake-ups and acknowledgements on one-core machines](wake-ups-and-acknowledgements.md)

### Figures of earlier commits

- [Baseline](baseline.md)
- [Figures of commit 680bb75](figures-at-680bb75.md)
- [Figures at af5d448](figures-at-af5d448.md)
- [Figures as published at 22014cf](figures-at-22014cf.md)
- [Figures of the promises' scenarios](figures-of-the-promises.md)
- [P5 in detail: every signal, figure and limit at 4dfd9f83](linkability-in-detail.md)
- [Measurements that the guides used to hold](figures-from-the-guides.md)

### Checks and records

- [Independent promise check](promise-check.md)
- [Review of the Go tests that were loosened or removed after af5d448](eased-tests.md)
- [Tests of the faults of af5d448](known-faults.md)
- [Every change, by release](changes-by-release.md)
