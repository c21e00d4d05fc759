# Late receipts failed on slow disks

## Problem

A devnet with 20 s of retention, 8 MiB every 250 ms and a third of its storage nodes killed ran on a loaded machine. Nine certified blocks got no receipt and were abandoned.
With 5 minutes of retention all got one. At 20 s the margin is 1 s, so nearly every receipt is late.

## Wrong guess

The producer has no bytes to disperse again in a block's first submission, so a late receipt might wait for the repair of a running non-signer.
In simulated time such a node fetched the block, and the receipt came after 12.4 s with round trips of 1.2 s. The workload below also had no failure while commits took no time.

## Reproduction

Simulated time, 6 storage nodes and 6 relays, round trips of 200 ms, 48 blocks of 128 KiB with keys at 4 per second, and 2 storage nodes stopped after 3.1 s.
A temporary sleep in the ledger's commit stood for a slow disk. The table counts the submissions without a receipt, in one run each.

| Change, cumulative | Commit of 50 ms | 150 ms | 600 ms | 1 s |
|---|---|---|---|---|
| None | 0 | 46 | 46 | |
| 1. Waiting flushes share a commit | | 2 | 46 | |
| 2. A late request waits 10 s for its flush | | 0 | 43 | |
| 3. An awaited receipt does not expire | | 0 | 0 | 7 |

## Causes

1. `Ledger.Flush` made one commit for each caller. A late receipt with a mixed quorum asks each server up to four times, and new updates arrive during each commit, so the queue grew without bound.
2. A server answered "not durable" after 500 ms. For other requests the next attempt finds the finished flush, but each late request starts a new one, so a slower disk never confirmed.
   With a third down, one such storage node blocked every late receipt.
3. The producer expired an unsent receipt a quarter of the retention period after its certificate, 5 s here, although its submission was still waiting. That explains the abandoned blocks.

The first two do not depend on the retention: they apply to every retry.

## Remaining limit

A receipt still expires a whole retention period after its certificate, which caused the 7 failures with commits of 1 s. The devnet run was not repeated.
