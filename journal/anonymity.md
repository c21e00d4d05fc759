# Anonymous sampling

## Problem

50,000 nodes take 32 samples per block, and no single server may learn who asked for which cell. Measured on 8 busy cores, an HPKE
layer costs 136 µs to seal and 70 µs to open with X25519, and 92 and 75 µs with P-256 (Go has assembly for P-256 only). Two layers per
sample are 1.6 M x 334 µs = 530 core-seconds per block.

## Options

| Option | Public-key work per block | Outcome |
|---|---|---|
| One onion per sample | 530 core-s, on the critical path | Rejected on paper |
| One long circuit for all 32 samples | none | Rejected: its exit links all of a node's cells, which is what selective disclosure needs |
| One subscription per shard, for 32 heights | 17 core-s by these figures, off the critical path | Chosen, at first with P-256 (see `key-agreement.md`) |

`span-and-path-length.md` measures other spans and path lengths, and `linkability.md` has the leaks that the guesser found.

## Decisions that differ from the first design

**Old heights need as many distinct exits as new ones.** The design halved the count for them. With 31 of 64 relays colluding, each
shard's four caching relays include a colluder with probability 0.93, so 0.93^16 = 31% of rosters would let colluders alone serve a
waking node. Each shard has enough caching relays for 32 distinct exits, so the stricter rule costs nothing unless relays are down.

**Retries start with two samples.** Retrying all 32 of a certified but withheld block costs the whole network 530 core-s per round.
The first version requested all missing samples after one probe succeeded; a slow network turned that into a storm
(`overload.md`). Now each success releases two more.

## Detecting an entry that hides a fraud proof

1. *Dial more entries whenever verdicts stall* (the design). A silent producer looks the same, so every pause between blocks would
   make 50,000 nodes dial the whole roster. Not built.
2. *Audit when verdicts stall:* the entry shows signed beacons of a third of the relays plus one. The adversary broke it: an entry
   that delays its whole stream never stalls verdicts, and the last rejection took 13.4 s.
3. *Audit every block with signed beacons:* 23 x 110 B and 23 signature checks, about 2.5 KB and 1.5 ms. That breaks both the 20 KiB
   and the 2 ms budget. Not built.
4. *Audit every block, and renew known beacons by a hash chain:* 23 x 18 B and about 230 hashes. The last rejection under the same
   attack fell to 5.2 s. Chosen.

Two more holes followed. Ten further bad blocks pushed a hidden one out of a beacon's 8 claims, and 14 of 60 nodes never rejected it;
a full beacon now counts in no audit. An entry that dropped the samples of a single height was never replaced, because newer blocks
looked like progress; beacons now list the last 64 verified heights.
