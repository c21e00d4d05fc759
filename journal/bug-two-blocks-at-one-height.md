# Two blocks at one height (open)

The documents listed these three limits. None was fixed. In each, the servers that answer a start are in a state that they also have in a run where the start must succeed.

| Case | The run that looks the same | What a fix would take |
|---|---|---|
| A lying server claims to be current, beside a third of each role down and old disks in the rest of the witness quorum | The producer alone restarts with a third of each role down | Dropping the start quorum of current servers, which docs/durability.md promises |
| An available block without a receipt, a third of storage down, and old disks in a third of each role | A restart with 6 of 9 storage nodes and 7 of 9 relays | Five sixths of the relays for a start, or two thirds for a verdict. Both break a promised quorum |
| Every disk is lost, and no light node returns the header in time | A new network | Nothing: no reachable node has the information |

They are the subtests of `TestCertifiedHeightIsNotSignedAgain`, and are expected to fail.
