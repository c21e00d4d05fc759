# One limit for the send queues, shared writes and lost links

## One limit

Each of 264 links had two queues of 64 MiB, so stalled peers could make a server hold 33 GiB. In a test, two of them held 252 MiB.

| Option | Result |
|---|---|
| An equal share per link | 0.5 MiB each. A relay queues that much for one peer and block, and a forwarder in a small roster 8 MiB |
| A link may take as much as is still free | Peers that stall one after another leave nothing, and one that withholds credits keeps its part for good |
| Reserved bytes per queue, a shared rest, and eviction of the largest slow backlog (chosen) | Small frames always have room, and large ones after 2 s at most |

Only the last was built. Charging every reference to a payload would have refused honest traffic: one of 6 storage nodes forwards 8 MiB of
a 32 MiB block to 69 peers, which is 552 MiB on paper and 8 MiB in memory. The budget therefore counts references to each part.

The limit leaves out one encrypted batch per blocked link: 320 KiB between relays and 128 KiB otherwise, or 45 MiB if all of a relay's members stall.

The largest overdue backlog was the wrong victim at the large load. When a quarter of 64 relays went silent, the failover's replies gave the live links larger backlogs than the silent ones, and
291 links were closed, which lost their circuits too. A link that takes nothing now goes first, and one that still reads only if its backlog is four times the median. That has tests, and was not measured on separate machines.

## One limit for a server

Every buffer had a limit, but nobody had added them up, and two grew with the clients: bundles by 64 KiB per subscriber, and outboxes by
128 KiB per connection, which is 3.7 GiB for 30,000 connections that do not read. Package `memorylimit` now divides 1,280 MiB into fixed shares.
One pool would use the memory better, but a flood of uploads could then starve the samples.

| Rule for the outboxes | Result |
|---|---|
| Above the total, close a connection whose queue exceeds 128 KiB | Grows with the connections |
| Count every queued byte, and close the largest queues from 96 down to 64 MiB | A certificate that follows the replies queues all bundles at once. If eviction runs before the writers, it closes 4,360 of a four-core relay's 8,000 subscribers, although all of them read (`TestSubscribersAreNotEvictedBeforeTheirWritesStart`) |
| The same, but count a queue only once its write has begun (chosen) | None is closed. A queue whose writer has not run yet waits for the relay's CPU, not for its reader |

The limit leaves out the write in progress of each blocked connection, which has a timeout of 10 s, and the receive window of 1 MiB
of each peer beyond 64.

## Shared writes

A step of three small frames and 220 KB of replies took two writes, and its receiver a third for the credit. A batch between relays is now
320 KiB, and every write carries the pending credit. With 512 KiB, a probe on a link of 4 Mbit/s could wait longer than its timeout of 1.5 s,
and `TestHeartbeatsOvertakeSampleFrames` failed once in 14 runs.

| | Before | After |
|---|---|---|
| Writes for 20 steps in each direction (`TestRelayStepIsOneWriteAndCarriesTheCredits`) | 42 | 20 |
| `BenchmarkRelayStep -cpu 1`, ms for 63 peers and both ends, four alternating runs | 18.1, 17.1, 24.4, 17.5 | 19.6, 20.3, 18.2, 16.9 |

On loopback the time did not change, because bytes dominate: in a profile AES-GCM takes a third, system calls a fifth and copies 13%.
The gain is on machines where a packet is expensive ([relay-machine-costs.md](relay-machine-costs.md)), and was not measured there.

A reply is copied three times: by `Send`, into a record, and out of one. Each copy costs a relay about 1.5 ms per block of its budget
of 280. Removing them needs either buffers that callers hand over or records beyond Noise's 64 KiB, so neither was built.

## Lost links

| Fault | Before | After | Change |
|---|---|---|---|
| An idle flow is dropped silently | 60 s | 40 s | The keepalive follows the last write by 20 s at most, not 40. An idle link sends as many as before |
| Only the dialer has closed the flow | It is refused as a duplicate until the arbiter times out | Under 1 s | A dial more than 10 s after the link began replaces it |
| A partition in which dials fail at once ends | Up to 16 s for each link | Under 1 s after the first link returns | A peer that returns with the same incarnation ends every backoff |
| A partition of 8 s ends, and the link has survived | 5.3 s | 0.8 s | `TCP_RTO_MAX_MS` |

The last row is one run with a socket filter on loopback. It has no test, because the option needs Linux 6.15.
