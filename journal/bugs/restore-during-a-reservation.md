# Servers that were restored during a reservation could erase it

Found by review. A third of each role stored a record, lost their disks and became current again before the rest of the mixed witness quorum stored it.
With that rest down, a restored producer used the height again. Headers had a second round against this, but reservations had none.

**Fix.** Each member of a mixed quorum confirms, with the new request kind 30, that it has not restarted since it stored the records. Earlier releases count as confirming.

**Cost.** One more round trip before the dispersal, and one before the receipt, whenever relays complete the quorum.

**Tests:** `TestReservationSurvivesARestoreDuringItsOwnRequest`, `TestServersThatNeverConfirmDoNotPreventAReceipt`.
