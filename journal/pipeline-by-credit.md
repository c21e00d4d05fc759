# Pipelining blocks by credit

## Problem

The producer's window held one block of 8 MiB, so round trips of 200 ms limited the network to 10 MiB/s. Beyond 64 MiB of waiting blocks the
producer ignored the window. A server had decoders for two blocks of 32 MiB, and dropped the rows of a third or evicted another's. Every dropped
row was then pulled, which evicted more. Twelve blocks of 32 MiB made 18 servers pull 30 GB and evict 67,000 decoders.

All local figures are single runs on 32 cores that other work kept at a load average of 100 to 480. Trust the counts and the large ratios.
"Before" is 22014cf with the devnet's counters, or, for the last two rows, the commit before this design.

| Scenario, worst block's p99 | Before | After |
|---|---|---|
| 8 MiB every 250 ms, round trips of 200 ms, 26 servers | 12 s at the 25th of 42 blocks, and the rest timed out | 1.4 s, with no trend |
| `large-burst` | 26.6 s; relays pulled 2.4 GB | 3.1 s; nothing pulled, evicted or dropped |
| `padding`; bytes received over the blocks' bytes | 3 blocks timed out; 1.49 | 3.7 s; 1.30 |
| `bad-encoding-in-a-backlog` | 2 of 3 bad blocks never rejected, 3 honest ones missed | Rejected in 1.7 s; honest ones 8.2 s |
| 40 MiB/s into relays whose links carry 19 | 7 of 49 blocks missed | 12.4 s, at the links' rate |

## What each change gains

**The window of 96 MiB.** With every other change and 8 MiB, the first scenario timed out after 12 blocks. Three of the largest blocks are needed
to keep a forwarder's link busy at 240 ms (calculated: 0.7 s of sending in a cycle of 1.7 s).

**Waiting for a decoder.** A handler that waits returns no link credit, so the backlog stays in the forwarders' queues, where a row is stored once
for all peers. This alone fixes P3 in a backlog. The cause was `decoder_limit`: every server dropped the rows, and a malicious producer does not send them again.
`TestMisencodedBlockIsRejectedWhileHonestBlocksFillTheDecoders` and `TestWithheldBlocksThatFillTheDecodersDelayARejectionOnlyBriefly` fail without it.
The cost is that a producer can delay its own later rows with blocks that it feeds slowly, which it could also do by sending them later.

**Relays' credit.** Certificates only show that storage nodes keep up. In the last scenario, run at load averages of 180 and 480, the worst block took 17 s
with it and 27 s without, when relays also dismissed clients. The different loads make that a weak comparison. A relay that keeps up sends nothing.

**No padding.** A block of 4 MiB and a byte costs each server at most 1.5 times its length instead of 2.5 (`TestRowsOfPaddingAreNeitherPushedNorPulled`).

**Decoding any K rows at once.** A server with K rows waited for the last systematic one, for up to as long again, to avoid erasure decoding. That
saved 2 ms of 27 on one core (3 of 37 with AVX2). It was not measured alone on separate machines.

**The producer writes only to forwarders.** That is at most 336 packets for 264 servers, against 440, and it no longer grows with the relays.

**One failure for all blocks.** In a stream with a third of the storage nodes paused, the first version stalled blocks for 11 to 15 s, and wallets missed six.
The rows of later blocks kept postponing the stall, and each block then found the same forwarders again. With both fixed the stall is 3 s, once, and no block is missed.

## Counts

One server per block of 8 MiB, with 200 storage nodes and 64 relays on one-core machines. Packets have up to 60 KB, without acknowledgements.

| | No fault | A third of the storage nodes dead |
|---|---|---|
| Producer: packets out, in; MiB out | 362, 66; 11.0 | 709, 448; 10.3. Witness requests are 430 of its messages |
| Storage node: packets out, in; MiB out, in | 461, 366; 13.4, 10.1 | 501, 373; 13.4, 8.8 |
| ... messages: rows out, in; records out, in; inventories asked | 421, 317; 29, 21; 8 | 418, 276; 29, 21 |
| Relay: row messages in | 319, of which 256 are needed | 274 |
| Relay has verified: half, 90%, last, in ms | 234, 371, 701 | 256, 387, 590 |

The limit is about 260 ms, and 22014cf took 686, 1,149 and 2,002. That gain includes the removal of reservations: with them, half took 412 ms.
Gossip and inventories are under a tenth of a storage node's messages, or about 4 ms per block, so they stay.

## Rejected

- **A credit message from every server.** It costs the producer a packet per server and block. The certificate already is the credit of a quorum.
- **The joint certificate as the relays' credit.** Silent relays would stop receipts. Only relays that say they are behind count now.
- **Buffering rows without a decoder.** Unverified rows let one peer fill the buffer, and verified ones are hashed twice, when the CPU is scarcest.
- **Assuming that padding rows are zero,** without a proof. A mis-encoded block is then provable only with its last row of data.
- **Fewer parity rows.** An eighth instead of a quarter saves a relay 1 of the 80 MiB that it moves per block, and halves the forwarders that may be slow.
- **Relays as forwarders** would take a quarter of the load off the storage nodes, which are 80% idle, and add it to the bottleneck.

## What remains

- In a burst of five blocks on one-core machines, the median relay has all five after 2.7 s, but the slowest verifies the last four together, after 5.4 to 6.1 s.
- With a paused third, four stall timeouts pass before the first report, because later blocks still deliver rows.
- A relay that is over 15 s behind, or 8 s below 12 MiB/s, starts to probe its peers. The overloaded relays above made about 5 rounds each, and pulled nothing.
- A deeper window costs memory: a storage node peaked at 462 MiB at 32 MiB/s, and at 690 to 720 MiB behind slow relays.
