# A wallet held one connection after a fast rolling restart of the relays

**Found** by a tester, 8 s after such a restart. That one relay could conceal a fraud.
**Cause.** While a node had any connection, `chooseDial` excluded every relay whose connection or dial had ended within the last minute.
**Fix.** From the time at which at most a third of its connections are open until all are, a node without another candidate dials those relays again, except forgers.
The interval doubles from 400 ms to a minute, after every `targetCount` redials. The schedule of dials is unchanged, so the standby delay after a total loss, the search
of a refused node and the retry budget still apply.
**Cost.** A node that reaches too few relays dials more for a few minutes, but never faster than an offline one. With 1 of 6 relays reachable: under 24 dials in the first minute
and 6 per minute from the fourth, against 5 before. The large partition scenarios were not rerun.
**Tests.** `TestNodeRegainsItsStandbysAfterARollingRestart` and `TestNodeKeepsOverAThirdOfItsConnectionsDuringRollingRestarts` fail without the fix.
`TestRedialsSubsideWhileOnlyTheEntryIsReachable` and `TestRedialsExcludeForgers` guard the bounds.
