# After a full restart with a third of each role down, the network waits (open)

**Known from** `docs/durability.md`. Two consequences contradict other pages: no block is certified, and a certificate that a malicious aggregator kept
out of the certificate logs is not recreated, so `dasnet get` cannot read that block. One more server ends both.

**Why the wait stays.** Split each role into thirds A, B and C, with C down after the restart. A and B cannot distinguish two histories. In one, nothing
happened above their head. In the other, A was down, B and C gave a receipt, and B's disks were then restored from a backup. Certifying a block is
required in the first, and gives a second receipt for one height in the second. No protocol keeps both promises, and a wait is the smaller harm.

**Why the certificate can be lost.** A malicious aggregator and a malicious entry can give a joint certificate to a light node without any honest server
seeing it, so no logging rule at honest servers helps. A verdict would have to require a second round of signatures, which attest that the first
certificate is on disk. That changes the certificate format of every wallet. Repeating old votes before catch-up would help only if every surviving
storage node had voted, and would end the rule that a starting node does not vote. Neither was built. The block itself is not lost: `FindSignedHeader`
and `ReadBlock` read it.

**Tests,** expected to fail, in `internal/node/storage`: `TestBlockIsCertifiedAfterARestartWithAThirdOfEachRoleDown` and
`TestUnloggedCertificateIsReadableAfterARestartWithAThirdOfEachRoleDown`.
