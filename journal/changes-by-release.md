# Every change, by release

[The changelog](../CHANGELOG.md) has what users must know, and the upgrade steps. This is the complete list, as it was written at the time.

## From commit 22014cf to 4dfd9f83

### Added

- **Members, keys, addresses and limits change on a running network.** Administrators approve a transition with offline keys, and `dasnet network propose`, `sign`, `publish`, `update` and `status` carry it through.
  Servers apply it without a restart, and say when a retired one can be switched off. Wallets, readers, gateways, archives and the contract follow from their first file, and the validity hash never changes.
  Such network files have version 6. With them a wallet has a trust period of 180 days, and a server whose key is not listed waits for a transition that adds it. `--key` may be repeated.
- **Standby producers.** A roster lists up to 8 producers. A standby takes over within 10 s, with no second receipt for a height or a key.
  Repeat `--producer`, set `client.SubmitterOptions.StandbyURLs`, or put `deploy/haproxy/producers.cfg` before op-batcher.
- **Blobs: many rollups share one network.** `POST /v1/blobs/{namespace}` packs submissions into shared blocks. `--tenants-file` gives each rollup its tokens, namespaces and quota, and SIGHUP reloads it.
  Gateways and producers serve a namespace with a proof of completeness, and ranges with their proofs. `dasnet submit --namespace`, `dasnet blob` and package `client` submit, read and follow one.
- Wallets read verified bytes of an available block with `ReadCommitment` and `ReadRange`, and take a monthly data budget, in the Go, npm and mobile packages. `dasnet light --gateway` serves such reads over HTTP.
- `dasnet network show` prints the cores, memory, disk and traffic of each role for `--wallets`, and the wallets that a rebuild needs. `network create` and `propose` take `--limits large` for 32 MiB every 2 s,
  and warn about limits that servers or wallets cannot sustain.
- `dasnet status`, the metrics and the alerts cover epochs, differing parameters, standbys, repairs, and whether light nodes can reach a relay.
- Scenarios have transitions, standbys, tenants, gateways with followers, round trips between regions and packet loss. `roster-change`, `producer-failover`, `shared-rollups` and `followers` are built in.
- `dasnet archive verify` checks an archive, and `dasnet get --archive` reads blocks, ranges and proofs from one. S3 stores gain `--archive-addressing`, `--archive-iam-role` and renewable credentials.
- A gateway reports blocks that were pruned before it archived them, shares one subscription and one download among a block's readers, and caches the block for 30 s. `Reader.Follow` subscribes to the head instead of polling.
- Metrics for the version, disks, memory budgets, pacing, the archive and a relay's load and weight; a Grafana dashboard; a container recipe.
- The devnet's `--phases` and its live page show where a block's time goes. The report counts each relay's messages and packets by kind and second.
  There are benchmarks for overload, joins and wide-area rates, and `scripts/multi-machine/` runs a devnet on several machines.

### Changed

- Headers have version 2, with a term, a producer index, a payload format, the hash of the epoch's link and the digest of the idempotency key. They and Alt-DA commitments grow by 59 bytes. Version 1 stays valid everywhere.
  `client.Header` gains these fields, and the contract's `verifyCommitment` also returns `payloadFormat`.
- `POST /put` packs its frame, and answers with a commitment of version 3, which names a range and has 8 more bytes. Without a key, the retry of a frame joins the earlier one only until the producer restarts.
  `--max-pending` also bounds the queued blobs, so the producer may hold twice that much.
- A reader reports a block as absent, and a gateway discards a commitment of a later epoch, only after the newest servers have denied a next epoch.
- A 32 MiB block is rebuilt from 22,200 wallets instead of 107,000. A wallet downloads 33 KB for it instead of 23, and holds 6.9 KB instead of 4. For 8 MiB it holds 4.2 KB, now with the certificate.
- Terms replace reservations. A receipt takes 3 round trips instead of 8, and one more without a key.
  - A starting producer needs a witness quorum that can write, so full disks count as down.
  - After a restart of the producer, a block that has a key is joined only with that key. A 503 has `Dasnet-Header` only once the block is certified.
  - A replaced producer process can spread a second header of a used height, which gets no certificate. Two signed headers therefore no longer prove a malicious producer.
