# Control messages first on server links

## Problem

A high-priority frame overtook bulk data only in the sender's queue. It still waited in four other ways.

| Where | Behind what |
|---|---|
| The receiver's socket | One goroutine read the link and ran the handlers of rows and samples. `TestStalledBulkHandlerDelaysNoControlMessage` shows it |
| The block cache's locks | A new header released older squares, and waited while one was restored for samples. `TestNewHeaderWaitsNeitherForSamplesNorForOldHeights` shows it |
| The admission mutex | The pairing checks of old certificates during catch-up, and the verification of any fraud proof |
| The low-priority queue | A fraud proof was sent behind rows and samples |

## Options for the socket

| Option | Cost | Result |
|---|---|---|
| Require quick handlers | None | Rejected: the wait is still the socket's backlog times the handler's cost |
| A second connection per pair | 35,000 more handshakes and keepalive streams at the reference size, and no order between the priorities | Not built |
| A window for low-priority messages, and a goroutine per link that handles them | One copy and one hand-off per message | Chosen |

A goroutine alone would move the backlog into unbounded memory, or block the reader again when its queue is full. With the window the
backlog stays at the sender.

By itself the hand-off costs a storage node 2 to 3 ms of about 80 per block: 76 and 78 ms with the handler on the reader, against 78 and
81 ([method](runtime-tuning.md#method)). The smallest window, 1 MiB, limits one link to about 80 Mbit/s at a round trip of 100 ms. A link
carries under 0.5 MiB per block at the reference load. Small rosters get a larger window.

The bytes that are committed ahead of a control frame at the sender fell from 512 KiB to 192 KiB, besides those in flight. That gain was not measured.

## The other three

Squares are released when a block's first data arrives, admission locks one header instead of all, and fraud proofs have high priority.
Replies to anti-entropy requests still have low priority. They only repair lost gossip.
