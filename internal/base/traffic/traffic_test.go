package traffic

import (
	"maps"
	"testing"
)

func TestTotalsSplitLargeTransfersAndOmitUnusedKinds(t *testing.T) {
	var counter Counter
	counter.Sent.AddTransfer(MaxPacketSize)
	counter.Sent.AddTransfer(MaxPacketSize + 1)
	counter.Sent.AddMessage(7)
	counter.Sent.AddMessage(7)
	counter.Received.AddMessage(255)
	totals := map[string]uint64{}
	counter.AddTotals(totals, "light")
	expected := map[string]uint64{"light/sent/packets": 3, "light/sent/bytes": 2*MaxPacketSize + 1, "light/sent/7": 2, "light/received/255": 1}
	if !maps.Equal(totals, expected) {
		t.Errorf("totals are %v, expected %v", totals, expected)
	}
}
