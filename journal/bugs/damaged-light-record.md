# `available_through` covered a damaged record

- **Found by** the tester of recorded histories (N5), with `history/damaged_record_not_resampled.py`.
- **Symptom.** A light node that had run for longer than its retention restarted with a damaged block record. It reported the height "unknown",
  inside `first_height` to `available_through`, and never sampled it again.
- **Cause.** The start trusted the stored `available_through`. That value is written only when `first_height` rises, so a young node stored 0
  and the existing tests never saw it. The first subscription then queued only the heights above it.
- **Fix.** From `first_height` on, `available_through` is derived from the records. That also covers missing records, as after a browser has cleared its database, which the tester of the clients found.
- **Cost.** None. The format is unchanged.
- **Test.** `TestStoredProgressDoesNotCoverADamagedOrMissingRecord`, seen failing.
