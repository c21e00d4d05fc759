# A hidden root was not rejected after a header flood and a restart

**Found by** the sampling tester (N11, `hidden_root_after_header_flood.py`), intermittently.

**Symptom.** The storage nodes restarted 150 ms after a block with a hidden root, and no rejection certificate followed.

**Cause.** A server votes only after it has decoded the block, and rows and votes are only in memory. Nothing made it fetch the block again:
such a block has no certificate, no proof and no server that announces it. Only anti-entropy and speculative pulls remained, and a flood defeats both.
The height's four slots are full, so the header is refused unless it comes with data, and the flood's downloads share the one speculative pull per second.
In simulation of the old code, either half of the flood alone failed 3 of 3 runs, and no flood 1 of 3, because the relays' delays had doubled past the deadline.
The script is probably intermittent because a run passes if enough storage nodes vote before the restart, or win one of those pulls.

**Fix.** A request for a rejection vote now makes a server that cannot vote pull the header and the rows from the requesting relay. The header counts as one with data,
and the pull is outside the speculative budget. The handler does not wait for it, because one relay could then occupy every request handler.
Relays ask at least every 2 s during the first 10 s. Servers keep the rows, and relays keep asking, until there is a certificate, so the block
is also rejected after an outage of the quorum. Before, the rows expired after 2 minutes and the requests ended after about 8.

Storing the votes would not have covered a server that was down during the broadcast.

**Cost.** A relay can make a server probe it 32 times a second. The rows of uncertified hidden roots stay in the decoders' 256 MiB until other blocks evict them.

**Tests** (relay), which fail without the fix: `TestServersThatMissedAHiddenRootVoteAgainstItAfterAHeaderFlood` and `TestHiddenRootIsRejectedAfterALongOutageOfTheStorageNodes`.
