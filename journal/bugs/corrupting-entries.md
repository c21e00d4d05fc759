# Corrupting entries made a block seem withheld

- **Found by** the built-in scenario `relays-corrupt-samples` (item 20). At ae93e62 one of two runs had a verdict after 41 s, against a limit of 20 s.
- **Symptom.** In a simulation of that scenario, 4 of 3,000 nodes needed 17 to 34 s. Each had met four or more faulty entries in a row.
- **Cause.** Each faulty entry invalidated eight replies, which counted against the block, and cost eight tokens of the retry budget. The block then seemed
  withheld, and such a block cannot use the last 64 tokens. With a working entry, the node opened one circuit every few seconds.
- **Fix.** Once the entry has delivered a block, the faults that former entries may have caused are discounted. Discounting them at each failover
  would let colluding middles drain the budget with one withheld block, so it waits for that evidence.
- **Result.** None of 10,000 simulated nodes with 21 relays, and none of 2,000 with 64, needed over 6 s.
- **Cost.** None for honest blocks. A withheld block gets up to 16 more retries after a failover.
- **Test.** `TestSeriesOfCorruptingEntriesDoesNotMakeABlockSeemWithheld`, seen failing with all four seeds.
