# An on-demand node did not notice silent relays

- **Found by** the tester of the clients. With every relay stopped, nodes with a repeated request stayed `connected` for 13 to 42 s. The documents promise 15 s.
- **Cause.** A query has no certain answer, so it starts no timeout. A node that follows every block polls when the next one is overdue, but an on-demand node polled only for its keepalive.
- **Fix.** An on-demand node polls its entry with each query, unless a poll is outstanding or was answered within 400 ms.
- **Cost.** One poll and one status per query.
- **Test.** `TestOnDemandNodeReportsIgnoredQueriesWithin15Seconds`, seen failing.
