# A failover goes before newer blocks

## Problem

At the large load and one block per second, a quarter of the servers going silent took 11.3 s at the p99, against a target of 8. The first two lost blocks had an untraced tail of 3 to 4.5 s above their median.

`TestModelOfSeparateMachines` has the same tail:

```sh
go test ./internal/node/relay -run Model -v -model.large -model.cost 0.5 -model.relays 32 -model.light 800 -model.script 2,1s,5,partition,9,2s,3
```

I counted the requests and replies of the first lost block at each hop. The tail is the quarter of the light nodes whose entry went silent. They start 1.2 s after the others, because they poll the entry and subscribe elsewhere.
By then the others' replies and the newer pushes have saturated every link, and each of their remaining hops takes 0.5 to 1.5 s. Ranks order only a link's own queue, and most of that delay is behind it, in sockets and on the shared link.

## Options

| Model, seconds | Worst block's p99 | The blocks after the lost ones |
|---|---|---|
| Before, five runs with the fault 100 to 800 ms after a submission | 10.3 to 11.6 | 5.0 to 5.7 |
| A gap between steps that load does not stretch | 10.8 | 5.1 |
| Exits hold newer blocks for about 2 s, three runs | 7.4 to 9.5 | 5.5 to 6.1 |
| **For 3 s**, four runs | 6.8 to 7.4 | 6.5 to 7.2 |
| For 3.5 s, three runs | 7.1 to 7.6 | 7.1 to 7.6 |

The hold leaves links partly idle, so later blocks pay 1.3 s for it. It must cover the whole chain of a node that changes its entry, which is why 2 s gain so little.

A constant hold would delay small networks and crashes for nothing. It is therefore proportional to the replies that an exit must send again: the silent share of the roster, times the blocks pushed during the silence, times a block's replies.
A crash, which is noticed at once, holds nothing. By calculation, a partition at the reference load holds for 0.8 s with 192 relays, which ends before the next block.

A peer's deadline now also allows at least the median link's stall margin. Peers in a straggler's own site excluded it after 1.25 s, although a new circuit across three sites takes longer than that. This was not measured by itself.

## What stands in the way

- The 3 s were chosen in the model, whose links queue more than paced ones may.
- The links are 85% full at this rate, so the backlog of about 4 s lasts until the rate falls.
