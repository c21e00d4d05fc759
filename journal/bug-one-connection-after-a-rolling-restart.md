# A wallet held one connection after a fast rolling restart of the relays (open)

A tester saw it 8 s after such a restart. While a node has any connection, `chooseDial` excludes every relay whose connection ended within the last minute.
A fix would dial those sooner while at most a third of the connections are open. None was attempted, because it changes the number of dials
in partitions, which needs the large scenarios. `TestNodeRegainsItsStandbysAfterARollingRestart` is the expected failure.