- The producer keeps up to 96 MiB in flight by the servers' credit, and sends no rows of padding. Round trips of 200 ms sustain 32 MiB/s instead of 10. Receipts wait while most relays are over 48 MiB behind.
- Every storage node forwards rows, the oldest block first, and a slow one fewer or none. The producer replaces silent forwarders about 0.3 s after the others have answered.
- On Linux, servers pace their rows, samples and writes to light nodes, which used to overflow a rate-limited link. Among distant peers a process begins at 1 Gbit/s and adapts to packet losses. Among near ones it has no limit until packets are lost.
- A server stays within 2 GiB in a backlog. Servers and gateways set the Go memory limit to about 1.8 GiB, and the block cache shrinks near it. Verifying 32 MiB takes up to 23% less CPU time.
- A server with an empty or old disk votes after the newest 6,144 headers, and claims no absence of older ones until it has them. Repair downloads only a node's own shards, recent and endangered blocks first.
  A week's ledger opens in 1.5 s, and its file shrinks after mass pruning, which needs space for a copy of the remaining records. A pass of the default scrub takes at most 48 hours.
- Readers together get what a server's other traffic leaves of 64 MiB/s, at least 8 MiB/s, and half a core. A server admits 1,024 of them instead of 256, and they stay with near servers.
- An overloaded network of relays gets slower instead of collapsing. Without slack, relays wait up to 25 s for a slow peer, which lowers its weight instead of being excluded. Handshakes, joins, catch-up and uploads have bounded shares.
  A relay that lags by 700 ms for several blocks sheds subscribers, and circuits at their renewal, so a `dasnet_relay_weight` below 16 is normal on a slower machine. Timeouts allow for round trips and retransmissions.
  Relays find silent peers about 2 s after a block's pushes, and light nodes replace a circuit as soon as its exit is listed as down.
- A light node writes about once per 4 s, whether blocks are regular, late or withheld, and leaves its entry only on evidence. An entry that is silent toward one node alone is therefore left later:
  after 7 s instead of 4, or up to 55 s on an idle network. Four standbys learn a node's entry, which helps several colluding relays.
- A light node leaves an entry that turns silent during a fraud after about 3 s. False hints move it only when it needs a new circuit. After an outage of all relays, the next block needs one connection.
  It ranks relays by their identities, so each wallet picks other preferred relays once. A connection takes 6 packets instead of 9, and `dasnet light` needs a quarter of the CPU time.
- Relays send a rejection certificate for every mis-encoded block, and a fraud proof only if there is none in time.
- A recovery needs a certificate, and more servers that lack the block than the certificate allows. It takes up to 16 large blocks at once, instead of 64 MiB.
- `dasnet network create --force` keeps the addresses of the current network file. Only the output of `dasnet network member` moves a server.

### Fixed

- The archive lost blocks on a store with slow writes, did not notice writes that the store changed, and skipped new blocks after a restore of the servers. Objects that an `http://` store saved with their chunked framing are readable.
- A gateway discarded the commitments of another layer, and those of another network if the validity hash had `0x`, lacked digits or was given as the password. With a trailing slash in its URL, an oversized commitment got 431.
- A mis-encoded block was never rejected if other blocks filled every decoder. Bursts of large blocks evicted decoders and stalled.
- The producer abandoned a certified block whose submission still waited, after a quarter of a short retention. Late receipts queued one ledger commit each on a slow disk.
- Servers called wallets to recover blocks that were only late.
- A malicious producer alone could get a second block certified at the height of an available one.
- An exit that had lost a certified block's rows never pushed it. A full block cache read up to 1,024 ledger records per block, and evicted new blocks before their certificates arrived.
- Servers that were catching up could confirm to each other that a block does not exist, if its holders failed meanwhile. `dasnet_storage_repair_backlog` could be 0 before a starting node had found its missing shards. A storage node whose shard directory was replaced by a file stayed ready.
- Several recovered blocks at once held up each other, and new blocks, on the servers' links. Full send queues could close the link of a live peer before that of a silent one.
- An invalid signature point burnt the transaction's gas in the contract.
- Alerts failed at Prometheus's default scrape interval, and with short-lived TLS certificates.
- A browser tab reported "connected" without a worker, Firefox reconnected up to 40 s late, and the npm package threw a `ReferenceError` in Node.js.
- A light node with three dead preferred relays never regained its 12 connections.
- A block above the `max_block_size` of too many servers got 503 and stalled `available_through`. It gets 413 with that cause, and uses no height.
- The live page kept healthy figures in a stall, and a devnet that ended with pending receipts reported false violations.

