# One read error at the start discarded the ledger

**Found by** a tester of the last round, by reading. A package test confirmed it.

**Cause.** The verification of pages took every read error for corruption. A fault that several servers share, such as a network disk that is still
attaching, could so empty many ledgers at once.

**Fix.** It reads the file again for 5 s. A lasting error still replaces the file, because a bad sector must not keep a server down.

**Cost.** A server with an unreadable ledger starts 5 s later.

**Test.** `TestOnlyALastingReadErrorAtTheStartReplacesTheDatabase`, seen failing.
