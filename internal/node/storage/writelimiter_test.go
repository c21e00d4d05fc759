package storage

import (
	"testing"

	"github.com/baltra/dasnet/internal/protocol/budget"
)

func TestWriteLimiterRefusesWritesOnlyWhileOthersAreStalled(t *testing.T) {
	const maxWritingBytes = 1 << 20
	account := budget.NewAccount(maxWritingBytes)
	writeOneByte := func() error { return runLimitedWrite(account, 1, func() error { return nil }) }
	if runLimitedWrite(account, maxWritingBytes, writeOneByte) == nil {
		t.Error("write above the limit succeeded")
	}
	if err := runLimitedWrite(account, maxWritingBytes-1, writeOneByte); err != nil {
		t.Errorf("write at the limit failed: %v", err)
	}
}
