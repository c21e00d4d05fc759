# Nobody could verify the keys of `network upgrade --allow-missing`

**Found by** reading the documents, which stated it as a limit.

**Cause.** The command generated a key pair for each absent relay. Whoever ran it could keep up to a third of the relays' secrets. Servers ignore
those relays' votes, but wallets, gateways and the contract count them in a certificate.

**Fix.** The placeholder is a hash of the relay's identity key to G2, which every reader of the file recomputes. Refusing non-voting signers in
certificates was the alternative, but the contract would have disagreed with the gateway, and a changed `non_voting` flag would have invalidated old commitments.

**Cost.** Such a file has version 5, which earlier releases refuse. Other files keep version 4. Existing generated placeholders stay valid, because
keys cannot change; `dasnet network show` marks them.

**Test.** `TestPlaceholderKeysAreReproducible`.
