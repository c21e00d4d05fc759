# `dasnet get` overwrote its proof with the data

A tester's lead: `--output x --proof $PWD/x` passed the same-file check while `x` did not exist, because that check needed the file's inode.
For an absent file it now compares the names and the directories' inodes, at no cost.

**Test:** `TestPathsOfOneAbsentFileAreTheSameOutput`.
