# After a rollback of a light node, `available_through` covered unknown heights

- **Found by** a tester who followed the changelog's upgrade steps.
- **Cause.** ae93e62 deletes block records of version 4 as damaged, and then believes the stored `available_through`.
- **Fix.** The stored value is at most the height below `first_height`. Today's code already ignored the rest.
- **Cost.** None. A store that an earlier commit wrote is safe once its node has pruned a block.
- **Test.** `TestStoredProgressCoversNoHeightThatNeedsARecord`, seen failing.
