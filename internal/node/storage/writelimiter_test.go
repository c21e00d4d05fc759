package storage

import "testing"

func TestWriteLimiterRefusesWritesOnlyWhileOthersAreStalled(t *testing.T) {
	var limiter writeLimiter
	writeOneByte := func() error { return limiter.runWrite(1, func() error { return nil }) }
	if limiter.runWrite(maxWritingBytes, writeOneByte) == nil {
		t.Error("write above the limit succeeded")
	}
	if err := limiter.runWrite(maxWritingBytes-1, writeOneByte); err != nil {
		t.Errorf("write at the limit failed: %v", err)
	}
}
