# Figures of the promises' scenarios

These are single runs of commits from bd9e05c to 4dfd9f83 at each scenario's default size, with `--share-signature-checks`, on 8 AMD EPYC vCPUs.
[The fault model](../docs/fault-model.md) states the promises.

## P1

| Arguments of `dasnet devnet --scenario` | Result |
|---|---|
| `selective-disclosure` and its variant | With 4 of 9 relays colluding, no block was "available" that honest nodes could not rebuild. Worst p99 of the honest blocks in between: 0.23 s |
| `pruned-block-offered`, `pruned-block-renewed` | Colluders that kept a pruned block convinced no node, even if the producer renewed it on the honest relays |
| `light-recovery`, `light-recovery-server-churn` | With every server's copy destroyed and 30% of the nodes replaced, the block was read back after 7.6 s |
| `light-recovery-too-few` | With 90% of the light nodes gone, storage nodes reported too few cells |
| `light-recovery-many` | All of 70 blocks lost at once were read back within 24.1 s, with 2,000 light nodes and all servers on 8 cores |
| `light-recovery-at-rate-limit` | 8 lost blocks were read back within 8.5 s while the producer posted a burst and then a block every 2 s |
| `equivocate` and its variant | Memory stayed within the scenario's limits. Honest storage nodes certified at most one header per height |

`TestColludingMajorityDeceivesOneVictim` shows both quorums deceiving one chosen light node. The 32 samples of 11,340 light nodes determine an 8 MiB block with probability 0.99.
For 200 storage nodes, any 57 honest signers hold 16 shards. A block cache holds 60 s of blocks up to 16 MiB/s.

## P2

| Arguments of `dasnet devnet --scenario` | Result |
|---|---|
| `withhold` and its variant | 0 of 1,500 verdicts in each. After one more cell was released, every node reported the block available |
| `withhold-all-collude` | With every server colluding, 6 of 100,000 verdicts (5.8 expected): below 0.012% at 95% confidence |
| `first-circuits-all-collude`, `random-circuits-all-collude` | 0 of 550 in each, when exits answer renewed circuits until the retained cells almost rebuild the block |

With every server colluding, answering the first circuits of joining nodes deceived 28 of 550, and answering the retries on one path 6 of 550.

## P3

| Arguments of `dasnet devnet --scenario` | Last rejection |
|---|---|
| `bad-encoding` | 0.4 s. Forged proofs rejected nothing |
| `bad-encoding-colluding-storage`, in which a third of the entries also hide a proof | 2.2 s |
| `bad-encoding-at-rate-limit` | 0.6 s |
| `slow-fraud-proofs`, in which relays send a proof slowly or stop before its end | 0.6 s |
| `large-fraud-proof`, which forces proofs of 1.1 MB instead of 108 KB | 0.5 s |
| `large-fraud-proofs-at-rate-limit` | 0.9 s |
| `hidden-root`, for which no proof exists | 0.4 s |

Without a certificate, a relay with 780 subscribers needs 1.4 s at 1 Gbit/s to send each a proof of 206 KB, and 7 s for one of 1.1 MB.

## P4

| Arguments of `dasnet devnet --scenario` | Result |
|---|---|
| `withhold-colluding-storage` | No "available" among 1,500 verdicts on unobtainable blocks; p99 of the honest blocks in between at most 0.12 s |
| `misbehaving-clients` | With 28 clients that stop reading, replay or flood, the p99 of the others was at most 0.57 s |

## With 50,000 light nodes

P1 to P5 held in single runs on [separate machines](../docs/performance.md), with 192 one-core relays and 8 MiB every 4 s. No verdict was wrong, and no honest block was missed.

| Scenario in `multi-machine/` | Result |
|---|---|
| `promises-honest-servers`; `promises`, in which all storage nodes and 95 relays collude | No node called a withheld block available, and every node rejected both mis-encoded blocks in time |
| `power-loss` on the 67 storage nodes with the worst custody | Every block read back. A rebuild took at most 0.4 s |
| `recovery`: every server erased, 30% churn | The block was rebuilt from the light nodes in time |
| `linkability` | One relay named the asker at 1.02 times chance (0.95 to 1.08), and linked 50.08% of the pairs. 19 colluding relays named 0.8% of the askers, and 63 named 8.6% |

With an earlier build and 64 relays, a 32 MiB block was rebuilt in 17.4 s, and 241 nodes lacked the next block 16 s after its submission.
A series of mis-encoded blocks has not been run on separate machines, and at commit 22014cf it [violated P3](figures-at-22014cf.md) on one saturated machine.

At the [large load](../docs/performance.md), with 100,000 light nodes, P2, P4 and P5 held in single runs. One relay named the asker at 1.03 times chance (0.96 to 1.10), and linked 50.11% of the pairs.
**P3 was violated** with colluding storage nodes, and **P1** for 2 of 15 blocks that every server had lost. No verdict was wrong.
