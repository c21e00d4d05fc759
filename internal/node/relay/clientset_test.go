package relay

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/store/ledger"
)

func openTestLedger(t *testing.T) *ledger.Ledger {
	records, err := ledger.Open(t.TempDir(), ledger.Options{Retention: time.Hour})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = records.Close() })
	return records
}

func TestUncertifiedAnnouncementsHaveAQuota(t *testing.T) {
	records := openTestLedger(t)
	synctest.Test(t, func(t *testing.T) {
		clients := newClientSet(records, func() uint64 { return 0 })
		for second := range 3 {
			for index := range 100 {
				clients.scheduleAnnouncement(ledger.Record{Header: header.Header{Height: uint64(1 + 100*second + index)}})
			}
			if expected := uncertifiedBurst + second*uncertifiedRate; len(clients.scheduled) != expected {
				t.Fatalf("%d announcements after %d s, expected %d", len(clients.scheduled), second, expected)
			}
			time.Sleep(time.Second)
		}
	})
}
