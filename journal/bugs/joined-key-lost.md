# A second key of a block was lost at a restart

The tester who checked request histories found it. A second key joined a pending block and got a 503 that named the height. After a clean restart its retry added a block.

Only the first key, which is in the block file's name, was on disk. A key that joined a certified block was not written either, and a block forgot all but 16 keys.

A joining key is now written before any reply names the height: to the receipt, or to a new `.keys` file beside a pending block. No key is evicted.
A pending block refuses keys beyond 1,024 with a 503 that names no height.

Joining costs two fsyncs. Earlier releases ignore the new file.

Test: `TestJoinedKeysSurviveCrash`.
