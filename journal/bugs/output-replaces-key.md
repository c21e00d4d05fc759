# An output file replaced a private key, and misnamed member files were skipped

**Found by** the operator tester of the last round. `network create --force --output KEY` destroyed the key. Members in `.PUB` or `.pub.txt` files were silently left out.

**Cause.** No writer looked at the file that it replaced. The directory listing ignored every other extension.

**Fix.** `network create`, `network upgrade`, `get` and `verify` refuse to replace a key file. Those two extensions are errors.

**Cost.** None.

**Tests.** `TestForceDoesNotReplaceAKeyFile`, `TestMisnamedMemberFileIsNotSkipped`.
