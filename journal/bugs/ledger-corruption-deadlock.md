# A damaged ledger deadlocked a server that reported healthy

**Found by** the storage tester of the last round. After the first 8 KiB of an open `ledger.db` were zeroed, the server stopped, ignored SIGTERM,
and answered 200 at `/healthz` and `/readyz`.

**Cause.** bbolt panics in `Begin` if both meta pages are invalid or unreadable, with its locks held. The ledger recovered from the panic, and every
later transaction and `Close` waited for those locks. Readiness was a flag, and the tasks that update it were blocked too.

**Fix.** A panic in `Begin` or in a write abandons the handle. No caller waits for it, it is never closed, and the file is replaced as after
other corruption. A watchdog reads the ledger every second: `/readyz` fails once that read has been blocked for 10 s, and `/healthz` after a minute.
The ledger also notices when bbolt silently falls back to an older meta page, which lost the last commit while the server counted as current.

**Cost.** One goroutine per transaction. An abandoned handle's mapping, and so the disk space of its file, stays until the process exits.

**Tests.** `TestDamagedMetaPagesOfAnOpenDatabaseBlockNoCaller` and `TestLossOfTheNewestMetaPageEndsTheGeneration` in `internal/store/ledger` failed
before the fix. `TestBlockedServerIsNeitherReadyNorHealthy` in `internal/server/service` covers the watchdog.
