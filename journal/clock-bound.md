# Why a partitioned host's clock bound reached seconds

Three multi-machine runs with a partition had clock error bounds of 1.7, 3.5 and 3.9 s, and failed their latency checks through
them ([multi-machine.md](multi-machine.md)). In the first two, one partitioned host caused it, and all others stayed below 61 ms.

## Cause

A probe bounds a host's offset to a range as wide as its round trip. The estimator ignored a probe whose range overlapped the
narrowest one, and otherwise widened the error to that probe's whole range.

A probe that TCP retransmits across the edge of a partition is slow in one direction only. One end of its range is accurate and
the other is seconds away. Without drift it overlaps the narrowest range and is ignored. After a drift of more than about one
round trip in the same direction it does not, and its far end becomes the error. A drift of 5 ms and a request held for 3,480 ms
give a bound of 3,485 ms.

The histories of those runs were not available, so this cause comes from the code and a synthetic history. It agrees with what was
recorded: only runs with a partition were affected, few hosts were, and every bound is below the probe's timeout of 5 s.

## Options

| Option | Bound in the example | Objection |
|---|---|---|
| Drop slow probes | 7 ms | Needs a threshold, which is wrong for some network |
| Use the near end of a contradicting range | 4 ms | It is a lower bound on the drift, so it could pass a late verdict |
| Ignore a range that overlaps any narrower accepted range (chosen) | 7 ms | If no other probe explains the slow one, the bound stays 3,485 ms |

Probes are sent in pairs, so a slow one normally has a fast neighbor with the same offset. A real step of 3 s still gives 3,002 ms.
`TestPacketHeldByPartitionDoesNotCountAsClockDrift` covers these cases.
