# The light link's cost per message and per connection

## Problem

A relay holds 10,000 light links and a swarm 60,000. Each block sends 19 KB over one in twelve, and with a keepalive per link every 45 s
there are about as many small round trips. The guess was that copies, allocations and timers in the link were a large part of that cost.

## Method

```sh
go test ./internal/transport/lightlink -run '^$' -bench FanOut -cpu 1 -benchtime 20x
go test ./internal/transport/lightlink -run '^$' -bench IdleConnection/new -benchtime 1x
```

Both ends of 4,000 loopback connections run in one process, on an 8-core AMD EPYC VM. The variants ran alternately, three times each.
Each of the first three changes adds to the row above it, and the last two are alternatives to the third.

## Results

Per connection and for both ends, as the median and the range. Allocations are the least of the three runs.

| Variant | 19 KB: CPU in us | Allocations | Keepalive and answer: CPU in us | Heap per idle end |
|---|---|---|---|---|
| Before | 42 (42 to 55) | 5.5 | 64 (59 to 72) | 2,275 B |
| Encrypt behind room for the frame header: one copy fewer | 49 (46 to 51) | 3.5 | 56 (52 to 68) | |
| Bind the parser's callback once | 49 (41 to 54) | 2.5 | 60 (59 to 60) | |
| Read without the wrappers left from the upgrade (**chosen**) | 47 (42 to 48) | 2.5 | 58 (57 to 70) | 2,248 B |
| ... without any write deadline, as a bound on a write that sets one only when it blocks | 49 (40 to 52) | 2.5 | 58 (52 to 58) | |
| ... with expanded AES keys kept, instead of held by weak pointers | 46 (42 to 48) | 2.0 | 48 (45 to 50) | 3,704 B |

**The guess was wrong.** The three changes halve the allocations, but none changes the CPU time by more than the noise. A profile of
the first row gives system calls 46% and AES-GCM 24%. The removed copy and the write deadline had under 2% each. At the reference load
the link costs about 2.3 core-seconds per block for samples, and 3 more for keepalives.

**A keepalive costs more than a block's samples,** because it is two packets, and the kernel's cost is per packet. Only fewer
keepalives reduce that.

## Not chosen

- **Kept AES keys** save 10 us per keepalive, because a garbage collection usually falls between two of them. That is 0.5 core-seconds
  per block, for 1.7 GB over the 1.2 million ends of the reference load, or 8 ms and 14 MB per relay.
- **One read instead of two** for a large message needs a raw socket read into a borrowed buffer, which would also free an idle end's
  350 bytes of buffer. It was not built: all three reads together, the kernel's copy included, take 15% of the time, and it works neither
  under TLS nor under a wallet's own dial function.
- **No goroutine per idle connection** would save a 2 KiB stack, half of an end's memory, but needs a poller of our own and callbacks in place of
  a blocking `Read`. A reader that loops keeps 4 KiB or more, and one that starts a goroutine for each message keeps 2 KiB.
