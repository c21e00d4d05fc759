# An unreadable light record never expired in short sessions

A tester found it by reading the code. The deadline for deleting such a record restarted with the process, so a wallet whose sessions are shorter
than its retention reported the error forever.

**Fix.** The new key `unreadable` holds the running time. That time restarts when the set of unreadable keys changes, so no newer record is deleted early.
Earlier releases ignore the key. **Cost.** One write per 30 s while a record is unreadable. **Test.** `TestUnreadableRecordExpiresInShortSessions`.
