# CI in ten minutes

## Problem

`.ci/run` took 33 minutes and left most of 32 cores idle. Five steps that depend on real time ran one after another, and then each package's race tests ran in one process on one core.

## Where the time goes

One run with cold build caches, on 32 cores that other work kept at a load of 100 to 500. CPU seconds carry over to an idle machine; wall times are upper bounds.

| Step | Lane | Wall, s | CPU, s |
|---|---|---|---|
| Installation and first compilation | | 28, and 35 for Debian's packages when they are missing | 240 |
| `go test ./...` | 1 | 369 | 2,067 |
| Race test of whole processes | 1 | 67 | 185 |
| Browser tests | 2 | 367 | 319 |
| Alt-DA, contracts, Prometheus, experiments | 3 | 358 | 230 |
| Race, purego and arm64 tests | background | 720, of which 345 compiling | 3,987 |
| Lint, as far as its first finding | background | 340 | 313 |
| All | | 749 | 7,342 |

The limit is the CPU time over 32 cores, 230 s. Lane 1 and the longest shard, one test of package `light` under qemu, each need over 200 s by themselves.

## Decisions

- **Priorities, not phases.** With all steps at once and a load of 400, nine tests of `test/e2e` missed their deadlines. With the other lanes at nice 3, and the background steps under `SCHED_IDLE`
  with their files in memory, none did at a similar load. The two runs do not separate those changes. A kernel with `sched_autogroup_enabled` applies priorities only within a session, so no step may call `setsid`.
- **Background steps write to `/dev/shm`.** No priority protects an fsync. Under contention a test that generates 13 key files took 37 s on disk, and its whole package 10 s in memory.
  `go test ./...` stays on the disk, so the real file system is still tested.
- **One queue of shards.** `go test -exec` hands over each test binary, so no package list is needed and equal package names do not collide. Shards of five tests gave 313 jobs and 261 s with warm caches.
  A process per test would repeat each package's fixtures, and `go test -run` per shard would link each time; neither was built.
- **The sampler has no race run** while its sources start no goroutine. The script checks that for each of its packages.
- **Below 16 cores the lanes run in sequence,** because two real-time lanes would share the same cores.

## Wrong guesses

- `time (COMMAND) >LOG` writes the times to the log too. The first version therefore lost every result. A step now counts as failed until it reports one.
- Background jobs of a script ignore SIGINT, and their children inherit that, so each step resets it.
- `npm ci` replaces directories that `go list ./...` and a release test traverse. It now ends before any lane starts.

## On the idle machine

With warm build caches on 32 cores, the first complete run took 337 s and 8,240 CPU seconds. The race and other variants were the longest lane, at 322 s.
It found two races in tests, which no run on the busy machine had shown.
