# Scenarios and P5 checks that were relaxed after failures

**Found by** a review of the history before af5d448. Each restored scenario passed on 32 cores, beside two or three others. None was run on 8 cores,
where the original failures occurred.

| Scenario | Interval | Worst block's p99 |
|---|---|---|
| `linkability` and its variant | 4 s to 1.5 s. It has 61 blocks instead of 24, so that its faults keep their times | 4.3 s, while a relay is paused for 4 s |
| `linkability-steady` | 2 s to 1.5 s, and 48 blocks again | 0.6 s |
| `equivocate` and its variant | 4 s to 2 s | 0.1 s |
| `selective-disclosure` and its variant | 4 s to 2 s | 0.5 s; 0.6 s for the variant with 2,000 light nodes, which used to miss blocks |
| `random-circuits-all-collude` | 1 s to 500 ms | 0.3 s |

| Not restored | Measurement or reason |
|---|---|
| The bound on cells that the relay served | Four scenarios now score 0.98 to 1.02 x chance. An overloaded run scored 1.6 x, and that cause remains, so the bound would fail on busy machines |
| Significance on all pairs | 50.8% to 51.2%. An exit always links the four cells of a circuit |
| Chance for uploads over all askers | About 1.4 x under 30% churn, because replaced nodes have nothing to upload |
| `no-block-lost` in `equivocate-colluding-storage` | Two headers of a height are certified there, so a read by height has no single right answer |
| Availability of steered blocks, 31 silent entries, and the limits of the multi-machine files | Not run |
