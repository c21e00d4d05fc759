# A chunked `POST /put` certified a frame that op-node drops

**Found by** the tester of this round's fixes. So did an input with a second frame.

**Cause.** The check compared the first frame's length with `Content-Length`.

**Fix.** It follows the frames through the body, and fails at its end if the body consists of whole frames and one is too long.

**Cost.** The 413 comes after the whole body, still before a height is assigned.

**Tests.** `TestPutRefusesAFrameThatOPNodeWouldDrop`. With the stack's own code, `OnlyFramesThatDerivationDropsAreRefused` now requires status 413, and
`DerivationPassesACertifiedOversizedFrame` restores the check that derivation continues.
