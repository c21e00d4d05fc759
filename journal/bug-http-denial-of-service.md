# Eight anonymous clients can deny HTTP service (open)

**Known from** [the design of the quotas](http-quotas.md). Eight public addresses can hold every connection of a port, and eight transfers at
32 KiB/s can hold the memory budget of a gateway or producer.

**Cause.** Quotas are fixed shares, and the budget knows no addresses. A producer that listens beyond loopback requires a token, so there only its holders can take the budget.

**Options,** none of which was built:

- A minimum rate in proportion to the lease. Honest slow readers would then evict each other with every retry, and none would finish.
- Evicting from the address with the most connections when a port is full. That would disconnect wallets behind carrier NAT, and an attacker could still hold
  the budget or a relay's `--max-clients`.
- Fair shares of connections and memory by address. That is the likely fix, but an IPv6 /48 has 65,536 addresses in this sense, so it only raises the price.

**Tests,** expected to fail, in `internal/server/service`: `TestClientIsServedWhileEightAddressesHoldConnections` and
`TestRequestGetsMemoryWhileEightClientsTransferSlowly`.
