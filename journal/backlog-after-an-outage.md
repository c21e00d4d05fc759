# The backlog after an outage

In `partition-long`, the first block that waited became available 7 to 8 s after the partition healed, with a limit of 8 s. We suspected the backoff of
server links and the producer's retries. Both guesses were wrong: the links were open after 15 ms, and the retries had left after 150 ms.

| Seconds after the heal, in one run each on 8 vCPUs | Before | After |
|---|---|---|
| The first block is certified | 2.3, as the 36th of 40 | 0.9, within the first 15 |
| All 40 are certified | 2.4 | 2.6 |
| The slowest exit pushes height 30 | 7.7 | 3.9 |
| p50 and p99 of the first block's verdicts | 6.1, 6.8 | 5.1, 7.7 |
| p99 of height 26 | 9.4 | 8.1 |

Two faults were fixed:

- The first certificate admitted all queued submissions, which overtook the oldest blocks. An entry does not announce a block that is certified over 32 heights
  below the head, so light nodes had to query it. The old blocks now fill the producer's window when the quorum returns.
  Limiting the window to 8 heights at all times also delayed the headers behind mis-encoded blocks, which never get a certificate.
- An exit took a block whose certificate came 8 heights below the head for uncertified, and held it behind higher blocks. The other exits held those
  until they had its push, and only the slot timeout of 4 s ended the wait.

The scenario's figure did not improve, because it measures the machine. The 500 light nodes need 1.1 core-seconds per block and the servers 1.1,
so the 40 blocks are over 80 core-seconds for 8 cores. A real device has 90 ms of that work. The devnet also lifts the rate limit for this scenario,
whereas a default network admits six blocks at once and then one per 2 s.
