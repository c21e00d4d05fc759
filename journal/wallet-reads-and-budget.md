# A wallet's reads and its data budget

## Reading a range

A wallet knew that a header is available, but not what is in the block. It now downloads a range proof from any gateway and compares the proof's header with the hash that it has sampled,
so it needs no certificate from the gateway.

| Decision | Reason |
|---|---|
| The download follows the verdict | In parallel it would save a round trip, but give a gateway that colludes with exits the moment at which this wallet samples |
| A commitment's own certificate is verified | A batcher can post an invalid commitment to an available block. The rollup ignores it, so its bytes are not the rollup's |
| A rejected block is an error | A caller that checks only the error must not take it for success |
| The browser uses `fetch` directly | The module grew from 11.11 to 11.21 MB with both features. It does not link `net/http` |
| Native wallets use the links' proxy rules | `http.ProxyFromEnvironment` ignores `ALL_PROXY`, so a Tor user's address would reach the gateway |
| The proofs moved out of package `retrieval` | That package links the servers' transport |

Ranges through circuits would be anonymous, but exits would then learn which transactions are read, and replies would differ in size. That was not attempted.

## The budget

Following costs 12.3 GB a month at the reference load, and on-demand mode nothing while idle. These options were compared by calculation:

| Option | Result |
|---|---|
| Every nth block | Each costs 41 kB instead of 19, with its connections, or the node keeps idle circuits for all the others. Its pattern also marks it among subscribers |
| A token bucket that starts full | An app that is opened 50 times a day spends 50 buckets |
| A bucket in the store | It needs a write per block, with the store's locks and failures |
| A fixed share of each hour, from the network's limits | It uses less than a third of the budget at the reference load |
| **Sessions of 1 MiB on a schedule from the secret and the wall clock** | Chosen. It needs no state: a node that starts within a period assumes the worst-case traffic since the period began |

A session lasts about 3.5 minutes, so relays see what they see of a wallet that is opened and closed, and connecting takes 4% of it. In a simulated month a node used its budget to within 2%,
and no more than 3% above it with a restart every 10 minutes. On a simulated network a node used 1.01 of its budget over two periods.

The price is that a new node with a small budget may wait a whole period for its first session. P5 was not measured for periodic sessions.
