# Recovery slept while light nodes returned

A tester found it by reading the code. The delay between rounds tripled to an hour, which is as long as light nodes keep cells. Nodes that returned after 5 minutes were called minutes later,
and those that returned after 31 minutes only once they had pruned the cells.

Storage nodes cannot see light nodes return. So during its first hour, a certified or offered block is now retried after at most 15 s. Relays keep a call for 20 s, so the cells of nodes that return
at different times accumulate, and entries still repeat their call only every 90 s.

Cost: an unrecoverable block makes its holders upload every 90 s for an hour instead of about 7 times, and each further release of cells weakens their anonymity. Blocks that the producer withheld keep the old delays.

Test: `TestBlockIsRecoveredSoonAfterLightNodesReturnFromALongAbsence`.
