# The key of a block file from before an upgrade got a second receipt

A tester killed ae93e62 within 500 ms of a receipt, upgraded everything, and erased the producer's disk. The upgraded producer had found the
block's certificate on the servers, so it never reserved the height, and no server learned the key.

**Fix.** A restored block with keys and without a local record is reserved before it counts as certified. **Cost:** one round trip for such a block.

**Test:** `TestKeyOfABlockFileFromAnEarlierReleaseSurvivesTheLossOfTheProducersDisk`.
