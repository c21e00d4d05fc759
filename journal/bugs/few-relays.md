# P5 fails with fewer than 14 relays

**Found by** the authors of the eight circuits. The default devnet had six relays.

**Cause.** A node needs connections to a third of the relays plus one, and none of those may be an exit. With six relays, three exits carry its eight circuits.

**Fixed:** a new devnet without a scenario has 18 relays (`TestDefaultDevnetHasAnExitForEachCircuit`). That costs more processes and memory.
With 1,000 light nodes, `linkability` scored 51.3% on 18 relays. On 14 it scored 51.5%, but 51.8% on uploaded cells, which did not exclude 52%.
Scenario files keep their default of six, so that no workload changes.

**Open:** smaller rosters (`TestOneRelayOfSixCannotLinkPairsOfCells`). `dasnet network create` has no default size, and refusing small rosters
would break the commands that the released manual documents. Its summary now names the limit, which is no fix.

## Attempts at a protocol fix

Six relays and 400 light nodes, single runs. The bounds are 52% and 1.25 x chance.

| Exits | `linkability-steady`, pairs | `linkability`, pairs | `linkability`, asker |
|---|---|---|---|
| No contacts (today) | 53.6% | 59.6% | 0.94 x |
| Also standbys, for renewals of whole spans | 51.7%, 52.0% | 58.7% | 0.99 x |
| Also standbys, for all circuits | 51.9% | 53.4% | 3.6 x |

The last row names askers, which is worse than linking two cells. The second helps only a network without faults, and gives a relay that knows a node's address
one of its circuits to tamper with, so it was not kept.

More circuits do not help. With one circuit per cell, spread evenly over three exits, two cells of a node both reach a given relay with probability 5.2%,
and two cells of different nodes with 2.8%. That alone scores 52.4%.
