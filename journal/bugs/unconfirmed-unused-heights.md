# A relay called a certified height unused

## Problem

A wallet takes a height as unused once all its relays say so, which rests on one honest relay being right. A relay said so for every height without a record between its unsynced height and its head.
Three cases made that false, each reproduced in `internal/node/relay/unused_heights_test.go`:

| Heights | The relay skipped one on the word of |
|---|---|
| Old ones, after a start | A third of the storage nodes, or half of the relays |
| The 6,144 recent ones, until it was current | Any one peer |
| Those that it missed while it ran | Any one peer, or nobody until it had asked |

The first rule had a second effect. Relays were no evidence for old heights, so with a third of each role down, two storage nodes of six that restarted together never passed an old unused height.

## Options

| Option | Result |
|---|---|
| A reader's lookup for each height that a wallet asks about | Right in all three cases, but wallets would cause requests to all storage nodes, so it needs a cache and a quota. It leaves the second effect |
| One rule for both roles: a height without a header is skipped only on the word of a start quorum (chosen) | One page mode and one quorum rule fewer. Relays count as evidence again |

A relay still starts on the weaker word, and calls heights unused only up to its *confirmed height*. Once a second it moves that to its head, with no request unless a height in between lacks a certificate.
A wallet asks as soon as the head passes a gap, which is before that. The first version left such a query unanswered, and on an idle network a third of the runs of one test then waited
over a minute for the next keepalive. The relay now sends that part of the answer after 2 s. A height without any header costs each relay one small request to every peer, at most once a second.

## What it costs and leaves

- Without a start quorum, a relay's fetch of old headers stops 12 pages below the first unused height. The periodic comparison, at one page per 4 s, still fetches the rest.
- At a height where the relay has an uncertified header, it believes the peers of one sample that no certificate exists. Asking everyone would make each withheld block cost a request between every pair of servers.
  A wallet's twelve relays sample independently, and a later certificate reverts the claim.

A paused relay did not show the third case: it is not ready for some seconds afterwards, and has filled its gap by then. The test needs storage nodes that supply their tips but no pages.
