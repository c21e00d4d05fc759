# A block whose replies preceded its header waited for a minute

**Found by** the runs of the large load on separate machines. After an outage or an overload, 5 to 23 of 25,000 wallets lacked a few blocks 30 s after the last one, although they had all later ones.

**How it showed.** In the history, each missing block's header had arrived 20 to 30 s late, after those of both neighbours. Some wallets also lacked further headers, because the stuck block filled their window.

**Cause.** A new entry announces only the newest 8 heights. A circuit for the wallet's pending blocks also spans the heights between them, whose headers the wallet may still lack. It discarded those replies.
When the header arrived, the circuit still covered the height, so the wallet waited for a reply that no relay repeats, until it left the entry after a minute. Only a backlog leaves such gaps.

**Fix.** A circuit remembers the head at which it last had a reply for an unknown header. A header up to that height is then requested on new circuits, which count as a retry.

| Not built | Reason |
|---|---|
| Keep the replies until the header arrives | An entry could fill that memory, so the retry would still be needed |
| End circuits at each unknown height | Eight more circuits per gap, and it misses blocks whose sampling was suspended |

**Test.** `TestBlockWhoseRepliesPrecededItsHeaderIsRequestedAgain`.
