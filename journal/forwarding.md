# Shares by speed, echoes and the forwarder's queue

## Problem

- **Slow machines.** With 66 of 200 storage nodes dead a certificate needs 133 of 134, and two slow machines made a burst of five blocks take 10.6 s
  ([thousand-machines.md](thousand-machines.md)). A forwarder wrote each row to all links at once. A link's share of five blocks is 320 KiB, which fits its socket, so the
  whole backlog of 105 MiB lay in kernel buffers, where a vote cannot overtake it. Witness replies also had low priority.
- **Silent machines.** At the large load the two blocks after a quarter went silent were certified after 7.4 s. Rows of later blocks could extend their stall timeout of about 1.4 s four times.
- **Uneven shares.** 160 of 200 nodes forwarded two rows, and 40 none.

## The limit at the large load

| Per block of 32 MiB, at 1 Gbit/s | MiB | Seconds |
|---|---|---|
| The producer sends 320 rows | 40 | 0.34 |
| A forwarder sends two rows to 327 servers, as before | 82 | 0.69 |
| ... its even share of 320 rows | 65 | 0.55 |
| ... of the 256 rows that a server needs | 52 | 0.44 |
| A relay receives the rows, and two hops of samples | 40 + 50 | 0.75 |

The first two overlap, so with two hops of about 60 ms a server can have K rows after 0.55 to 0.6 s. On separate machines (50 + 32 servers) the median relay now has them 0.57 s after
the producer begins to send, and the median storage node after 0.63 s. It was 0.85 and 0.91 s. A forwarder's link allows 58 MiB/s, so the relays' links, at 42 MiB/s, are the limit.

## What each change gains

`experiments/forwarding` runs the real transport, producer, queue and votes on emulated links that share a node's rate fairly. It has no CPU time, losses or stall reports.
Each figure is one run, in ms until the median relay has the certificate.

    cd experiments
    go test ./forwarding -v -storage 101 -dead 33 -relays 96 -block-mib 8 -wide-area=false -mbit 600 -slow 2 -slow-mbit 120 \
      -steady 3 -interval 4s -burst 5 -burst-interval 300ms
    go test ./forwarding -v -storage 50 -relays 32 -block-mib 32 -steady 2 -burst 5 -outage

| | Before | Even shares and the producer's echoes (`-paced=false`) | And the queue, which measures the rates |
|---|---|---|---|
| A third dead, two nodes at a fifth of the rate: the third block | 1,580 | 1,577 | 825 |
| ... the worst of a burst of five | 6,033 | 3,874 | 2,302 |
| The large load | 1,062 | 912 | 968 |
| ... the block in which a quarter goes silent | never, without stall reports | 1,992 | 1,921 |
| ... the next block | never | 1,011 | 1,262 |
| ... 100 + 64 servers: one block; the worst at 49 MiB/s | | 1,006; 1,382 | 1,110; 1,325 |

The slow nodes need 2,070 ms to receive the last block of the burst, so that row is within 12% of its limit. On separate machines the blocks of the outage are certified after 1.3 to 1.5 s, instead of 7.4.
That run also had [the pacer](pacing.md), and the reference load was not run on separate machines with these changes.

`benchmarks/slow-survivors` has the first case with 26 real servers. From 52ce715 to the build with all of these changes, the worst p99 fell from 1.57 to 0.74 s with a third dead,
and from 5.55 to 2.02 s in the burst. These are single runs at load averages of 250 and 94, in which the emulated links are the limit.

**The queue costs even machines 60 to 100 ms of the certificate,** and more in the block after an outage. Part of it is the relays' precedence, which gains them only up to 45 ms, because the producer's link
and their own bound them too. It stays, because the samples take 0.1 to 0.4 s longer than the certificate at the large load, and because nothing else measures a slow uplink.

On unlimited links with round trips of 200 ms, the queue costs a process's first large block one round trip, and nothing afterwards at 32 MiB/s (`-mbit 0 -round-trip 200ms`).
With 100 + 64 servers on separate machines, the median relay had K rows 0.61 s after the producer began, the median storage node after 0.72 s, and receipts took 1.1 to 1.3 s, also at the peak and in the outage.

Three changes were not measured alone. Small replies have high priority. One core decodes one block at a time. Rows of later blocks no longer extend a stall timeout, which matters for forwarders that answer echoes and withhold their rows.

## Recovered blocks

After the loss of 15 blocks of 32 MiB, a new block took 12.9 s to its certificate on separate machines. A link waits while its next block has no decoder. That is safe only if all links carry the blocks in
one order, and republished blocks have none, so the rows that three decoders lacked lay behind those of a fourth block until a decoder was evicted.

A simulation with 12 real storage nodes at 600 Mbit/s republished ten such blocks within 2 s, beside two new ones. The links need about 7 s for them.

| One run each | The new blocks | The last recovered one | Evicted decoders | Pulled |
|---|---|---|---|---|
| Links wait | 16.4 and 15.4 s | 38.8 s | 1,941 | 1,329 MiB |
| Rows are buffered while a recovered block is involved | 3.1 and 4.2 s | 4.7 s | 0 | 4 MiB |

A buffered row is hashed twice, which is why [the producer's blocks](pipeline-by-credit.md#rejected) still wait on their links. Beyond five blocks of buffered rows, links wait as before.

## Who measures

| Option | Why not |
|---|---|
| The signers of the latest certificate, as before | Every survivor signs when a third is down |
| Receivers report whose rows come last | A third of them can lie about an honest node |
| The producer times an acknowledgement | It measures the distance to the producer, and an idle link overtakes the backlog in a fair queue |
| Each node reports its own rate (chosen) | A lie gains at most an even share, or no rows, which a node can also have by going offline |

A forwarder takes the best of its last eight echoes, so late replies do not lower its rate. Early ones only return it to the old behaviour.

## Rejected, by calculation

- **Relays as forwarders** would halve a storage node's 0.55 s, but a relay's link already carries 0.63 s of samples outward.
- **400 rows, two for every node,** need no repair even with a third silent. They add 10 MiB to the relays' links, which are the limit.
- **A larger window.** 32 MiB/s with certificates after 1.2 to 2 s keeps at most 64 MiB in flight, so 96 MiB stay.
- **Dropping queued rows once the block is certified.** When all links are slow, the certificate comes just as two thirds have K rows, and the rest would pull.
- **Handling received rows by height.** Verifying a block's rows takes about 15 ms, and senders already deliver the oldest block first.

## What failed

- **Echo requests to relays.** Relays come first, so silent relays would have closed the window and delayed certificates. Only storage nodes get them.
- **The round trip from the first echo of a burst.** In a fair queue it includes the whole window, which would then grow without limit. A request now precedes the rows.
- **Relays strictly first** puts 200 uplinks on 128 downlinks. With queues of 80 ms that overflows them (calculated).
- **Even shares alone** gave rows to paused nodes whose echo timeout had not passed (`TestPausedNodesThatMissedACertificateAddNoLatency`). The rows of data now go to confirmed nodes.
- **Ranking by forwarding time alone** left one row on a node at a fifth of the rate. That row arrived last, and the vote waited behind it. The time to receive the block now counts too.
- **Six forwarders instead of five** made more links time out in `TestLateUncertifiedBlockStartsNoRecovery`. That showed that a producer which had lost its quorum ignored all stall reports until its next retry.
