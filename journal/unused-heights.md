# Missing and unused heights

## Problem

A light node gave up a height once it had asked each connection for its header, and asked again only after 5 minutes. It could not
tell a height without a block from one whose certificate was late. After all relays had been erased, 58 blocks stayed unknown with
a backlog of 0. A height that really was unused held `available_through` below it.

## Telling the two apart

| Option | Assessment |
|---|---|
| Silence after a query means unused (before) | A dead connection and a relay that is catching up are silent too |
| Follow each query with a poll, and take its status as the end of the answer | The answer to a watch looks the same, and the node cannot see a storage certificate |
| Relays send `UnusedHeights` (chosen) | 14 bytes. A relay knows whether it is caught up, and whether storage nodes have certified a header |

A height is unused once every current connection of a full table has said so. Counting former connections would let colluders leave
one after another. Any other height stays in the backlog, with a query at least every 20 s. That is about as many queries as before,
when a node sent 14 in every 5 minutes.

## What the status says

An honest network leaves a height unused only if a signed block is lost. No node can tell that from a withheld block, and the producer
may fill the height later. Extending `available_through` across it would thus call a withheld block available. Instead `first_height`
moves past it, and every height between the two stays available whatever relays say. The move is computed and not stored, so a late
certificate reverts it. The price is that a restarted node reports the older run until it has asked its relays again.

## The first height

A new node began at the head of its first entry, and so skipped what was certified while it connected. Relays could report the age of
each certificate, but that needs a new message and fails after their restart. The node instead derives the number of blocks from its
own delay and the network's rate limit. Allowing for a whole burst would cost every start 6 more blocks, so it counts one block of the
burst per 400 ms. Blocks of a faster burst can still be skipped, which `first_height` shows.

## Result

`TestNodeSamplesEveryBlockOfAnOutageThatErasedAllRelays`, in simulated time: relays have certified all 170 blocks 24 s after their
return, and the node has its last verdict after 42 s. With repair that fast the old rule passes that test too. It fails
`TestHeightWithALateCertificateStaysInTheBacklog`, in which the certificate takes 4 minutes.
