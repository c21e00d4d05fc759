# After a full restart with a third of each role down, the network waits (partly fixed)

**Known from** `docs/durability.md`. Two consequences contradict other pages: no block is certified, and a certificate that a malicious aggregator kept
out of the certificate logs was not recreated, so `dasnet get` could not read that block. One more server ends both.

**Why the wait stays.** Split each role into thirds A, B and C, with C down after the restart. A and B cannot distinguish two histories. In one, nothing
happened above their head. In the other, A was down, B and C gave a receipt, and B's disks were then restored from a backup. Certifying a block is
required in the first, and gives a second receipt for one height in the second. No protocol keeps both promises, and a wait is the smaller harm.
The producer's disk does not help: in the second history it is restored from the same backup, and is then byte for byte the intact disk of the first.

**Why the certificate can be lost.** A malicious aggregator and a malicious entry can give a joint certificate to a light node without any honest server
seeing it, so no logging rule at honest servers helps. A verdict would have to require a second round of signatures, which attest that the first
certificate is on disk. That changes the certificate format of every wallet.

**Fix of the read.** A storage node that waits for a start quorum repeats the votes in its signing record. Such a vote equals a delayed message of the
earlier run, so it is safe on an old disk too. It costs nothing in an ordinary start, which ends before the first repetition.
`TestUnloggedCertificateIsReadableAfterARestartWithAThirdOfEachRoleDown` was an expected failure and passes now.

**Still open.** A running node that never voted cannot do so now: it is B of the second history, and may have signed another header with C.
The block itself is not lost: `FindSignedHeader` and `ReadBlock` read it. Expected to fail, in `internal/node/storage`:
`TestBlockIsCertifiedAfterARestartWithAThirdOfEachRoleDown` and `TestUnloggedCertificateIsReadableWhileItsSignersAreDown`.
