# Heights after a lost disk

## Problem

Four faults had one cause: the producer decided from too little evidence, or never revised its decision.

| Input | Result |
|---|---|
| The producer and a third of storage restart from old copies, beside a third that missed block X | X and Y certified at one height; Alt-DA 404 for X |
| Empty disk, one storage node down | 15 heights skipped; `available_through` stuck for an hour |
| Every disk erased, one new block, then an old light node offers heights 2 to 10 | Height 2 never certified; every retry joined it |
| Every server erased after 36 blocks, the producer restarted with its disk | Height 37 refused as beyond the window. Found while reading the code for the previous row |

## Evidence before the first signature

A producer cannot tell an old disk from a current one, so the rule applies at every start: a quorum of storage nodes and
more than half of the relays must answer. A verdict needs half of the relays, so the two sets intersect. The cost is that
a producer does not start while half of the relays are down. Alt-DA's 404 needs the same answers.

`client.ErrNotFound` keeps its storage quorum. Requiring relays there would make `Follow` wait at a gap for as long as
they are down, and would break readers that are restricted to storage nodes.

## The gap

| Option | Assessment |
|---|---|
| Skip 15 heights unless every storage node answers (before) | Among 200 nodes one is usually down, so nearly every disk loss left a gap |
| Fill the skipped heights with empty blocks | Signs those heights again all the same, and gives rollups blocks that they did not submit |
| A certified "skipped" record | A new format for servers, light nodes and wallets, and the same second signature |
| Continue after the highest header that any answering server knows (chosen) | No gap |

The skip protected against one thing: a header known only to servers that are down. Such a header has no certificate,
because every certificate shares signers with the quorum that answered. So it has no receipt and no verdict, and storage
nodes sign one header per height. The worst outcome is a split vote, which the next section resolves.

A height whose header is known but whose block is lost is still not reused. Storage nodes that restarted would abstain,
and the block may yet come back from light nodes. That needs a disk loss between a header and its rows.

## A contested height

After three dispersals without a certificate, the producer asks whether the height has another signed header. Only the
producer's key can make one, so a server cannot trigger this. Answering 503 "submit again" was the simplest fix, but a retry
that had joined the block would have failed once more. Waiting submissions now admit the same bytes at a new height.

With 6 storage nodes and 6 relays as processes, one run each:

| Input | 680bb75 | Now |
|---|---|---|
| Old light node offers heights 2 to 10 | 503 after 30 s | Height 11 after 12.2 s |
| Servers erased, producer restarted at height 37 | 503 after 30 s | Height 37 after 0.9 s, because the highest certificate is now on disk |

The first row appears only if the offers arrive within the storage nodes' catch-up margin. A first attempt waited 3 s
after the restart and did not reproduce it.

With 40 old blocks instead of 10, that was not enough. The offers filled heights 2 to 33, the servers' whole window, and
the producer's height 34 was refused on every retry. No height was both free and accepted, so the fix is on the servers: an offered
header may use only half of the window. Four runs of four then gave a receipt within 12.5 s, at height 16 or 18.
