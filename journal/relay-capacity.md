# Relay capacity and refused nodes

The default `--max-clients`, 4,000 per core, was the limit of the fault-free load at a block every 4 s, and no run had made a relay refuse a node.
All figures are from single runs on 8 vCPUs.

## The default

`scenarios/benchmarks/capacity-failover.toml` has 6 one-core relays and 8 MiB every 2 s. A relay used 0.52 s of CPU time per block with 1,333 subscribers,
and 0.72 s with 2,000: 0.1 s plus 0.3 ms each. The failover between the two added 1.7 s. For a machine half as fast, that gives:

| Subscribers after the failover | Busy | The failover drains in |
|---|---|---|
| 1,170 (the reference load) | 46% | 4 s |
| 2,000 | 72% | 12 s |
| 2,500 | 88% | 34 s |
| 2,900 | 100% | never |

We chose 2,000. With the relays throttled to 50%, the backlog took 22 s to drain, not 12, and no block was missed. So 2,000 is an upper bound, without
further margin. It is not measured with 64 relays, where a subscriber brings 12 connections instead of 3.

Memory misses the target of 512 MiB at this load: 540 MiB with 1,333 subscribers, and a peak of 811 MiB in the failover. The default ignores memory,
and the deployment guide gives a rule instead.

## Refused nodes

33 relays with a limit of 20, and twice their capacity offered:

| A refused node | Connections per relay, of 300 | Dials per node and second | Connections dropped per relay and second |
|---|---|---|---|
| Keeps its standbys | 300 | 0.42 | 8 |
| Closes all, and tries one relay per 20 s | 240, those of the admitted nodes | 0.045 | 0 |

At the limit, an admitted node cannot replace a standby, on which P3 rests. A higher connection limit would only move that point. The price is that a refused node
learns of no fraud proof; it reports no block as available either. It leaves only if *all* of its relays are full, so colluders cannot separate it from an honest one.

A node leaves its entry every 5 minutes if a preferred relay seems usable. In a full network a refused node would take its subscription within milliseconds,
so the entry reserves it for 10 s.

## Mass arrivals

The search makes six handshakes of 0.5 ms in its first 8 s. With 2,000 arrivals per one-core relay of 500 subscribers, they took over half of the core,
and the slowest relay delivered a block after 0.79 s. With at most 250 handshakes per second they took a quarter, and it delivered after 0.56 s.
In exchange, 9% of the arrivals had not reached any relay after 13 s. We did not try an unbounded queue: its wait would exceed the dial timeout.

## The check

Refused nodes cannot count toward latency, but a node's own word must not exempt it. The check `admission` therefore compares the refusals with the node's
earlier verdicts, and with the relays' counts of their subscribers.
