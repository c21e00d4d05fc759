# Lost blocks were not offered if half of the relays had missed them

A tester found it while checking the [fix for heights below the head](lost-heights-below-the-head.md). Three of six relays were cut off while four blocks became available.
The other servers were then restored from a backup. No light node offered the headers, and `dasnet get` said that the blocks did not exist.

A node offered all headers only after two thirds of the live relays had restarted, but half of the relays suffice for a joint certificate.
It now does so once a relay has restarted and half of the roster has restarted or is down.

Cost: a rolling restart of the relays makes each node offer its headers twice instead of once. A malicious signer that keeps running and hides the header still lowers the count.

Test: `TestHeadersBelowTheHeadAreOfferedAfterAStartOrARestartOfHalfOfTheRelays`. Its case for half of the relays expected no offers, which was this bug. It now expects all, and one relay fewer expects none.
