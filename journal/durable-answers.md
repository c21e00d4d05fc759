# Old disks, I/O errors and wrong clocks

## An old disk

A storage node was caught up once a third of its peers plus one had answered. That set holds a signer of every certificate, but the
signer's disk may be old too. With a third down, a third restored and a third that had been absent, two headers were certified at one height.

| Option | Result |
|---|---|
| Wait for every storage node | Not live with a third down |
| Also wait for more than half of the relays (chosen) | They intersect the half that signed any verdict |

Storage nodes that all answer each other start without relays after 3 s. A node that has not caught up still returns a certified
header, which proves itself, so waiting longer blocks no read.

## An I/O error

The ledger closed and reopened its database at each checkpoint, only to drop mapped pages from the resident set. Without a free file
descriptor it stayed closed, and every read found nothing. It now stays open, and `madvise` drops the pages.

Returning an error from every ledger read was rejected: dozens of callers can do nothing but fetch the record again. Only two
callers turn absence into a claim, the voter and the lookup. Both ask afterwards whether the ledger has lost records since it caught up.

The shard store treated a failed read as corruption and discarded the data. It now keeps the file until peers have supplied a replacement.

## A wrong clock

At start, a clock that is ahead cannot be told from a long downtime.

| Option | Fault |
|---|---|
| Prune nothing for one window after each start | A server that restarts weekly never prunes |
| Ask the peers for the time | They often share the time source |
| Count only running time, from the newest stored timestamp (chosen) | Data outlives its window by the downtime, and by the idle time before each stop |

The disk stays bounded, because no block arrives in either. No format changed.
