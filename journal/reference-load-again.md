# The reference load on the final design

The pacer, forwarding by speed, one-round witnesses and the deletion of circuit draining came after [the last run at this load](thousand-machines.md).

## The questions

1. **Where does the time go now, and did the deletion of draining cost anything?** One machine cannot say: the tail comes from slow machines among 392, and from the tunnel's cost per packet.
   It needs every server on its own core, but the light nodes can share 50 machines. That is 444 machines, for `main-job` and `main-job-overload`.
2. **After the fixes that this suggests, which rows of the target table are met, and do P1 to P5 hold?** That is the brief's demonstration, on 1,000 machines if they can be had.

## Predictions for the first run

| Worst block's p99 | Target | Last run | Prediction |
|---|---|---|---|
| The first block; no fault | 2; 1.4 s | 1.7; 1.6 s | 2.0; 1.8 s |
| A third of the storage nodes killed | 1.8 s | 2.7 s | 1.8 s |
| Then five blocks at once | 6 s | 10.6 s | 5.5 s |
| Then a third of the relays killed | 4 s | 5.4 s | 4.0 s |
| 64 relays: no fault; the burst; the kill | 3; 15; 15 s | 2.8; 10.3; 12.7 s | 2.8; 13; 11 s |
