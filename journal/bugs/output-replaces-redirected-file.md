# `--output /dev/stdout >> FILE` deleted the file's content

**Found by** the tester of the rollup interfaces.

**Cause.** `writeOutput` resolved `/dev/stdout` to the redirected regular file, and replaced that file atomically. `dasnet get --output`,
`--proof` and `dasnet verify --output` share it, and `/dev/stderr` and `/dev/fd/N` behaved alike.

**Fix.** A path that leads to one of the process's file descriptors is written through a duplicate of that descriptor. Opening the path in
append mode would not share the offset, so the shell's next write would overwrite the block. It costs nothing.

**Test.** `TestOutputToAFileDescriptorKeepsTheFileContent`.
