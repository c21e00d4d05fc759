# `--force` lost a network file's parameters

The rollup tester found that `network create --force` took a file with a parse error as absent, and so reset its ID, epoch, limits and `legacy_commitments`.
`network upgrade --force` likewise replaced an edited newer file with the old file's parameters.

Both now refuse. An empty output file is still replaced. **Cost:** an invalid output file must be corrected or deleted first.

**Tests:** `TestInvalidNetworkFileIsNotReplaced`, `TestRepeatedUpgradeKeepsTheParametersOfTheNewerFile`.
