# `dasnet submit` did not print its key

The tester of the rollup's tools found it. A proxy closed the connection after the reply's headers. The command failed without printing its random key, so the retry added the block again.

The command listed the errors after which the outcome is unknown, and missed a truncated or malformed reply, a proxy's 4xx and a failure to print the receipt.
It now lists the producer's five definite refusals, and prints the key after every other failure of the request. The fix has no cost.

Test: `TestSubmitPrintsItsKeyUnlessTheProducerRefusedTheBlock`.
