package adversary

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/devnet/adversary/attack"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
)

func TestStalledProofIsIncompleteAtTheDeadline(t *testing.T) {
	// Each "F" is the notice or one of the five parts, after 10 s and after 20 s.
	for delivery, expected := range map[string][]string{
		attack.DeliverySlow: {"FFFFF", "FFFFFF"}, attack.DeliveryTruncated: {"FFFFF", "FFFFF"},
	} {
		synctest.Test(t, func(t *testing.T) {
			entry := &colludingEntry{}
			connectClients(t, entry, 1)
			entry.sendFalseNotices(t.Context(), attackedHeader, attack.Options{Delivery: delivery})
			checkReceived(t, entry, "F")
			entry.listConns()[0].interceptProofRequest(
				&lightproto.GetFraudParts{HeaderHash: attackedHeader.Hash(), PartCount: lightproto.FraudWindowPartCount})
			for _, initials := range expected {
				time.Sleep(10 * time.Second)
				checkReceived(t, entry, initials)
			}
		})
	}
}
