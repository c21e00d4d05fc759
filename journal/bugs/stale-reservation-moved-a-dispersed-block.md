# One stale reservation moved a dispersed block

A tester's lead. A restarted producer reserves its pending heights again. With a third of the storage nodes down, one refusal for another process's
failed reservation made it abandon a block that it had already dispersed. Both that block and its new height could then be certified.

A header that a server knows now counts as reserved.

**Test:** `TestStaleReservationOnOneServerDoesNotMoveADispersedBlock`.
