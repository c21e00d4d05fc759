# Servers did not pass reservations on

Found by review. A restored server became current by fetching headers, but not reservations. If every running server that had stored a key had an old
disk, and the producer too, a retry added its block twice. Replacing the disks one after another lost every key.

**Fix.** A peer counts for a start quorum only once its records are copied, and a storage node lists none for the producer until it is current.
Copies have a file of their own: peers may have different hashes at one height, and a server must still accept only one.
A request names the known records by fingerprint, because whole tables from 263 peers would be 175 MB per start.

**Cost.** At each start one more round trip and up to 41 kB per peer, and up to 300 ms of waiting. An empty disk verifies up to 5,120 signatures.
The new file has up to 1.3 MB, and earlier releases ignore it. Receipts wait while too few storage nodes are current.

**Tests.** `TestReservationsSurviveTheReplacementOfEveryDiskInTurn` and `TestStorageNodeListsNoReservationsUntilItIsCurrent` failed without the fix.
In `TestKeySurvivesInTheCopiesOfRestoredServers` the mock servers run the copy. In `TestKeySurvivesOldDisksOfServersAndProducer` they do not, and the producer assigns no height until a server with the key returns.
