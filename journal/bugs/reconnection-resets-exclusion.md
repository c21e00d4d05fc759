# A reconnection ended a relay's exclusion

- **Found by** the review of the relays' design.
- **Cause.** The end of a link cleared the peer's faults, so that a repaired relay could return at once. A faulty one could thus attract circuits again after every exclusion.
- **Fix.** The faults outlive the link. A new incarnation clears them at most once in 16 minutes, because any relay can claim one.
- **Cost.** A relay that is restarted twice with faults serves the rest of its exclusion. One that is cut off twice within two minutes can be excluded for a minute.
- **Not changed.** The end of a link is no fault, although it ends that link's circuits.
- **Test.** `TestExclusionOutlivesAReconnectionAndASecondRestart`, seen failing in both cases.
