# A browser node hid an outage of its site, and was late after an outage of the relays

## A tab without a worker said "Connected"

With two tabs and the site down, closing the first left the second without a worker. Every call waited for the next worker, so the page kept its last status.

**Missing invariant.** Every call ends, except a wait for a block, which has the caller's signal.

Reporting the tab's own failed download was rejected: a third tab, or one whose worker is in a suspended tab, sees no failure. A timeout covers every cause.
`getStatus` resolves after 5 s with `connected: false`, because existing polling loops would end at a rejection. Other calls reject after 10 s.
A change stays queued, since dropping a pause or the on-demand mode would spend the user's data.

**Cost.** A takeover that lasts over 10 s now rejects calls that used to wait. **Test,** seen failing: "a tab that cannot take over says so…".

## Firefox reconnected up to 40 s late

Firefox delays a WebSocket after each failure of the same address, port and path, by a factor of 1.5 up to a minute. The query, which differs in every dial, is not part of that key.

| Option | Result |
|---|---|
| Dial each relay at most once a minute | Calculated: 10 s between dials with six relays, for every browser |
| Probe with `fetch` before a WebSocket | Not built: a content security policy that allows only `wss:` blocks it, and a proxy's 502 looks like success |
| Always a random path | Not built: a proxy that forwards one exact path would stop working |
| After a failure, a random path first and then the advertised one | Chosen |

After 4 minutes of refused connections, four Firefox instances were connected in 0.4, 0.9, 1.9 and 4.9 s, Chromium in 0.4 s and a native node in 1.2 s.

**Cost.** Two connection attempts per dial during an outage. For two minutes a relay can tell that a browser's previous dial to it failed.
**Tests.** "the node connects when a path that has failed stays unusable", seen failing, and its counterpart for exact proxies.

## Node.js

`LightNode.start` read the global `isSecureContext`, a `ReferenceError` in Node.js. It now names the missing browser APIs, and `dasnet light` as the alternative.
