package relay

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
)

var testFraudProof = []byte{1}

func newCertifiedRecord(height uint64) ledger.Record {
	return ledger.Record{Header: header.Header{Height: height}, ShardRoots: &square.ShardRoots{}, Certificate: header.Certificate{1}}
}

func mergeRecord(t *testing.T, records *ledger.Ledger, record ledger.Record, fraudProof []byte) {
	t.Helper()
	if _, _, err := records.Merge(record, fraudProof); err != nil {
		t.Fatal(err)
	}
}

func TestRejectedBlockIsAnnouncedOnlyFarAboveTheVerifiedHead(t *testing.T) {
	const verifiedHead, farHeight = 1, 2 + header.HeightWindow
	records := openTestLedger(t)
	for height, expected := range map[uint64][]uint64{farHeight - 1: {2}, farHeight: {2, farHeight}} {
		for _, isCertifiedFirst := range []bool{false, true} {
			clients, c := newClientSet(records, func() uint64 { return verifiedHead }), &client{outbox: outbox{totalSize: new(atomic.Int64), pending: newSignal()}}
			clients.clients[c] = struct{}{}
			clients.announce(newCertifiedRecord(2))
			record := newCertifiedRecord(height)
			if isCertifiedFirst {
				clients.announce(record)
			}
			record.Rejected = true
			clients.announceFraud(record.Header, testFraudProof)
			clients.announce(record)
			var heights []uint64
			size := 0
			for _, queued := range c.outbox.queue {
				if announcement, isAnnouncement := queued.message.(*lightproto.Announcement); isAnnouncement {
					heights = append(heights, announcement.Header.Height)
				}
				size += queued.size
			}
			if !slices.Equal(heights, expected) || len(c.outbox.queue) != len(expected)+1 || c.outbox.size != size {
				t.Errorf("height %d, certified first %t: heights %v in %d messages of size %d, expected %v, the proof and size %d",
					height, isCertifiedFirst, heights, len(c.outbox.queue), c.outbox.size, expected, size)
			}
		}
	}
}

func TestEntryDiscardsBeaconsWhoseHeadItDoesNotAnnounce(t *testing.T) {
	table := &beaconTable{peers: &peers{ledger: openTestLedger(t)}, newest: make([]*storedBeacon, 3)}
	mergeRecord(t, table.ledger, newCertifiedRecord(1), nil)
	mergeRecord(t, table.ledger, newCertifiedRecord(3), testFraudProof)
	table.addBeacon(lightproto.Beacon{RelayIndex: 0, Head: 1})
	table.addBeacon(lightproto.Beacon{RelayIndex: 1, Head: 3})
	table.updateOmittedHeights()
	if table.addBeacon(lightproto.Beacon{RelayIndex: 2, Head: 2}); table.newest[0] == nil || table.newest[1] != nil || table.newest[2] != nil {
		t.Errorf("beacons %v, expected only that of relay 0", table.newest)
	}
	mergeRecord(t, table.ledger, newCertifiedRecord(4), nil)
	table.updateOmittedHeights()
	if table.addBeacon(lightproto.Beacon{RelayIndex: 2, Head: 2}); table.newest[2] == nil {
		t.Error("a beacon below the announced head was discarded")
	}
}

func TestEntryDiscardsOnlyTheBundlesOfARejectedBlock(t *testing.T) {
	rejected, valid := &replyBundle{message: &lightproto.Replies{HeaderHash: header.Hash{1}}}, &replyBundle{message: &lightproto.Replies{HeaderHash: header.Hash{2}}}
	c := &client{bundles: []*replyBundle{rejected, valid}}
	e := &entry{waiting: map[*client]struct{}{c: {}}}
	if e.discardBundles(rejected.message.HeaderHash); !slices.Equal(c.bundles, []*replyBundle{valid}) {
		t.Errorf("bundles %v, expected only %p", c.bundles, valid)
	}
}
