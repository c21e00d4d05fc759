# An upgrade step could make every operator empty their disk

- **Found by** a tester who followed the changelog literally, on a network whose retention had once grown. All blocks were lost.
- **Cause.** The step was meant for one server whose retention had been shorter than its peers', but said "if a server's retention grew".
- **Fix.** It names that case, excludes the other, and asks for one server at a time, which lost no block in the tester's control run.
- **Test.** None, because only the text changed.
