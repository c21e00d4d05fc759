# Light nodes learned of a late release only after minutes

- **Found by** the tester of the core. A block was withheld while 80 more were published. Servers certified it 0.2 s after its release, but no light node had a verdict 45 s later.
- **Cause.** Relays announce no certificate over 32 heights below the head, so that a repair of old certificates does not flood every node. A node asked about an unused height only at its rebalance, every 5 to 6.25 minutes.
- **Fix.** Every 20 s, a node asks its entry about the newest 16 unused heights that lie that far below the head.
- **Cost.** Up to 16 queries and answers of about 14 bytes per 20 s, while such a height is within the node's retention.
- **Test.** `TestNodeFindsALateCertificateAtAnUnusedHeight`, seen failing.
