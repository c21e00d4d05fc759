# A small block overtook a large one

The tester who checked request histories found it. A block of 1,000 bytes got its height before a block of 24 MiB that had been waiting for the rate limit for 2 s.

The pacer only counted its queue. Each submission slept for its own estimate, less a second, and then raced for the sequencer.

The pacer now holds the queue, and only its first element may take tokens. A submission that waits for more than a second releases its square, so the first one always gets memory.

The tester's script still failed on a busy machine, because a block entered the queue only after its extension, which takes longer for a large one.
It now enters when its upload ends.

Waiting submissions extend their blocks one after the other instead of concurrently, which happens while the rate limit makes them wait anyway.

Tests: `TestSmallBlockDoesNotOvertakeWaitingLargeBlock` and `TestSmallBlockDoesNotOvertakeLargeBlockThatIsBeingExtended`.
