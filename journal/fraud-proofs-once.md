# One copy of a fraud proof

## Problem

At af5d448 an entry pushed a proof, and a node that lacked it asked another of its 12 relays every 400 ms. Any delay therefore multiplied
the copies, and the copies added delay. Each answer was also a private copy in the relay's memory. With 50,000 light nodes, `bad-encoding`
violated P3 on every block and exhausted the machine's memory.

A node cannot tell an overloaded honest relay from one that stalls on purpose. It must ask all 12 within about 4 s for P3, yet should get
only one answer when all 12 are honest and slow.

## Options

- **Push, and cancel what is no longer needed.** Rejected on paper. A proof of 108 KB fits into the socket buffer before a cancellation
  arrives, and a push races with a request to a standby. With requests for five parts at a time, not asking is the cancellation,
  and the relay keeps no state per transfer. It costs one round trip.
- **Deadlines that follow a transfer's progress.** Rejected on paper. An attacker sends exactly at the minimum rate, and 11 of them add up.
  Counting from the first request fails too, because a colluder can disconnect and restart the count. Each relay's deadline
  therefore counts from its own notice, which no other relay can influence. Slow, truncated and absent answers are then the same case.
- **Resume another relay's transfer.** Relays may hold different proofs, and a prefix cannot be verified.
- **Hedge with the whole proof, or with the header first.** Measured below.

`go test ./internal/sampler -run ProofsArrive -v` simulates 200 nodes with the real scheduling code. Honest round trips vary by half of
the stated mean. The first two columns come from disabling a rule. Mean copies from honest relays, and the last rejection after the first notice:

| Case | Deadlines alone | ... and the header first | ... and yielding to a running transfer |
|---|---|---|---|
| Round trip of 3 s | 2.49, 4.5 s | 1.00, 4.5 s | 1.00, 4.5 s |
| Round trip of 12 s | 12.02, 15.2 s | 3.44, 17.9 s | 1.02, 17.9 s |
| Six proofs, 3 s | 2.70, 5.4 s | 1.05, 5.4 s | 1.00, 5.4 s |
| A third slow, 200 ms | 1.13, 4.5 s | 1.14, 4.8 s | 1.00, 4.8 s |
| A third silent, 1 s | 2.42, 5.4 s | 2.24, 6.4 s | 1.01, 6.4 s |
| A third silent, 3 s | 3.88, 7.0 s | 3.05, 10.1 s | 1.01, 11.9 s |
| All but one stop before the end, 200 ms | 1.00, 5.5 s | 1.00, 5.8 s | 1.00, 5.8 s |

The price is latency when concealment meets round trips of seconds. The model flatters the first column, because its extra copies slow nothing.

The first version measured the round trip once. In a devnet on an overloaded machine, 2 of 1,000 nodes had not rejected two blocks with
1.1 MB proofs when the run ended. The probable cause is that one slow measurement allowed a wait of over a minute. A waiting transfer now
measures again every second.

## Gain without the certificate

Single runs on a shared, busy 8-core machine, so the bytes count and the times barely do. Copies are the bytes at the socket, less the
calculated size of samples and false notices, divided by the size of the proofs.

| Run, with 18 relays (7 connections) | af5d448 | Pulled once |
|---|---|---|
| Three 8 MiB blocks at once, silent entries, 300 nodes at 2 Mbit/s with 250 ms round trip | 624 KB per node, 1.56 copies, 6.6 s | 451 KB, 1.01 copies, 4.9 s |
| `large-fraud-proof --light 1000`, machine overloaded | 4.52 MB, about 1.9 copies | 2.90 MB, about 1.2 copies |
| `bad-encoding-at-rate-limit --light 1000`, no overload | 130,706 B per block | 130,864 B |

Both versions missed P3 in the second row, which is why [the certificate](rejection-certificate.md) exists.

## Unrequested data

The design asked that a node read no further than the length of a large unrequested message. With parts, no standby needs more than
one Noise chunk, so the limit is fixed until the node subscribes, and no state per request reaches the link. A forger can make a node
read one chunk, once per hour.

## Left open

An entry that has left a request unanswered gets no further one on that connection. Its nodes then take each proof from a standby,
up to 1.5 s later.

## At the large load

A proof of a 32 MiB block has 206 KB, so an entry with 781 subscribers sends 161 MB: 1.4 s of its link. On separate machines, with colluding storage nodes, wallets downloaded 1.65 copies, and 1.45 once relays paced their writes.
The last rejection in a backlog came after 12.5 and 10.3 s, of which the producer took 3.8 and 2.8 s to disclose the block.

The pacer served each write of 32 KB in turn with the samples, so all of an entry's transfers ended together, after the first standbys were due. Their measurements of the round trip bypassed the pacer, and saw no overload.
An answer of up to five parts now takes one turn, and a measurement waits for its own.