## Commit 22014cf

### Changed

- The producer stores a receipt and every idempotency key before it replies, which takes two more fsyncs. A late receipt waits until the block's retention has restarted.
- Servers refuse a second process with the producer's key while the first one answers, and report two processes with any other key.
- The producer refuses a data directory, and a light node a store, of other keys or another epoch. A producer waits if servers report a pruned height above its own.
- A gateway answers an invalid commitment with 503 until a server, its archive or the validity hash has confirmed its keys. It refuses an archive of other keys or `legacy_commitments`.
- `POST /put` answers 413 to a frame that op-node would drop.
- `dasnet network create --force` refuses to change a network's keys or epoch, keeps its ID, and omitted flags keep the replaced file's values. A member file named `.PUB` or `.pub.txt` is an error.
- `dasnet network upgrade --allow-missing` derives placeholder keys whose secret nobody knows. Such a file has version 5, which earlier releases refuse.
- A server verifies its whole ledger at the start. `/readyz` and `/healthz` fail while the ledger is blocked.
- Servers keep each block in memory for 60 s at the default rate limits too, in a cache of up to 640 MiB, and up to 128 MiB of the cells of withheld blocks.
- Relays exclude a peer whose pushes trail on consecutive blocks, and do not announce undecided headers above the rate limits.
- A light node offers its retained headers after each start, and shortens its keepalive interval behind a NAT that drops idle connections within 52 s.
- BLS secrets are multiplied in constant time.
- Light nodes offer lost headers with their joint certificates. A producer waits up to 6 s for such offers if neither its disk nor a server knows a height.
- Relays with over 2,000 standbys notify them of a fraud within 4 s instead of 1 s. A light node closes a relay that floods it with new fraud notices,
  and ignores a rejection certificate for a block whose joint certificate it has.
- Relays fsync their cached shards. They rebuild a lost block that storage nodes do not deliver, and list it at `/v1/recoveries`.
- A new devnet without a scenario has 18 relays, which keeps P5. `dasnet network create` and `dasnet network show` note a roster with fewer than 14.
- Five scenarios have shorter block intervals, and a scenario fails if a running colluder misses the start of its attack.
- Servers store the producer's heights, idempotency keys and sent receipts in `reservations-v1`, which adds a round trip and an fsync before each dispersal and each receipt.
  They store their highest certified offer in `highest-offer`. Without a storage quorum, the producer announces no header.
- `dasnet submit` and `client.Submitter` send the token only over `https` or to loopback.
- Without the validity hash, a gateway answers 503 to a commitment that may be valid under another network file, until it has served a block.
  It records that in `$STATE_DIRECTORY` (default `~/.cache/dasnet`) and in the archive's `rollup` object. With the hash, it also skips commitments of earlier epochs.
- `dasnet network create --force` and `network upgrade --force` refuse to replace an invalid file, and `upgrade` also a file of the same network with other parameters. Correct or delete that file first.
- A relay's exclusion outlives a reconnection. A restart ends it at most once in 16 minutes.
- A light node reports a final verdict only after it has written it. It is not ready while a write has stalled for 12 s or a record is unreadable.
- The producer disperses a block only after a witness quorum has reserved its height, and a first receipt takes one more round trip. With an empty disk it waits for one more server
  while a third of each role is down. Its `/readyz` is 503 without links to two thirds of the storage nodes, and a process without a quorum yields to another.
- Servers copy reservations from each other and from the producer. Their data directories gain `copied-reservations-v1`, `join-height`, `misencoded/` and `ledger/unlisted/`,
  and the producer's `joint-certificate-v1` and `deliveries-v1`. If relays complete the witness quorum, each dispersal and each receipt takes a further round trip.
