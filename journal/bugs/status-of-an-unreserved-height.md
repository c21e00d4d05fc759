# A resumed producer process reported another header for a height with a receipt

**Found by** the tester of client histories: after a takeover, `GET /v1/blocks/{height}` on the resumed process gave its own pending header with `certified: false`.

**Cause.** The producer asked the servers only about restored blocks, although another process can certify any height that this one has not reserved.

**Fix.** It also asks about an unreserved block. **Cost.** That status is 503 while too few servers answer.

**Test.** `TestStatusOfAnUnreservedBlockDoesNotContradictAnotherProcess`.
