# A light store kept its verdicts under another epoch or other keys

- **Found by** the clients tester, by reading; a package test confirmed that such a store opens.
- **Cause:** the store was bound only to the network ID, and a block record holds no certificate to verify again.
- **Fix:** the key `roster` holds a hash of the epoch and all keys. A store with block records refuses another hash. It is refused, not
  emptied, so that one start with a wrong file deletes no retained cell.
- **Cost:** one key of 37 bytes. A store of an earlier release adopts the file of its next start, because it has nothing to compare.
- **Test:** `TestStoreWithVerdictsRefusesAnotherEpochOrOtherKeys`.
