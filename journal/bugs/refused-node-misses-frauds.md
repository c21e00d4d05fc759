# A refused node missed frauds while a relay was down, or a skip was pending

- **Found by** the tester of the fix that lets refused nodes wait at a relay. Rejections took up to 21 s, and never came with `--skip-backlog`.
- **Causes.** The node closed its permitted connection before each dial, so a failed dial left it without one for a whole backoff.
  A pending skip, which only an entry completes, made every height unfollowed.
- **Fix.** The connection closes at the next relay's greeting. A pending skip no longer limits rejections.
- **Cost.** A refused node holds two sockets during a handshake. A node that skips also rejects the recent headers in its greetings.
- **Tests.** `TestRefusedNodeRejectsMisencodedBlocksWhileItsDialsFail` and `TestNodeWithAPendingSkipRejectsMisencodedBlocks`, both seen failing.
