# Two or more colluding relays link cells to light nodes

**Found by** the authors of the linkability measurement. **Open:** `TestOneRelayCannotLinkCellsToLightNodes`, subtest `several relays`.
No code was tried this time, because the arithmetic below excludes a fix on three hops. [linkability.md](../linkability.md) has the earlier attempts.

A bound of 1.25 x chance among N nodes lets a coalition trace at most 0.25/N of the cells. That is 5e-6 at the reference load, and 0.17% in the test.

1. **Three or more colluders.** A node does not know who colludes, so for any rule that chooses paths, some coalition of c among R relays
   owns at least the average share of them, C(c, 3) / C(R, 3). It follows those by their ciphertexts, whatever the timing.
   That is 1.8% for the test's 5 of 16, and 2.4e-5 for only 3 of 64. A third of 64 relays needs paths of 10 hops.
2. **Two colluders, as entry and exit.** The middle alone hides the node, among the entry's circuits in the same batch. If every node's circuit of a class is in
   one batch per middle, those are N/R² circuits, and the pair adds about 2 x chance. One common middle per class would remove that, but it would carry
   an eighth of all samples, and its failure would stop every verdict.
3. **Circuits that cannot wait.** A join, a failover or a catch-up shares its batch with almost nobody, so an entry and an exit trace 2/R² of those cells,
   which is 5e-4 with 64 relays. They would have to be under 1% of all cells. In `linkability` they are half. Waiting for the common renewals delays a first
   verdict by up to 32 blocks, and hiding a catch-up needs every node to request old heights all the time.

A synchronous mix network of about ten hops with constant cover traffic could meet the bound. It would more than triple the relays' traffic, a path would survive the
loss of a third of the relays with probability 2%, and it replaces every sampling format. This is not a proof that no protocol exists.
