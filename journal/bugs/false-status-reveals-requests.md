# An entry with a false status learned a wallet's requested blocks

The fixer of the offers found it: a node offered a requested header to any entry that claimed to lack its height.

**Fix.** A standby's status, newer than the block's record, must lack the height too.
**Cost.** Such an offer waits for the first honest standby: about a second, or 9 s and more after a total loss with overloaded relays. Followed blocks do not wait.
**Test.** `TestEntryWithAFalseStatusLearnsNoRequestedBlock`.

**Open.** Two colluding relays still learn it: `TestTwoRelaysWithAFalseStatusLearnNoRequestedBlock`. All connections but one may collude,
so requiring a second standby would let them keep a lost block from being offered.

**Undone.** A tester showed that this lost data: if the standbys connected after other blocks were recovered, none confirmed the loss, and a block that 80 wallets held
was never offered. That is worse than the leak, whose test is an expected failure again. `TestRequestedBlockIsOfferedAlthoughStandbysConnectAfterOtherRecoveries` failed with the fix.
A wallet that returned even later offered [no requested block within the entry's range](requested-block-in-a-gap.md).
Offers through circuits would end both bugs.