- During a pause, a light node's `SkipBacklog` and `SetOnDemand` wait for its store.
- Relays announce at most 24 undecoded headers. A light node closes a relay that exceeds a quota of unrequested bytes, and avoids it for an hour.
- A light node that full relays refuse stays connected to one that has room, and learns of frauds there.
- A light node's `first_height` can fall: in its first minute if standbys contradict its entry, and if restored servers use heights again.
- A full HTTP port still admits addresses that hold few connections. Shortly before a request's wait for memory times out, a gateway or producer aborts transfers beyond the first half of that memory
  that would need over 8 s. A public address's fifth waiting request gets 503.
- The gateway's alerts also fire for errors before the first scrape. Install the new `deploy/prometheus/alerts.yml`.
- Relays take a height as pruned once storage nodes report it so, even if they still cache its block.
- A server exits if its `LOCK` or `ledger/` is deleted or replaced while it runs. It stores the rows of a hidden root in `misencoded-rows/` until that block is rejected.
- A receipt takes a further round trip. A producer process that has not started after 30 s yields to another. Its data directory gains `joint-certificate-time`.
- A gateway reads each retained block's archive object four times per retention period, which S3 may bill, and replaces a damaged one. An overloaded gateway's 503 can take 60 s.
- The devnet has the scenarios `notice-flood` and `pruned-block-renewed`. Its check `flat-resources` compares the p90 of a restarted node.

### Fixed

- Lost blocks were not recovered if there were many, if they lay below the servers' head or at a reused height, or if the wallets returned late.
- After a restore of all servers, the producer reused heights that wallets had returned, or stayed below the recovered head.
- A link between servers closed when a credit met a large high-priority frame.
- A cell that was released after more than 2 minutes did not repair its withheld block.
- Retention counted the time for which a block was pending, and an outage longer than the retention stopped the producer permanently.
- A crash or an old disk could reuse a receipt, an expired or forgotten key added a block twice, and small blocks overtook large ones at the rate limit.
- A damaged pending block lost its height and keys, and a full disk ended the producer. `dasnet submit` omitted its key after a truncated reply.
- Mis-encoded blocks escaped rejection after 32 uncertified heights, just above the rate limits, and after a header flood and a restart. A server with a stale head refused the real one.
- A changed `max_block_size` or `burst_size` made certified blocks invalid or unreadable.
- `--output /dev/stdout` replaced a redirected file, and `--output` could replace a private key file. `dasnet get` now refuses one file for `--output` and `--proof`.
- A damaged `ledger.db` deadlocked a server, hid records or crashed each start. A shard file that could not be opened was never repaired.
- A server whose retention grew did not fetch the blocks that its peers kept, and disk replacements made the network forget its pruned height.
- The archive kept unreadable objects and temporary files, and stalled on an undecidable height or an S3 transfer.
- `dasnet_quorum_margin` counted non-voting relays, and `dasnet status` showed no relay votes under a network file of version 3.
- A light node's `available_through` covered damaged or missing records. It dropped an interrupted catch-up and failed writes, and learned of a late release only after minutes.
- Twelve colluding relays of a large roster could make a pruned block "available".
- After a failed circuit, a light node used its contacts as exits. After several corrupting entries, its retries starved. An on-demand node noticed silent relays late,
  and a node with one honest standby left a silent entry after up to 10 s.
- In browsers, a takeover during an outage of the site ended the node and lost `skipBacklog`. The package did not start under Vite 7's development server.
- After a loss of all ledgers, other headers or a lowered `max_block_size` kept a lost block out, and light nodes lacked circuits and standbys even with idle relays.
- Recovered blocks stayed uncertified if more than 256 waited for a storage quorum. A colluding entry could keep its clients' cells out of every recovery.
- One relay could link a wallet's uploaded cells after the wallet restarted, or across two to four lost blocks. Storage nodes could force further releases of uploaded cells.
- Servers did not repair blocks that outlived higher ones. A brief read error at the start discarded a ledger, or a light node's records.
- An archive kept gaps after a restore of itself or of the servers, copied nothing while it lagged beside a silent server, and gave up slow uploads.
- An oversized submission got a broken pipe instead of 413. `dasnet audit` failed nodes that pruned on time after most disks were replaced.
- An overloaded server downloaded a fraud proof from every peer, so a series of large proofs exhausted its memory.
- A mis-encoded block was not rejected if undecided headers filled its height, or if larger blocks evicted it while it waited for the rate limit.
- A new light node skipped a burst that was certified while it connected, and one lying standby kept it undecided in a large roster.
- A damaged secret made a light node's cells useless, short runs never expired a verdict, a skip of the backlog was lost with a dead connection,
  and offers revealed the blocks that an on-demand wallet had requested.
