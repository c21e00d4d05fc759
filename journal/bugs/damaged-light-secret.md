# A flipped bit in a light node's secret made its cells useless

- **Found by** a tester, from reading.
- **Symptom.** The node started with another secret. Records hold no cell indices, so it could prove none of its retained cells in a recovery.
- **Cause.** `secret` was the one value without a checksum or an outside reference.
- **Fix.** The key `secret-copy` holds it again with a checksum, and either repairs the other. `secret` is unchanged, so earlier releases still read it.
- **Cost.** One more key and one more write at the first start. A secret that was damaged before the upgrade is copied as it is.
- **Test.** `TestStartRepairsADamagedSecretOrItsCopy`, seen failing.
