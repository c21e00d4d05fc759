# A node stopped sampling when Chromium cleared the database during a write

- **Found by** the test "reopens a cleared database and keeps its secret" on an overloaded machine. On 2 or 3 busy cores it failed in 4 of 60 runs.
- **Symptom.** No further verdict, and after 12 s the error "sampling waits for the store".
- **Cause.** If a transaction starts while Chromium 156 clears the site's data, the connection may get `close` and the request `error`, but the transaction neither `complete` nor `abort`. The store waited only for those two.
- **Fix.** `close` also ends the wait, so the store repeats the request on a new connection. Every request is idempotent.
- **Result.** A worker that wrote every 0 to 10 ms hung after 8 of 172 clearings before, and after none of 2,917 now.
- **Test.** "repeats a write whose transaction gets no final event when the browser closes the database" in `web/test/light.test.js`, seen failing.
- **Open.** After two or three clearings up to 15 ms apart, Chromium often leaves the store's `indexedDB.open` pending. A second `open` of that database stayed pending too (6 of 6, observed for 3 s), so a retry does not help. The node reports the stalled write.