- A retry added its block twice after the producer's disk was lost or restored, or after an unsent receipt expired. A replaced producer process published used heights, and two processes could split the servers.
- On a slow link, a catch-up never ended and starved new blocks. `Close` of a paused light node dropped its failed writes, and `Resume` missed the verdicts that another node had stored.
- In browsers, a takeover did not survive throttled or stalled downloads, and a node skipped its missed blocks after its database was cleared.
- Relays that were late on every block suspended all deadlines, and two certified headers of a height shared one. During a backlog, joining nodes delayed later blocks, and light nodes left one entry after another.
- A hung archive delayed the gateway's replies without limit.
- With 14 to 31 relays, a lost block could be rebuilt from a few exits, which helped one relay link pairs of uploaded cells. Such a recovery now usually takes up to 2 s longer.
- A light node deleted the verdict and cells of a late block early, sampled nothing after a long restore of the servers, and called a block pruned that had outlived higher ones.
- An "unknown" record replaced an unreadable one or another node's verdict. A pending skip of the backlog was lost at a restart, and a rollback made `available_through` cover unknown heights.
- A lying entry could make a new light node skip a burst. On a slow link, many requests for old blocks delayed new ones.
- A key got a second receipt or block after the producer was restored, resumed or reconnected. A late receipt could name a block that no server held.
- Erased servers refused the height that the producer had reserved. After a restart with a third of each role down, a block whose certificate no log held was unreadable.
- Rejected headers filled a height and shielded further mis-encoded blocks. Announced blocks whose rows came in a burst were rejected late, and a hidden root not at all after a restart of the servers.
- An archive kept truncated objects, and a gateway that reached no server or whose writes hung raised no alert. A failed write of the rollup record was not repeated.
- The check of a legacy list passed omitted commitments from before the archive. A malformed commitment of an earlier epoch halted op-node.
- The upgrade from commit 680bb75 restarted the retention of every block. `dasnet audit` failed the last nodes with original disks.
- Servers with an old head refused the producer's next height for hours. A light node dropped fraud notices beyond 64 at once, and after a short pause it stayed with a dead entry.
- A lasting backlog suspended the timeout of old blocks, and could expire the deadlines of honest relays.
- Colluding relays could make a pruned block "available" if the producer renewed it only on relays, or if honest relays had new disks.
- A relay with a new disk or a corrected retention dropped the samples of retained blocks, and one that missed a late receipt pruned its block early.
- A pruned head read as "currently unavailable" after a disk replacement. `dasnet audit` failed nodes that had pruned a burst on time.
- Lost blocks that wallets had sampled only on request were not recovered between retained heights. The fix needs upgraded relays and wallets.
- A retry after a failed delivery and a restart of the producer added its block twice. A replaced producer process reported its own header for a height with another's receipt.
- A wallet stopped after operators raised the block rate, and kept a single connection after a fast rolling restart of the relays.
- Requests for absent hashes delayed a wallet's other requests, and an on-demand node never said "pruned" to infrequent requests. A paused node could write to a store that another had locked.
- Restarted relays omitted the rejections of a full height, and learned missed fraud proofs slowly.
- A lagging archive raised no alert. A gateway aborted steady readers as soon as another request waited.
- In browsers, a takeover lost final verdicts, and a throttled `light.wasm` ended the node.
- `dasnet submit` ignored its timeout while its input stalled. It, `get` and `verify` ignored signals while a pipe blocked.

## Commit ae93e62

### Added

- Rejection certificates reject a mis-encoded block whose fraud proof is too large to spread, or does not exist. A rejected verdict
  has `evidence`: `fraud_proof`, or `rejection_certificate`, which trusts both quorums.
