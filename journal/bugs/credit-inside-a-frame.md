# A credit closed a link between honest servers

- **Found by** reading the logs of a failed end-to-end test on a busy machine: `protocol violation: frame type 7 at priority 0 with 2800 bytes of the previous frame outstanding`.
- **Cause.** A credit is a high-priority frame, and the writer put it at the start of every record. If a high-priority frame of more than one record was incomplete,
  the receiver rightly saw two interleaved frames of one priority, and closed the link. Everything queued on it was lost, and a relay's circuits with it.
- **Fix.** The credit waits for the end of that frame, and precedes the next one, so a series of large frames does not starve it.
- **Cost.** None. The format is unchanged.
- **Test.** `TestCreditsPassBetweenLargeHighPriorityFrames`, seen failing.
