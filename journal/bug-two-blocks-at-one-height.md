# Two blocks at one height, or one block at two (open)

The documents listed these four limits. None was fixed. In each, the servers that answer a start are in a state that they also have in a run where the start must succeed.

| Case | The run that looks the same | What a fix would take |
|---|---|---|
| A lying server claims to be current, beside a third of each role down and old disks in the rest of the witness quorum | The producer alone restarts with a third of each role down | Dropping the start quorum of current servers, which docs/durability.md promises |
| An available block without a receipt, a third of storage down, and old disks in a third of each role | A restart with 6 of 9 storage nodes and 7 of 9 relays | Five sixths of the relays for a start, or two thirds for a verdict. Both break a promised quorum |
| Every disk is lost, and no light node returns the header in time | A new network | Nothing: no reachable node has the information |
| A retry after the producer lost its disk adds the block twice | A new key with the same bytes, which must be a new block | Servers that store each block's keys: new formats for the witness request, the ledger and a lookup by key |

The first three are the subtests of `TestCertifiedHeightIsNotSignedAgain`, and the last is `TestKeySurvivesTheLossOfTheProducersDisk`. All are expected to fail.