- `dasnet gateway --archive` keeps blocks beyond retention, in a directory or an S3-compatible bucket.
- `dasnet status` and `dasnet audit` show which member is down, behind or without its shards.
- Range proofs that third parties verify offline: `dasnet get --proof`, `dasnet verify`, and `ProveRange` and `VerifyRangeProof` in `client`.
- A Solidity verifier of commitments with an example inbox, and `dasnet network export-roster`.
- `NotifyNetworkChange`, `POST /v1/network-change` and the browser's `online` event reconnect a light node at once. The browser package has `paused`.
- `SubmitError.RetryAfter`, `submitted_at` in the producer's `GET /v1/blocks/{height}`, and `dasnet network upgrade --allow-missing`.
- Alerts for missing joint certificates, a quorum without margin, slow verification, a relay without clients, refused submissions and invalid commitments.
- `dasnet devnet suite` runs the built-in scenarios. New ones cover NATs, degraded relays, partitions, mass arrivals, hidden roots and slow fraud proofs.
  Scenario files have `nat_timeout`, `throttle` and repeated events.
- The devnet reports writes, packets, the time to each hop, the machine's other load, non-default rate limits and the latency of your own blocks.
  Its live page lists past outages. That page and the example wallet copy a whole header hash.

### Changed

- Relays exchange frames in steps, replace a missing reply with a dummy, exclude slow peers and end closed circuits.
  A light node has no timeout per circuit, and leaves an entry that trails its standbys.
- The blocks of a burst are dispersed and sampled in order, and a crashed storage node's rows are reassigned at once.
- Blocks that are lost at once are recovered together: one upload carries cells of up to 32 blocks. Uploads take at most half of one core of a relay.
- With a third of the storage nodes down, a receipt needs two thirds of the relays. A network that starts with a third of each role down
  waits for one more server, and `/readyz` names the candidates.
- Servers reserve 96 MiB of block buffers after their start.
- A light node that all of its relays refuse as full says so in its verdicts and status, closes its connections and tries one relay per 20 s.
  Refused nodes no longer use up the connections that admitted ones need, and a full relay limits its handshakes. Relays export `dasnet_relay_max_clients`, and scenarios have
  `max_clients` and the check `admission`, which `relays-full` uses.
- Circuit layers and uploads are sealed with exported HPKE keys, so a spare key takes a sixth of the memory.
- New networks admit 8 MiB every 2 s. Existing network files keep their limits.
- The buffers that peers and clients can fill share one memory limit. A relay that nears it disconnects the light nodes with the most unread data.
- Requests for old heights make all relays together fetch at most 512 MiB/s.
- In scenarios, a block with `hide_roots` must be rejected, and `light-recovery` fails when a node misses the next block.

### Fixed

- After an outage of the storage quorum, the queued submissions overtook the blocks that had waited longest.
- With old disks, two blocks could get a receipt for one height. A height now gets one even if the disks of the producer and of
  any third of each role are old.
- An available block could be unreadable after every server crashed.
- A flood of headers could exceed a height's limit, so that a server refused the real block.
- One invalid Alt-DA commitment on L1 stopped op-node's derivation for good.
- On slow machines, exits released recovery uploads before most nodes had answered, which exceeded P5's bound. They now wait for up to 16 s
  while uploads arrive, and a node that reaches a relay before it is ready asks again after 1 s.
- An exit reused a nonce when a middle repeated a request, which could reveal the samples to that middle.
- An invalid proxy variable made a wallet connect directly. It now refuses to start. A proxy may answer `CONNECT` with any 2xx status.
- A NAT could drop a light node's idle standbys, so that it missed a rejection. Nodes send keepalives every 52 s, report an ignored request
  within 15 s, and replace dead connections. An outdated wallet reports `update required`, and backs off to one dial per hour.
- A light node downloaded a fraud proof up to 12 times. It downloads one copy, and avoids a relay that sent a forgery.
- A light node gave up on blocks whose certificates were late, and skipped those certified while it connected. An unused height stopped
  `available_through`, and `backlog` counted rejected blocks.
