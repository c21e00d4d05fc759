# Eight anonymous clients could deny HTTP service

**Known from** [the design of the quotas](../http-quotas.md). Eight public addresses could hold every connection of a port, and eight transfers at
32 KiB/s could hold the memory budget of a gateway or producer for 17 minutes.

**Cause.** Quotas were fixed shares that add up to the whole, and the minimum rate did not depend on the size of the lease.

**Fix for connections.** A full port has an overflow of 256 connections, for addresses that hold fewer than 32. If that is full too, a new connection replaces
the oldest one in it of the address that holds most. So no number of idle connections keeps out a new address. Evicting from *all* connections was rejected:
a few hundred IPv6 /64s could then disconnect established wallets behind a carrier NAT from every honest relay, and P3 rests on those connections.

**Fix for memory.** While a request waits, a transfer must move its lease within 8 s. The oldest transfers, up to half of the budget, need only 32 KiB/s as before,
so honest slow clients finish in turn instead of evicting each other. A public address has at most 4 waiting requests, or it would fill the queue instead.
Charging memory as bytes arrive would not help the gateway, which holds the whole block before it sends the first byte.

**Cost.** Up to 256 more connections per port. With exhausted memory, slow transfers beyond the first half, and an address's fifth waiting request, fail and must be retried.

**Tests.** `TestClientIsServedWhileEightAddressesHoldConnections`, `TestFullPortAdmitsEveryNewAddressAndEvictsOnlyFromTheOverflow`,
`TestRequestGetsMemoryWhileEightClientsTransferSlowly`, `TestOldestAndFastTransfersAreNotEvicted` and `TestSlowClientsThatRetryAllFinish`.

## What remains

An address is the only identity, so an active flood from many looks like many honest clients. Each of these is expected to fail:

- 256 new addresses replace the whole overflow (`TestNewConnectionAtAFullPortSurvivesAFloodFromManyAddresses`).
- 64 addresses fill the queue for memory, and fewer do if they sustain the minimum rate (`TestRequestGetsMemoryBehindTheRequestsOfManyAddresses`).
- Five addresses fill the 512 connections without a request, which slows accepting (`TestSilentConnectionsOfFiveAddressesDelayNoClient`). No fix was tried.
  A lower quota would only raise that number, and lose wallets behind a NAT in a mass wake-up.
- One client uses up [an exit's fetch quota](../exit-fetch-quota.md) through several middles (`TestFloodThroughSeveralMiddlesLeavesFetchQuotaForOtherClients`). Always admitting a middle whose own quota is unused left the test failing, and a client can also use every middle.
  P5 requires that an exit cannot tell clients apart, and the entry sees neither the exit nor the class, so to it the flood looks like a catch-up.
