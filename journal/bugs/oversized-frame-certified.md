# A frame above 1,000,000 bytes was certified, and then dropped by op-node

**Found by** the derivation test, which asserted this behaviour. The batcher got a commitment and paid for its L1 transaction, but the frame
never entered the chain.

**Cause.** `POST /put` did not look at its input.

**Fix.** It answers 413 before assigning a height if the input is exactly one frame of op-batcher with more data than op-node accepts.
The reason names the batcher's flag. Other inputs, and `POST /v1/blocks`, are unchanged.

**Cost and limits.** The check needs `Content-Length`, which the OP Stack's client sends. op-batcher puts one frame into each input, so an OP Stack
rollup still cannot use blocks of 8 MB; that is the stack's limit.

**Tests.** `TestPutRefusesAFrameThatOPNodeWouldDrop`, and `OnlyFramesThatDerivationDropsAreRefused` with the stack's own client and parser.
