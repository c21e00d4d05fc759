# Blocks beyond the first 64 miss P1's 30 s

**Found by** the authors of the batched uploads. **Open:** `TestBlockBeyondTheSlotsIsRecoveredWithinThirtySecondsByBusyRelays`.

**Cause.** Blocks are recovered in waves of 64 slots, and each wave waits for the exits' hold of up to 16 s.

**Attempt.** 256 slots of 256 KiB, with four times the bursts of calls at relays and light nodes. Single runs with 6 relays on 32 cores:

| Lost blocks | Light nodes | Recovered within 30 s |
|---|---|---|
| 70 of 256 KiB | 2,000 | All, in 15.1 s instead of 18.0 s |
| 200 of 32 KiB | 200 | All, in 13.8 s |
| 200 of 256 KiB | 2,000 | **3** |

The last load exceeds what relays can carry in one hold, so every block gets too few cells, where waves return the newest 64 in time. The change was not kept.
A wave would have to adapt to the number of light nodes, which no server knows while they reconnect after an outage.

No schedule meets 30 s for every loss. An hour of 8 MiB blocks is 170 GB of uploads per hop, which takes 64 relays with 1 Gbit/s over 20 s on each of four hops.
