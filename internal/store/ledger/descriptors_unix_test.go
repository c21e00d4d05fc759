//go:build unix

package ledger

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestExhaustedFileDescriptorsHideNoRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := openLedger(t, t.TempDir())
		var expected []Summary
		for index := range uint64(2 * cachedUpdateCount) {
			hash, flags := mergeFacts(t, l, index+1, 0, FlagCertified|FlagRejected)
			expected = append(expected, Summary{index + 1, hash, flags})
		}
		time.Sleep(2 * time.Minute)

		var limit syscall.Rlimit
		requireNoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
		requireNoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: limit.Max}))
		defer func() { requireNoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit)) }()
		hash, flags := mergeFacts(t, l, 1, 1, FlagHeader)
		time.Sleep(2 * time.Minute)
		requireContents(t, l, append(expected, Summary{1, hash, flags}))
	})
}
