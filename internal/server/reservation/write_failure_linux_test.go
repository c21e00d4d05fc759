package reservation

import (
	"errors"
	"syscall"
	"testing"
)

func TestRepeatedReservationFailsIfItsSlotCannotBeWritten(t *testing.T) {
	for _, isDelivered := range []bool{false, true} {
		s := &server{table: OpenTable(t.TempDir(), discardLogger)}
		requireNoError(t, s.table.WriteRecords([]Record{{Height: 1, IsDelivered: isDelivered}}))
		s.table.path = "/dev/full" // open succeeds, and write fails.
		if _, err := s.writeUnlessConflicting([]Record{{Height: 1}}); errors.Is(err, syscall.ENOSPC) == isDelivered {
			t.Errorf("error is %v with isDelivered=%t, expected ENOSPC only for an undelivered record", err, isDelivered)
		}
	}
}
