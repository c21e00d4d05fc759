# One light node for all tabs

## Problem

A second tab failed to start after 5 s, because the first held the database. A database per tab would multiply the
411 MB a day and the 12 connections, and give each tab another secret.

## Options

Only the last was built; the others were rejected by argument.

| Option | Why not, or what it costs |
|---|---|
| SharedWorker | Needs no election, but is missing from some mobile browsers and web views, which would need a second path |
| Service worker | The browser stops it when idle, and it takes over the wallet's own scope |
| A Web Lock elects the tab that runs a dedicated worker; calls travel on a BroadcastChannel | A takeover is a new start, which took 0.7 to 1.1 s, and new dials |

Every tab, the elected one included, calls through the channel, so there is one path. Calls are idempotent, and each tab
repeats its pending ones when a new worker announces itself. Each tab holds a lock of its own, whose release tells the
worker to cancel that tab's waits. There are no heartbeats.

- The channel's name contains the SHA-256 of the network file. Comparing files when a tab joins would leave a window, at
  each takeover, in which a tab receives verdicts under another root of trust.
- A pause is per tab, because pages pause when hidden, and a shared flag would stop the visible tab. The mode is shared:
  a metered link belongs to the device, and a mode computed from all tabs would skip blocks while they rejoin.
- A frozen tab would keep the lock and stall the others, so it gives the worker up at the `freeze` event. The test
  dispatches that event. A browser that suspends tabs without it stalls the others until that tab wakes or closes.

## A cleared database

A failed transaction is retried once on a new connection. A new database receives the network ID and the secret in its
upgrade transaction. Otherwise the next start would draw a new secret, and read later records under the wrong cells.

## Firefox

Firefox ESR 153 passes the takeover and database tests. playwright-core 1.66.1 cannot start it, because it always sends
a WebDriver BiDi command that this Firefox lacks; 1.64.1 can.

## Another network file in a takeover

A suspected wrong answer did not reproduce. The channel and the election's lock are named by the file's hash, so tabs with different files share only a database. A tab with another file can win
that database while it has no block record. The first file's tabs then get an error, from its lock or its `roster` key, and no verdict
("gets no verdict from a tab with another network file that wins the database in a takeover").
