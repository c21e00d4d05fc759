# An entry wrote each overdue reply separately

- **Found by** `TestEveryReplyEndsInOneWriteAndNamesTheFailedHop`, which failed in 8 of 208 runs on a busy machine.
- **Cause.** A deadline check clears all overdue expectations before the entry adds their dummies. Each dummy then completed a bundle of its own, and only a late writer goroutine merged them.
- **Fix.** The entry adds all dummies of a block first.
- **Cost.** None.
- **Test.** That test now also counts the messages, and so fails without the fix under any scheduling.
