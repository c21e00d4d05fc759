# The large load

32 MiB every 2 s from 16 rollups, and twice that for 15 s; 100,000 wallets, 200 storage nodes and 128 relays; 1 Gbit/s links in three sites with round trips of 90, 145 and 240 ms.

## The questions

One machine cannot answer them: a block moves 13 GiB between the servers and 10 GB through circuits, and its verdicts take 200 core-seconds.

1. **With the same bytes per node, what breaks first?** A quarter of every role (50 storage nodes, 32 relays, 25,000 wallets) gives each forwarder and each relay the bytes of the full size.
   Only the number of peers, and so the size of each write, differs. That is 96 machines, and cheap enough to repeat after each large change.
2. **At full size, which rows of the target table are missed, and do P1 to P5 hold?** That needs 378 machines.

## Predictions, before any change for this load

| Worst block's p99 | Target | Prediction |
|---|---|---|
| No fault, from the sealing | 3.5 s | 3.2 s |
| Twice the rate for 15 s | 3.5 s | 7 s: a window of three blocks is too small for a certificate after 2 s |
| A quarter of the servers silent in the burst | 8 s | 15 s |
| A transition; a failover | 5; 12 s | 6; 9 s |
| Highest sustained rate | 32 MiB/s | 28 MiB/s |
| A relay's peak memory | 2 GiB | 2.3 GiB |