- Relays and HTTP ports free the connections of clients that vanished. A loop of WebSocket control frames or tiny fragments ends its connection.
- Servers notice a silently lost link within 40 s. Links and repair resume promptly after a partition, a long outage or a lost disk.
- A producer did not start with half of the relays down. Its 503 names the members that it waits for.
- `client.Submitter` waited for a silent producer without limit. Without a deadline it now fails after 2 minutes without progress, so set one
  if `--certify-timeout` is longer.
- The rate limit starved large blocks, and an `Idempotency-Key` in quotes was another key.
- `GOMEMLIMIT` made relays collect garbage constantly. A reverse proxy in 100.64.0.0/10 had one client's quota.
- Release archives hold the changelog and every file that their docs link to.
- The example wallet ends a wait after 30 s, pauses all of its tabs, and counts the blocks that its table omits.
- The live page no longer shows a new or a released block as withheld, and keeps the selected square and the focused row in view.

## Commit af5d448

### Added

- Relays sign the blocks that they verify. "Available" needs half of them, instead of samples from 32 distinct exits.
- Waiting for a height or hash samples that block anywhere in retention, also through `POST /v1/verdicts/{height}`. That tells the node's relays
  which block it is; `Subscribe` and `GetVerdict` reveal nothing. A pruned height returns `light.ErrPruned`.
- Light nodes can sample on demand, skip their backlog, and report their traffic and the cause of an outage. Browser tabs share one node.
- `Idempotency-Key` on submissions, which `client` and `dasnet submit` send.
- Limits on blocks and bytes per second in the network file, which every server enforces and the producer paces itself to.
- SIGHUP reloads a relay's TLS certificate. New alerts cover a full producer disk, Alt-DA 404s, a frozen light node and an expiring certificate.
- Scenarios for bursts, failovers, obstructing and steering relays, forged certificates and large fraud proofs. `dasnet devnet --share-signature-checks`.

### Changed

- A light node uses 8 circuits of four cells, up to 12 standing connections, and one retry budget (protocol). It uses more CPU time
  per block, and P5's bound on pairs needs at least 14 relays. Blocks that an old light store left unfinished are sampled with new cells.
- All public-key cryptography comes from libraries, and a certificate is one BLS signature. The Schnorr form, beacons and their metrics are removed.
- A starting producer or storage node also waits for more than half of the relays, or a storage node for every other storage node.
- Up to 32 lost blocks are recovered from light nodes at once.
- Every HTTP port limits request heads and connections per address, and answers 400 to a malformed query.
- `dasnet submit` and `dasnet get` fail when they make no progress, not after a fixed time.
- Nodes name the difference between their network files. `Pause` releases a directory store's lock.
- Retention counts a server's running time, so a wrong clock prunes nothing early.
- A devnet run fails on an out-of-memory kill or a retracted verdict, and divides costs by delivered blocks. The example wallet listens on port 7490.

### Fixed

- Servers restored from old disks could certify a second block at one height, and report the first as not found.
- Submissions could get 503 forever after a height conflict or the loss of every disk. A producer with an empty disk skipped heights.
- Exhausted file descriptors or a damaged ledger made records read as absent, and a failed read discarded a shard file.
- Stall repair and the producer's retries multiplied the traffic of a slow network. Slow links and transfers timed out while data flowed.
- Unfinished requests could exhaust a relay's memory, and stalled clients could hold the producer's and the gateway's.
- Errors about a producer URL could print its token.
- A malformed query of `/v1/verdicts/{height}` returned another header's verdict. `/v1/verdicts` did not stream through nginx.
- Damaged metadata files are repaired where that is safe, and temporary files are removed. The browser node reopens a cleared IndexedDB.
- Every duration flag accepts days, and token files may be UTF-16.
- The live page and the example wallet stay correct through outages, rejections and expiry.

## Commit 680bb75

The first version: producer, storage node, relay, light node and gateway; the `light` and `client` Go packages; the browser
package; and the devnet with its scenarios and checker.

To upgrade from a development build up to commit 6f386a2, create the keys and the network file again and empty every data directory.
Call `Close` on the result of `light.OpenDirectoryStore` before opening its directory again.
