# 192 relays, and 1,000 machines

## The questions

[64 one-core relays](sixty-four-relays.md) carry the reference load, but the figures for 192 relays are estimates from a run with a third of the wallets.
A relay then has three times the peers, so its frames are a ninth of the size and packets matter more than bytes.

1. **With 192 one-core relays, which rows of the target table are missed, and where does their time go?** The smallest cluster that answers it has 328 machines:
   the producer and the relays on one core each, and the storage nodes and the light nodes on 134 machines with four cores.
2. **After the worst gaps are fixed, do P1 to P5 hold on 1,000 one-core machines at 4 s, with no block missed?** Only that layout gives every storage node a core
   and a disk of its own, which a power loss needs.

## Predictions

| Worst block's p99 | Target | Prediction, before any fix |
|---|---|---|
| No fault; the first block | 1.4; 2 s | 1.4; 1.8 s |
| A third of the storage nodes killed | 1.8 s | 1.4 s |
| Then five blocks at once | 6 s | 5.5 s |
| Then a third of the relays killed | 4 s | 4.5 s |
| A third of all servers partitioned | 6 s | 8 s |
| Every wallet replaced within 2 minutes | 2.5 s | 2.2 s |
| Last rejection with colluders and silent entries | 7 s | 5.5 s |
| An honest block after an attack | 3 s | 7 s |
| Rebuild from wallets; the next block | 20; 10 s | 12; 4 s |
| One relay's success at naming the asker | 1.25 x chance | 1.0 x |
