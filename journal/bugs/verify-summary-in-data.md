# `verify --output /dev/stdout > FILE` appended the summary to the data

**Found by** the tester of this round's fixes: 1,195 bytes for a range of 1,000, with exit status 0.

**Cause.** The summary was omitted only for `-`, and the data now shares the descriptor with it. `get` likewise compared `--output` and `--proof` only as text.

**Fix.** Both commands compare the files that the paths lead to. It costs nothing.

**Tests.** `TestVerifyDoesNotAppendItsSummaryToTheProvenBytes`, `TestGetRefusesOneFileForTheDataAndTheProof`.
