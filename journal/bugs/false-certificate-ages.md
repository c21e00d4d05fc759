# A lying entry made a new node skip a burst

The fixer of the skipped burst found it: only the entry reported which blocks were certified while the node connected.

**Fix.** A new node asks each standby for the ages too, and lowers its first height by at most one burst.
**Cost.** One query per standby in a node's first minute. A lying standby can add a burst of older blocks. Relays of earlier releases ignore the query.
**Tests.** `TestFalseCertificateAgesDoNotMakeANewNodeSkipABurst`, `TestFalseAgesOfAStandbyAddAtMostOneBurst`, `TestRelayReportsCertificateAgesWithoutASubscription`.
The first used to falsify the ages at every relay, because only the entry was asked. Now a third of the relays lie, and its old form is the open case.

**Open.** Certificates hold no time, so the node needs one honest answer: `TestNewNodeFollowsABurstThatNoStandbyReports`.
