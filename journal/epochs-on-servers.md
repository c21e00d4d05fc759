# Epochs on servers: one network per epoch

## Problem

No member or key could change. Every server package takes one immutable `roster.Network` and addresses peers by their index in it: quorums, bitmaps, custody, rankings, circuits,
terms, admission and catch-up. About 25,000 lines rest on that, and so does the argument in docs/durability.md.

## Options

| Option | Fault |
|---|---|
| Swap the `Network` inside running packages | Every table that is indexed by a node ID changes its meaning at one height, while blocks of both epochs are in flight. Each quorum rule needs a joint form, and its own proof |
| Restart the role with the new roster | Nobody serves, repairs or recovers the old blocks under their own custody, and wallets lose their circuits at once |
| Voting and circuits per epoch, one transport keyed by identity, and one ledger and shard store (the first plan) | The ledger's head, pruned height and catch-up are quorum rules of one roster, so a shared ledger needs a start quorum of each retained epoch. A new member would need the old epoch's headers without being a member. Frames need an epoch field, which costs bytes in the steady state |
| A complete instance per epoch, with its own links and files (chosen) | An ended epoch keeps its connections and idle traffic until its retention ends |

With the last option the packages of a role learn only two things: where heights begin, and a fence where they end. Repair, recovery from light nodes, audits and
sampling of an old epoch needed no new code, and the root epoch's files and handshake are unchanged, so there is no migration.

The hello names the epoch, because the listener sends its roster digest before it knows the dialer. Links certify themselves, so the request for them needs no roster at all. That
one request serves a new server, an emptied one whose first epoch is gone, a reader with an old file and the command that publishes.

## Cost

Counted in simulated time on one storage node and one relay, in packets sent per minute without blocks:

| Storage nodes and relays | One epoch | With an ended one | The transition itself |
|---|---|---|---|
| 12 and 12 | 301 and 379 | 651 and 779 | 122 and 176 packets |
| 32 and 32 | 409 and 743 | 846 and 1,485 | 468 and 473 packets |

The storage node's share is mostly the comparison of tips, which does not grow with the roster. The relay's is one liveness frame per peer every 4 s. A slower comparison in closed epochs would
save about 2 packets per second and was not built. Before the first link and after the release, no message is added but one request per peer at a start.

With 60 storage nodes, 24 relays, round trips of 120 ms and a third of each role down, the link took 1.6 s of simulated time.

Two devnets had 12 storage nodes, 16 relays, 1,500 light nodes and 8 MiB every 4 s, and replaced a quarter of the servers. Other processes used 70 to 93% of the 32 cores, so the p99 per block is only indicative:

| Lead | Before the link | After the link | First block of the new epoch |
|---|---|---|---|
| 36 heights | 236 to 542 ms | 317 to 811 ms for 26 blocks, until the machine's load rose | 1,854 ms, among neighbors of 1,239 to 1,915 ms |
| 12 heights | 610 to 1,724 ms | 8,693 ms, and above 2 s for five more blocks | 1,648 ms |

With a lead of 12, all light nodes join the next epoch within 6 s, on a machine without idle time. That is the probable cause of the peak, but it was not isolated. The reference load was not measured.

## Closing an epoch

A first height alone does not stop a leaked producer key. If the new producer starts early, the heights that it skipped stay open to the old key for a whole retention period.
A deadline after the link was rejected: on a network with rare blocks it would leave a gap at every transition. The evidence is instead a certificate of the next epoch, which any server can verify and pass on.

## Mistakes

- A session of the port had no flow-control window, so both ends sent credits in a loop while a request was pending. Real-time tests passed. The first test with link delays in simulated time hung.
- The proof that an epoch has started was recorded only with a new certificate. After the loss of every `chain` file the old epoch reopened until the next block. A start now takes it from the ledger.
- A failed start of a new epoch ended the process, so a full disk would have stopped the old epoch too. It is now repeated.
- The alerts took a leaving or joining server for one that lags.

## What an operator's trial found

- A standby that a transition had added needed 11.9 s for its first takeover, and 16 s in simulated time. Only the members of the ended epoch spread the start of the next one, and a producer stores no certificate
  of its own in the chain. It therefore waited for the previous epoch to stall, at every start, and a further minute for a seal once those servers were off. Servers now notify the producers of a started epoch.
- "Most peers that answer have released the epoch" was true for one peer of one. A new producer at the old one's address gives that answer, so a node without a ledger deleted its shards of retained blocks.
  The rule now counts over a third of the storage nodes.
- `publish` required a witness quorum of the next epoch, whose servers need a start quorum, and took a moving server's old address as proof of its new one.

## Links that nobody could pull

Every server pulled links, from addresses in its own file. That failed for a new member if the earlier ones stopped within its polling interval of 2 s, and for emptied servers whose file was older
than every running member. The missing invariant: whoever has a link gives it to those that it lists. The publisher, the servers and the light nodes now offer links.
After the loss of every disk, two transitions later, 110 light nodes restored the links and a block in 10.2 s of simulated time.

The first offers had only the links. A new producer then took the root epoch for the started one, saw no block there for 10 s, and sealed the running epoch early, in 3 of 8 runs of an existing test.
Offers now carry the start, and the members of an announced epoch notify each other of it.

## The first block of an epoch

With round trips of 500 ms in simulated time and a block every 2 s, a receipt took 1.25 s. The first one of an epoch waited for a poll, the seal and the reports:

| First receipt of an epoch | Before | After |
|---|---|---|
| The producer stays: a block; a blob | 3.0; 3.1 s | 1.25; 1.25 s |
| A new producer | 2.4 to 3.1; 3.6 to 4.2 s | The same |

A producer whose own block at the last height is witnessed already knows every key, so it continues at once and seals in the background. A new producer needs the reports.

A joining wallet costs the relays 48 key agreements, of which 32 are spare keys. Even with a lead of 12 that is about 0.6 core-seconds per relay within 8 s at the reference load, by calculation, so nothing was deferred.
A local run to check it, with 3,000 wallets and 8 MiB per second, collapsed three blocks before the link at a load average of 145 and showed nothing.
