# A read-only gateway without `s3:ListBucket` no longer started on an older archive

**Found by** the tester of this round's fixes, by reading. It reproduced against an HTTP server that answers as S3 does.

**Cause.** The start reads the new `roster` object. Without that permission S3 answers 403 for an absent object, which was fatal.

**Fix.** A forbidden `roster` object logs a warning and confirms nothing. Reading `progress` still detects refused credentials. It costs nothing.

**Test.** `TestReadOnlyGatewayStartsWithoutARosterObjectOrPermissionToList`.
