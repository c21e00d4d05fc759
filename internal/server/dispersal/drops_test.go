package dispersal

import (
	"maps"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/square"
)

func TestInputBeyondALimitIsCountedAndARepeatedOneIsNot(t *testing.T) {
	actual := map[string]int{}
	countDrop := func(reason string) { actual[reason]++ }
	notices, downloads := newFraudPullTable(countDrop), newDownloadTable(roster.RoleStorage, nil, countDrop)
	for index := range maxFraudNoticesPerPeer + 1 {
		notices.addNotice(t.Context(), producerID, header.Hash{byte(index)})
	}
	notices.addNotice(t.Context(), producerID, header.Hash{})
	var d *download
	for height := range uint64(maxDownloadCount + 1) {
		blockHeader := header.Header{Height: height, Commitment: square.Commitment{BlockLength: smallBlockLength}}
		d, _ = downloads.addDownload(t.Context(), &roster.Network{Storage: make([]roster.Member, 6)}, blockHeader, func() bool { return false })
	}
	for _, rowIndex := range []int{0, 0, 1} {
		d.reserveForwarding(rowIndex, 1, countDrop)
	}
	if expected := map[string]int{"fraud_notice_limit": 1, "download_evicted": 1, "forwarding_limit": 1}; !maps.Equal(actual, expected) {
		t.Errorf("drop counts are %v, expected %v", actual, expected)
	}
}
