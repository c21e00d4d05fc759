# The reference load on 1,000 machines

## Questions

On one machine all nodes compete for the same cores, and share one disk and loopback. That leaves three questions.

1. With every server on its own machine and a real network between them, what is the p99, and do P1 to P5 hold through
   power loss and partitions?
2. Does the 1 s p99 hold once nodes stop sharing cores?
3. A saturated 32-core machine shows a retry storm: late verdicts cause entry changes and new circuits, which delay the
   next verdicts. Does it also occur on separate machines?

## Set-up

The producer, 200 storage nodes and 64 relays each get a one-core machine, and 734 more hold 68 light nodes each. The
reader host, which rebuilds blocks and runs the guessers, has 8 cores. Traffic passes through a user-space tunnel that
uses the machine's only core. The scenarios are in `scenarios/multi-machine/`.

## Predictions

Written before any run on more than one machine. The fault-free estimate adds up 250 ms at the producer (extension, fsync
and sending), 250 ms for forwarding, verification and votes, 350 ms for three relay hops (a relay receives 40 MiB and sends
27 MiB per block) and 100 ms for 68 light nodes on one core.

| Phase | Target | Prediction |
|---|---|---|
| Fault-free, at 12 s and at 4 s alike | p99 1 s | p50 0.95 s, p99 1.3 s: a miss, because each node waits for the slowest of its relays |
| 100 ms round trip | p99 2 s | p99 1.9 s |
| 67 storage nodes lose power | twice the fault-free p99 | p99 2.0 s, because the certificate needs all other 133; no block lost |
| Rebuild with those nodes down | 2 s | 0.5 s |
| 67 storage nodes and 21 relays partitioned | | p99 6 s on the first block, under 2.5 s from the third; no block missed |
| Withholding, selective disclosure | no false "available" | none |
| Honest blocks after those attacks | | p99 5 s, under 5 dials per light node, and no lasting retry storm |
| Last rejection of a bad encoding | 3 s; promise 10 s | 2.5 s; 7 s with silent entries |
| Linkability, one relay | under 1.25 x chance and 52% | 1.0 x chance and 50.0% |
| Linkability, 6, 13 and 21 of 64 relays | f^3: 0.05%, 0.7%, 3.2% | 0.4%, 2.5%, 7% |
| Recovery from light nodes, 30% churn | 10 s; promise 30 s | 18 s, of which 8 s rebuild 1.6 million circuits |
| CPU per block | light node 2 ms | light node 1.5 ms, storage node 0.12 s, relay 0.3 s |
| Dials in the fault-free run | | under 0.1 per light node |
| Clock error, size of all histories | 50 MiB | 10 ms, 40 MiB |
