# The producer's error at the waiter limit named the wrong limit

A tester's lead. A fifth waiting request of one address was refused at once with the text for `--max-pending`, because `reserveBytes` dropped the budget's error.
The reply now has that error (`TestRefusalAtTheWaiterLimitNamesThatLimit`).
