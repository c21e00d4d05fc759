# Bounded shares for handshakes and joins

## The problem

At 22014cf only a full relay limited handshakes, and nothing limited subscriptions. After the loss of every server, 863,000 dials kept 64 one-core relays busy, and the rebuild missed P1.
In `join-rush`, the median verdict took 60 s after the rush had ended. Refusing a dial does not help much: the refusal costs most of a handshake's packets, and the node dials again.

## Decisions

| Question | Options | Chosen |
|---|---|---|
| What happens to a handshake over the rate? | Close it; refuse it with a delay; let it wait | It waits, for up to 5 s. That costs no packet, and a node dials one relay at a time, so waiting also slows its next dials. Only then is it refused, with a time to return |
| How is the rate set? | A token bucket; a sleep between handshakes | A sleep of 4 ms. A bucket saves up tokens while the relay is busy, and spends them on top of the next block. A late timer simply lowers the rate, also under a CPU quota |
| Who goes first? | First come; first connections only; three to one | Three first connections to one standby. Uploads and samples need only the first. With strict priority, a flood could keep every node from its honest standby, which P3 needs |
| One address floods the queue | One queue; turns by address | Turns. With one queue, 250 dials per second would have locked everybody out, which is cheaper than saturating the CPU was before |
| How is a deferred subscriber scheduled? | Reserve a token; count the nodes that wait | By count. Reserved tokens of nodes that have left would delay later ones, and in a rush most leave |
| Does a failover count as a join? | | No. It replaces load, and is recognised by the age of its connection |

## Measurements

The shares alone, with the light node and the circuits of 22014cf, did **not** rescue `join-rush`: no verdict arrived after the third block, in one run on a machine that other work kept 74% busy.
That light node dialed again whenever a dial was slow (312,042 dials), and the circuits of departed nodes still filled the quotas. A share helps only if the client waits, so the rule has a half on each side.

With both halves, on separate machines, 50,000 light nodes had an entry 10 s after their start. After the loss of every server each relay admitted about 110 subscribers per second,
and the block was rebuilt after 17.7 s instead of 32.

The cost is the time until a node has all twelve connections after a mass start: at least 38 s with 64 one-core relays. That showed at once. A block that followed a recovery stayed "unknown" for
30% of the light nodes, because their rule for retention waited for all connections.
