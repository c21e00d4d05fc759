# Exact retries, and pacing

## Problem

Deduplication lived in memory and guessed whether a receipt had arrived. A restart between a 503 and the retry, or a
reply lost on the way, gave the same bytes a second height.

## What identifies a retry

| Option | Assessment |
|---|---|
| The content alone | Exact, but the same bytes could never be a second block, which the API allows |
| The key alone | Clean, but rerunning `dasnet submit` draws a new key, and that rerun joined the pending block before |
| The key, or else the content of a block whose receipt was never sent (chosen) | Exact with a key, and never worse than before without one. A block can collect several keys; 16 are kept |

`Submitter.Submit` remembers the key of a failed call by the block's hash, so existing retry loops become exact unchanged.
It hashes only after a failure, so a successful submission pays nothing.

## Where the key is stored

The key must be durable before the signature. Otherwise a crash in the 500 ms before the receipt file is written confuses
two blocks with the same bytes. A record of its own would add an fsync to every verdict's latency. The key's digest is
part of the block file's name instead, so the rename that binds the height binds the key too.

Receipts are one small file each, written off the critical path. A database would be more compact, but one corrupt file
then loses every receipt, and 4,096 files are only 16 MiB. They cover 4.5 hours at one block per 4 s.

## Pacing

The producer charges the network's two token buckets at the moment of the signature. Reserving tokens on arrival is
simpler, but blocks that then wait for the height window would all be signed together and exceed the burst. Arrival only
estimates the wait from the queue, and refuses at once beyond half of the certification timeout.

A restart does not refill the servers' buckets, so a restarted producer takes its own as empty at its last block. That
delays its first block by at most that block's own refill time. A producer with an empty disk cannot know, and starts full;
a refused header is then dispersed again 2 s later.
