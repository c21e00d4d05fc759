# A gateway that could not fill its archive raised no alert

- **Found by** a tester of the operator's tools, with a real Prometheus. A gateway that was cut off from the servers lost 15 heights with an error count of 0.
  The tester also suspected hung writes, and errors before the first scrape. Both reproduced in tests.
- **Cause.** A failed poll counted as an empty one, a hung write to a directory never returns, and `increase` does not see a counter's first value.
- **Fix.** The follower counts an error every 5 s while it is stalled, whatever the cause. A first version took any answered poll as activity, and the next tester
  cut the gateway off together with one server. An idle follower now needs a storage quorum to confirm the head.
  The two alerts on the gateway's counters also fire for a new series above 0.
- **Cost.** After a scrape outage of over 5 minutes, those alerts repeat for old errors for up to 5 minutes.
- **Test.** `TestStalledFollowerKeepsCountingErrors`, and "a gateway counts errors before its first scrape" in `alerts_test.yml`. Both were seen failing.
