# After one failed circuit, contacts became exits

- **Found by** the tester of the core, with a link between two relays blocked for 15 s. With 6 relays, 2 of 17 later circuits ended at a relay that had the node's connection.
- **Cause.** For 5 minutes after a failure, the choice of a relay adds its number of circuits to its failures, so that circuits do not crowd onto one relay.
  That sum outranked "is a contact", so an unused contact beat a working relay with one circuit.
- **Fix.** While at least two relays are neither contacts, suspects nor down, they are the only exits. With fewer, the old order applies: one exit would link all 32 cells.
- **Cost.** With few relays, more of a node's circuits share an exit for those 5 minutes.
- **Test.** `TestFailedCircuitDoesNotMakeContactsExits`, seen failing with 6 and 14 relays.
