# An entry that feigned congestion held back new blocks

- **Found by** the author of the fix in catch-up-on-a-slow-link.md, as its cost.
- **Symptom.** An entry that answered a catch-up slowly kept the node for up to a minute after standbys had delivered a new block.
- **Cause.** The entry's own replies were the only evidence that the link was slow.
- **Fix.** While congestion excuses a delay, the node times a download of four headers from one standby after another. The fastest bounds the excused delay.
- **Cost.** A node on a slow link downloads 5 KB per standby, per entry and 5 minutes. With a round trip of 200 ms an entry still gets 5 s instead of 2.5 s.
  A standby that sends headers before it is asked can cancel the excuse, but only that of an entry that does trail.
- **Not changed.** The timeout applies to the lowest overdue height, so an entry that owes several recent blocks gets it for each.
- **Test.** `TestEntryThatFeignsCongestionIsLeftOnTime`, seen failing.
