# Header version 2 and the geometry of large blocks

## Problem

Terms, epochs, standby producers and blobs each need a signed field, and a header is embedded in about twenty formats, posted on
a base chain and parsed by a contract. So it should change once. Also, 50,000 wallets could not rebuild a block over 12 MiB, although
the defaults accept 32: such blocks had k = 512, which is four times as many cells, and a record held only six of them.

## Fields

| Field | Decision | Rejected |
|---|---|---|
| Link hash | Zero in the root epoch. A header of version 1 decodes with zero, so it can be valid only there | A hash of the network file: files of version 3 lack the relays' BLS keys, and adding administrator keys would change it |
| Term, producer index | 8 and 2 bytes | Deriving the producer from the term: a verifier would try keys, or terms would skip |
| Key digest | The 16 bytes that released receipts hold, so old and new records compare | 32 bytes: a collision harms only whoever chose both keys |
| Payload format | Any value is valid | Refusing unknown values: a commitment's validity would depend on the verifier's release |
| Geometry | Implied by the version | A field: the producer could then choose a shape that nobody can rebuild |
| Length of the blob index | Not in the header | A reader's first 4 KiB hold a usual index, and one more validity rule would reach the contract |
| A range for Alt-DA | Not in the header | A commitment can append offset and length, and check them against the block length |

The first 113 bytes keep their offsets, and the version byte separates the two preimages under one prefix.
In Go the version is one flag on `square.Commitment`, because every user of the geometry already has the commitment. Its zero value is
version 2. Setting it only where the geometries differ would have hidden mistakes until a block exceeded 12 MiB.
`header.Size` was deleted and not redefined: five decoders used it as a minimum, and would have refused old headers.

An Alt-DA commitment keeps its own version 2. No encoding makes a released gateway answer 503 for the new header: it calls
every unknown form invalid. Gateways must therefore be upgraded before the producer.

## Geometry

`go run -C experiments ./cellsize -large`: the real encoder and decoder, the fastest of 21 runs on one core of a busy machine.
Wallets are added in steps of 100 until the block decodes, with three seeds.

| Block | Version | k, cell | Wallets needed | Extend | Verify | 32 samples | Line proof |
|---|---|---|---|---|---|---|---|
| 8 MiB | both | 256, 128 B | 22,100 to 22,200 | 22 ms | 26 ms | 17,408 B | 108 KB |
| 16 MiB + 1 | 1 | 512, 128 B | 107,000 to 107,900 | 99 ms | 109 ms | 19,456 B | 231 KB |
| | 2 | 256, 320 B | 22,100 to 22,200 | 41 ms | 51 ms | 23,552 B | 157 KB |
| 32 MiB | 1 | 512, 128 B | 107,000 to 107,900 | 84 ms | 87 ms | 19,456 B | 231 KB |
| | 2 | 256, 512 B | 22,100 to 22,200 | 67 ms | 68 ms | 29,696 B | 206 KB |

A wallet's bytes per block, in single devnet runs of five blocks at 10 s with 12 storage nodes, 18 relays and 200 wallets:

| Block | 22014cf: down, held | Version 2: down, held | Target |
|---|---|---|---|
| 8 MiB | 20,357, 4,054 | 20,457, 4,224 | 20,480, 4,352 |
| 32 MiB | 22,972, 4,032 | 33,196, 6,912 | held 8,192; down 32,768 at one block every 2 s |

The download at 32 MiB is 1.3% over. The run's 10 s interval adds keepalives that a block every 2 s would not, but that was not measured.

The record's limit rose from 4 to 4.25 KiB, which also makes room for the certificate in every record, where one in 64 had it.
The price is that a store with one file per record uses two 4 KiB disk blocks for it.

## Mistakes

- The first rule only raised the sample limit to 928 bytes. Blocks of 8 to 9 MiB then selected k = 128, and samples half as large again. A test that
  compares both versions at every length found it before a producer signed such a header.
- Larger cells made the largest upload 37 KB, which exceeded the light link's 64 KiB behind a batch of 32 KiB. Batches now end at 24 KiB.
- A decoder that assumed padding rows to be zero, and checked that by the final commitment, needed no change of messages
  (`experiments/paddingrows`). But a mis-encoded block then lacked the k verified rows of a fraud proof, unless its last data row had arrived.
  Dispersal sends a proof of the padding rows instead.

## Open

A malicious producer can still sign a large block under version 1, because servers must complete the pending blocks of an upgrade.
Only the recovery from wallets suffers. Epochs end this, since version 1 is valid only in the root epoch.
