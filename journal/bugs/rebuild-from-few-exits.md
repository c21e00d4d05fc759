# P5 failed when a block was rebuilt from a few exits

- **Found by** a suite run on a busy machine: `linkability-colluding-storage` scored 51.84% on pairs of uploaded cells, which did not exclude 52%.
- **Cause.** With one lost block, each exit released its own cells when its own hold ended, and the earliest few sufficed for the rebuild.
  The collectors used 1,560 and 1,915 cells. The run had 73,698 trials instead of 87,300, so 16% of the cells had no released sibling, which implies about 5 of 20 exits.
  Each of those knows the arrival times of a fifth of the cells, a shared exit weighs four times as much, and only about 2,300 distinct pairs remain.
  This is inferred from the counts: the run has no breakdown by evidence. The call lasted 5.4 s, too short for a repeated call, a standby or a second release.
- **Fix.** With 14 to 31 relays, exits scatter a single block's first cells too. Relays release them once most exits have, and the releasing relay is independent of the exit.
  An exit keeps its cells and releases them itself if the call stays open, so faulty relays cannot drop more of them than before.
- **Cost.** By the timers, such a recovery takes 0.5 to 2 s longer, up to 4.5 s if a third of the exits have too few cells to scatter, and up to 8 s
  if it needs cells that faulty relays dropped. Each cell crosses one more link. No format changed.
- **Test.** `TestEarlyExitScattersTheOnlyCalledBlockBeforeReleasingIt`, seen failing.
- **Runs afterwards**, with `--blocks 3` on 8 shared cores: two passed with 51.09% and 50.81%, from 19 and 15 relays' releases, and rebuilt in 15.5 s and 13.9 s.
  A third, at a load average of 370, scored 51.32% but missed P1 (46.8 s) and the bound on uploaders (1.70 x). Typical runs scored the same before, so these do not measure the rate of failures.
