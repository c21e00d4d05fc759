# An oversized submission got a broken pipe instead of 413

**Found by** a tester of the last round, with a `POST /put` of 8 MB.

**Cause.** The producer refused a body above `max_block_size` by its declared length, and closed the connection. The reset reached a client
that was still sending before it had read the reply. The same held for `POST /v1/blocks`, and for the 400 of a malformed key or a precomputed commitment.

**Fix.** It first reads and discards the body: at most 64 MiB, for at most 30 s, and only while it keeps arriving. A client that sends `Expect` is answered at once.

**Cost and limits.** The refusal comes after the upload. A 401 or an early 503 can still end in a reset, because an unauthenticated client must not hold a handler, and an overloaded producer must shed load.

**Test.** `TestClientThatSendsItsWholeBodyFirstGetsTheRefusal`, seen failing.
