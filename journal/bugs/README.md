# Bugs

Each entry describes one bug in the code of its time. The open ones are in the [known issues](../../docs/known-issues.md).

- [Requests for absent blocks delayed other requests at long round trips](absent-requests-fill-the-window.md)
- [The alert rules assumed one instant and a scrape every 15 s](alerts-at-the-default-interval.md)
- [An archive accepted `legacy_commitments = "none"` and then refused the correct file](archive-accepts-none.md)
- [Faults that left the archive without a block, or the gateway without its archive](archive-faults.md)
- [A read-only gateway without `s3:ListBucket` no longer started on an older archive](archive-roster-forbidden.md)
- [A lagging archive skipped a block that outlived higher ones](archive-skips-retained-block.md)
- [After a restore, the archive silently lacked blocks](archive-trusts-its-progress.md)
- [The devnet skipped colluders whose link was closed](attack-notice-skipped.md)
- [After a burst, the audit failed nodes that had pruned on time](audit-after-a-burst.md)
- [An audit failed nodes that had pruned on time](audit-after-disk-replacements.md)
- [After a restart of most servers, the audit failed the others](audit-fails-nodes-after-restarts.md)
- [The audit counted an unknown join height as an old disk](audit-unknown-join-height.md)
- [The audit failed honest nodes and passed colluders](audit-without-block-ages.md)
- [A storage node dropped blocks after 30 s at the default rate limit](block-cache-lifetime.md)
- [Honest relays vouched for a block that the storage nodes had pruned](block-renewed-only-on-relays.md)
- [A producer process that could not start locked out one that could](blocked-producer-kept-its-links.md)
- [Blocks below the pruned height were not repaired, and a rolling disk replacement lost them](blocks-below-the-pruned-height.md)
- [The duration of BLS operations depended on the secret key](bls-secret-timing.md)
- [Wrong verdicts when both quorums collude](both-quorums-collude.md)
- [A browser node hid an outage of its site, and was late after an outage of the relays](browser-outages.md)
- [A takeover in the browser could end the node, or lose a skip](browser-takeover.md)
- [Blocks in a burst above the rate limits were rejected late](burst-of-rows-for-old-headers.md)
- [A relay's first effective exclusion lasted 16 minutes](cancelled-exclusions-doubled.md)
- [Two peers could keep a cancelled fraud pull in the table](cancelled-fraud-pull-retained.md)
- [A catch-up was dropped while no relay answered](catch-up-dropped-while-relays-are-silent.md)
- [A catch-up on a slow link never ended](catch-up-on-a-slow-link.md)
- [Certified offers kept other blocks out of recovery](certified-offers-displace-recoveries.md)
- [A chunked `POST /put` certified a frame that op-node drops](chunked-oversized-frame.md)
- [A node skipped its missed blocks after the browser had cleared the database](cleared-database-lacks-progress.md)
- [A colluding entry kept its clients' cells out of every recovery](colluding-entry-loses-cells.md)
- [Several slow writes stalled a light node without an error](consecutive-slow-writes.md)
- [After one failed circuit, contacts became exits](contacts-as-exits.md)
- [Corrupting entries made a block seem withheld](corrupting-entries.md)
- [A credit closed a link between honest servers](credit-inside-a-frame.md)
- [A damaged archive object of a plausible size was kept](damaged-archive-object-is-kept.md)
- [`available_through` covered a damaged record](damaged-light-record.md)
- [A flipped bit in a light node's secret made its cells useless](damaged-light-secret.md)
- [A damaged pending file lost its key](damaged-pending-block.md)
- [A receipt could be sent although only one server had its delivered record](delivered-record-of-a-minority.md)
- [A hidden root at a full height was not rejected if a quorum missed its rows](disputed-block-at-a-full-height.md)
- [An entry wrote each overdue reply separately](dummies-in-separate-writes.md)
- [Two processes with one key were never reported](duplicate-key-unreported.md)
- [A server kept running after its data directory was emptied](emptied-data-directory-of-a-running-server.md)
- [A late third and a starved third suspended all deadlines](endless-grace-period.md)
- [An entry that feigned congestion held back new blocks](entry-feigns-congestion.md)
- [After an erasure of every disk, the producer outran the light nodes](erased-producer-outruns-offers.md)
- [Queued mis-encoded blocks were announced after they had lost their rows](evicted-queued-blocks-announced.md)
- [Recovered blocks beyond 256 were never certified again](evicted-votes.md)
- [After a restart, a receipt whose delivery had failed counted as sent](failed-delivery-counts-as-sent.md)
- [A light node never repeated a failed write](failed-light-write.md)
- [A failed lookup hid a commitment that the legacy list omits](failed-lookup-hides-an-omitted-commitment.md)
- [Failing disks halted the network while every node reported healthy](failed-reservation-hid-a-failing-disk.md)
- [Nodes left one honest entry after another during a backlog](failovers-during-a-backlog.md)
- [A lying entry made a new node skip a burst](false-certificate-ages.md)
- [An entry with a false status learned a wallet's requested blocks](false-status-reveals-requests.md)
- [P5 fails with fewer than 14 relays](few-relays.md)
- [Without `s3:ListBucket`, a requested block could stay out of the archive](forbidden-object-not-archived.md)
- [`network create --force` changed the network ID without notice](force-changes-network-id.md)
- [`--force` lost a network file's parameters](force-lost-network-parameters.md)
- [`network create --force` restored the old address of a moved server](force-restored-old-addresses.md)
- [Storage nodes could force further releases of uploaded cells](forced-releases.md)
- [Forged certificates made a relay ignore valid ones](forged-offers-exclude-valid-ones.md)
- [Notices were most of the cost of a mis-encoded block](fraud-notice-costs.md)
- [Overloaded servers downloaded a fraud proof from all other servers](fraud-proof-copies-between-servers.md)
- [Full disks on the relays and a third of the storage nodes stopped every verdict](full-disks-stopped-dispersal.md)
- [Six headers of a height kept a seventh from being rejected](full-height-shields-a-misencoded-block.md)
- [`dasnet get` overwrote its proof with the data](get-overwrote-its-proof.md)
- [A lasting grace period held the replies for old blocks, and its extension collapsed periodically](grace-period-holds-old-blocks.md)
- [Mis-encoded blocks beyond the height window were never rejected](height-window-after-uncertified-blocks.md)
- [A hidden root was not rejected after a header flood and a restart](hidden-root-after-restart.md)
- [A hidden root was never rejected if the servers restarted before its certificate](hidden-root-after-restarts.md)
- [Twelve honest readers aborted each other](honest-readers-abort-each-other.md)
- [Eight anonymous clients could deny HTTP service](http-denial-of-service.md)
- [A hung write of a sweep or a retry raised no error](hung-archive-repair-is-silent.md)
- [An idle on-demand node forgets pruned heights](idle-node-forgets-pruned-heights.md)
- [An unreadable record never expired in short idle sessions](idle-sessions-do-not-age-records.md)
- [A gateway discarded valid commitments on insufficient evidence](insufficient-evidence-discards-commitments.md)
- [An interrupted catch-up was dropped](interrupted-catch-up.md)
- [Three interrupted downloads of worker.js ended a takeover](interrupted-worker-script.md)
- [A second key of a block was lost at a restart](joined-key-lost.md)
- [A retry that waited for its height got a second receipt](key-looked-up-before-the-wait-for-a-height.md)
- [A key that joined during an outage is lost with the producer's disk (open)](key-that-joined-during-an-outage.md)
- [Keys from before an upgrade never reached the servers](keys-of-earlier-releases-were-not-reserved.md)
- [An archive behind the head raised no alert before it lost blocks](lagging-archive-raises-no-alert.md)
- [A cell that was released after 2 minutes did not repair its block](late-cell-repairs-nothing.md)
- [Late receipts failed on slow disks](late-receipts-on-slow-disks.md)
- [Light nodes that reject late or never](late-rejections.md)
- [Light nodes learned of a late release only after minutes](late-release.md)
- [Wallets deleted a late block seconds after "available"](late-verdict-pruned-early.md)
- [A flipped bit hid ledger records](ledger-bit-flips.md)
- [A damaged ledger deadlocked a server that reported healthy](ledger-corruption-deadlock.md)
- [One read error at the start discarded the ledger](ledger-read-error.md)
- [Reading 43-byte commitments does not end the wait at a forged one (open)](legacy-commitment-confirms-no-rollup.md)
- [A wallet that ran in short sessions never expired a verdict](light-running-time-forgotten.md)
- [A store that was created under a clock far ahead never expired a verdict](light-store-from-a-future-clock.md)
- [A light store kept its verdicts under another epoch or other keys](light-store-of-another-roster.md)
- [P5 failed in some runs of the recovery scenarios](linkable-uploads.md)
- [A long round trip counts as congestion](long-round-trip-counts-as-congestion.md)
- [Lost blocks were not recovered once the producer had used their heights again](lost-blocks-at-reused-heights.md)
- [Lost blocks were not offered if half of the relays had missed them](lost-headers-unknown-to-running-relays.md)
- [Lost blocks below the head were never offered](lost-heights-below-the-head.md)
- [A lowered `max_block_size` made certified blocks invalid](lowered-max-block-size.md)
- [One lying standby kept a new node undecided](lying-standby-in-a-large-roster.md)
- [Blocks beyond the first 64 miss P1's 30 s](many-lost-blocks.md)
- [Mis-encoded blocks over the rate limit reached wallets and were never rejected](misencoded-blocks-over-the-rate-limit.md)
- [The producer's error at the waiter limit named the wrong limit](misleading-error-at-the-waiter-limit.md)
- [A new node skipped a burst that was certified while it connected](new-node-skips-a-burst.md)
- [Exemptions from the quota of notices never expired](notice-exemptions-accumulated.md)
- [Most of many lost blocks never entered recovery](offered-headers-dropped.md)
- [A restart of the servers forgot the height that the producer had adopted](offered-height-limit-lost-on-restart.md)
- [After a restore, the producer reused heights that light nodes had offered](offered-heights-reused-after-a-restore.md)
- [Lost blocks that an offer with a certificate does not save](offers-of-earlier-releases.md)
- [Offers revealed which blocks a wallet had asked for](offers-reveal-requested-blocks.md)
- [Servers could not tell a lost block from any header that the producer signs](offers-without-certificates.md)
- [An old disk gave a receipt a second time](old-disk-reuses-receipt.md)
- [The check of a legacy list passed although it omitted pruned blocks](omitted-legacy-commitment-past-retention.md)
- [An on-demand node did not notice silent relays](on-demand-silence.md)
- [A wallet held one connection after a fast rolling restart of the relays](one-connection-after-a-rolling-restart.md)
- [An output file replaced a private key, and misnamed member files were skipped](output-replaces-key.md)
- [`--output /dev/stdout >> FILE` deleted the file's content](output-replaces-redirected-file.md)
- [A frame above 1,000,000 bytes was certified, and then dropped by op-node](oversized-frame-certified.md)
- [Padded blocks left the cache before 60 s at the default rate limits](padded-blocks-exceed-cache.md)
- [A partitioned producer process kept its servers](partitioned-producer-kept-its-servers.md)
- [After a short pause, a wallet stayed with a dead entry for up to 50 s](pause-counts-as-lateness.md)
- [Close of a paused node discarded its failed writes](paused-close-discards-writes.md)
- [The network accepted no block after an outage longer than the retention](pending-block-outlives-retention.md)
- [A pending skip of the backlog was lost at a restart, or repeated in a takeover](pending-skip-is-lost.md)
- [The clients sent the producer's token in clear text](plaintext-token.md)
- [After a recovery, the producer kept assigning heights below the head](producer-below-the-recovered-head.md)
- [The producer exited at its start on a full disk](producer-exits-on-full-disk.md)
- [A producer ignored the reservations of a process that ran after it](producer-ignored-later-reservations.md)
- [The producer started on another roster's data directory](producer-roster.md)
- [The producer sent the joint certificate of a pruned block](producer-sent-a-pruned-joint-certificate.md)
- [Keys, sent receipts and the next height existed only in one producer](producer-state-only-on-its-disk.md)
- [Colluding relays made a pruned block available](pruned-block-available.md)
- [A pruned head became "currently unavailable" after a disk replacement](pruned-head-unavailable.md)
- [The network forgot its pruned height after a rolling disk replacement](pruned-height-forgotten.md)
- [A pruned height was signed again](pruned-height-signed-again.md)
- [A record that arrived while it was pruned stayed for a second retention period](pruned-record-returns.md)
- [A small block overtook a large one](rate-limit-order.md)
- [P5 failed when a block was rebuilt from a few exits](rebuild-from-few-exits.md)
- [A receipt expired while its block was pending](receipt-expired-while-pending.md)
- [A late receipt relied on an old certificate](receipt-for-a-block-that-servers-lost.md)
- [A receipt was given twice after a crash](receipt-reused-after-crash.md)
- [A producer gave a receipt without asking what other processes had sent](receipt-sent-by-another-process.md)
- [A reconnection ended a relay's exclusion](reconnection-resets-exclusion.md)
- [A recovered key's block was certified at two heights](recovered-block-certified-at-two-heights.md)
- [Recovery slept while light nodes returned](recovery-retry-delay.md)
- [An oversized submission got a broken pipe instead of 413](refusal-breaks-the-pipe.md)
- [A refused node missed frauds while a relay was down, or a skip was pending](refused-node-misses-frauds.md)
- [A node that full relays refused learned of no fraud in time (partly fixed)](refused-nodes-learned-of-no-fraud.md)
- [Late votes prevented the rejection certificate](rejection-votes-time-out-in-overload.md)
- [Scenarios and P5 checks that were relaxed after failures](relaxed-scenarios.md)
- [Relays did not fsync their cached shards](relay-cache-not-fsynced.md)
- [A relay whose fsync stalled kept every block in memory](relay-stalled-fsync.md)
- [Monitoring miscounted the relays' votes](relay-votes-in-monitoring.md)
- [One relay with a short retention stalled every catch-up](relay-with-a-short-retention.md)
- [Relays that missed a late receipt pruned its block early](relays-miss-a-late-receipt.md)
- [Relays vouched for a pruned block while a third of the storage nodes were down](relays-vouch-during-a-storage-outage.md)
- [A relay could make a wallet read without limit](repeated-messages.md)
- [Replacing a key made certified blocks unreadable and invalid](replaced-key-invalidates-blocks.md)
- [A replaced producer process reported ready](replaced-producer-reported-ready.md)
- [A block whose replies preceded its header waited for a minute](replies-before-their-header.md)
- [A lost block that wallets had only requested was never offered between retained ones](requested-block-in-a-gap.md)
- [Requests for old blocks delayed new blocks on a slow link](requests-delay-new-blocks.md)
- [Servers did not pass reservations on](reservations-lost-with-old-disks.md)
- [A surviving reservation could halt an erased network](reserved-height-beyond-the-window.md)
- [The operators' page promised that every restart ends an exclusion](restart-and-exclusion-documented-wrongly.md)
- [A gateway's restart just before an invalid commitment halted the rollup](restart-at-an-invalid-commitment-halts.md)
- [A restarted producer skipped the keys of its replacement](restart-skipped-reserved-keys.md)
- [After a full restart with a third of each role down, the network waits (partly fixed)](restart-with-thirds-down.md)
- [Servers that were restored during a reservation could erase it](restore-during-a-reservation.md)
- [The check of a restored block discarded or gave the wrong receipts](restored-receipt-checks.md)
- [A resumed node ignored the verdicts that another had stored](resume-ignores-stored-verdicts.md)
- [A block was pruned seconds after its receipt](retention-before-receipt.md)
- [A node that once had a shorter retention never repaired those blocks](retention-grows.md)
- [A returning relay learned only one burst of unlisted rejections](returning-relay-misses-rejections.md)
- [After a long restore, wallets skipped reused heights that reached their old head at once](reused-head-is-skipped.md)
- [After a rollback of a light node, `available_through` covered unknown heights](rollback-covers-unknown-heights.md)
- [Ways to halt a rollup that remain](rollup-halts-that-remain.md)
- [A failed write of the rollup record was never repeated](rollup-record-write-not-retried.md)
- [The scrub starved the copies of new blocks](scrub-starves-archive-copies.md)
- [A second producer process was ready and signed conflicting headers](second-producer-process.md)
- [A series of mis-encoded blocks overloads a large network](series-of-misencoded-blocks.md)
- [The documented move of a server made the gateway discard valid blocks](server-move.md)
- [Two or more colluding relays link cells to light nodes](several-colluding-relays.md)
- [The adversary's silent entries ended their own concealment](silent-entries-exceeded-the-quota.md)
- [A skip during an unnoticed stall covered only the known heights](skip-during-an-unnoticed-stall.md)
- [A skip of the backlog was lost with a dead connection](skip-with-a-dead-entry.md)
- [A slow upload never ended, and a hung directory blocked every read](slow-archive-stores.md)
- [A slowdown during many requests delays new blocks (open)](slowdown-during-requests.md)
- [`soak` reported a restarted relay as a leak](soak-reports-a-restart-as-a-leak.md)
- [One stale reservation moved a dispersed block](stale-reservation-moved-a-dispersed-block.md)
- [A gateway that could not fill its archive raised no alert](stalled-archive-raises-no-alert.md)
- [A light node with a stalled disk reported connected and ready](stalled-light-store-unreported.md)
- [A resumed producer process reported another header for a height with a receipt](status-of-an-unreserved-height.md)
- [A gateway aborted steady readers as stalled](steady-reader-counts-as-stalled.md)
- [`dasnet submit -` ignored its timeout and signals while its input stalled](submit-hangs-on-stalled-input.md)
- [`dasnet submit` did not print its key](submit-omits-key.md)
- [With a silent server, a sweep of the archive copied nothing](sweep-follows-pruning.md)
- [A throttled, interrupted or stalled download broke a takeover](takeover-download-faults.md)
- [A browser subscriber missed verdicts in a takeover](takeover-drops-verdicts.md)
- [A TOML key in another case replaced a value or removed a member](toml-key-case.md)
- [A torn copy of ledger.db crashed every start](torn-ledger-copy.md)
- [A slow relay keeps its subscribers](trailing-relay.md)
- [A node stopped sampling when Chromium cleared the database during a write](transaction-without-final-event.md)
- [A sweep took a truncated object for an archived block](truncated-archive-object-is-kept.md)
- [Two blocks at one height (partly fixed)](two-blocks-at-one-height.md)
- [Two certified headers of a height shared one expected reply](two-headers-share-a-reply.md)
- [Two lying standbys move a node during a backlog](two-lying-standbys.md)
- [A node with two silent connections needed 10 s for an honest block](two-silent-connections.md)
- [A relay called a certified height unused](unconfirmed-unused-heights.md)
- [An "unknown" record overwrote a stored verdict](unknown-overwrites-a-verdict.md)
- [A shard file that could not be opened was never repaired](unopenable-shard-file.md)
- [A failed read deleted a light node's record](unreadable-light-record-deleted.md)
- [An unreadable light record never expired in short sessions](unreadable-record-never-expires.md)
- [An unreadable record left the status's error empty](unreadable-record-without-an-error.md)
- [A receipt expired before it was sent](unsent-receipt-expired.md)
- [Nobody could verify the keys of `network upgrade --allow-missing`](unverifiable-placeholder-keys.md)
- [The upgrade from 680bb75 doubled the disk use of every storage node](upgrade-restarts-every-retention.md)
- [An upgrade step could make every operator empty their disk](upgrade-step-empties-every-disk.md)
- [The key of a block file from before an upgrade got a second receipt](upgraded-block-file-had-no-reservation.md)
- [A verdict was published before it was written](verdict-published-before-its-write.md)
- [`verify --output /dev/stdout > FILE` appended the summary to the data](verify-summary-in-data.md)
- [The package did not start under the development server of Vite 7](vite-7-development-server.md)
- [A wallet called a retained block pruned](wallet-calls-a-renewed-block-pruned.md)
- [A wallet dropped fraud notices beyond 64 per connection](wallet-drops-fraud-notices.md)
- [A wallet with the previous network file halts at a raised block rate](wallet-halts-at-a-raised-block-rate.md)
- [After a long restore, wallets silently sampled no block](wallets-ignore-reused-heights.md)
- [The exit's window stalled during churn](window-stalls-during-churn.md)
- [A gateway with a wrong network file called valid commitments invalid](wrong-network-file-discards-blocks.md)
- [After a loss of all servers, light nodes had no circuits or standbys](yield-after-a-total-loss.md)
