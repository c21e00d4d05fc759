# After an erasure of every disk, the producer outran the light nodes

- **Found by** the scenario `light-recovery-at-rate-limit` on a busy machine.
- **Symptom.** The producer signed heights 1 to 8 again a moment before the first offers arrived. The lost blocks were then readable only by hash.
- **Cause.** It was ready as soon as the servers were, but light nodes take up to 3 s longer to redial.
- **Fix.** If neither its disk nor a server knows a height, it waits up to 6 s for one.
- **Cost.** A new network's producer is ready 6 s later. Light nodes that return later than that, or to servers restored from a backup, can still find heights reused.
- **Test.** `TestErasedProducerWaitsForOfferedHeadersBeforeHeightOne`, seen failing.
