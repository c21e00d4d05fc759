package dispersal

import (
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/admission"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/server/download"
	"github.com/baltra/dasnet/internal/server/headersync"
	"github.com/baltra/dasnet/internal/store/ledger"
)

// CheckDisputedBlock makes this node verify a block that peer claims to have found mis-encoded, with the header and the
// rows of peer if it lacks them. Without a fraud proof nothing else spreads such a block: it has no certificate,
// and no server announces that it holds it. It does not block. The caller limits the rate of calls per peer.
func (r *Replica) CheckDisputedBlock(peer roster.NodeID, hash header.Hash) {
	r.startTask(func() {
		if d := r.startDisputedDownload(peer, hash); d != nil {
			d.AddDisputingPeer(peer)
		}
	})
}

// startDisputedDownload admits an unknown header like one with block data, so that a flood of headers does not exclude it.
func (r *Replica) startDisputedDownload(peer roster.NodeID, hash header.Hash) *download.Download {
	record, found := r.ledger.Get(hash)
	if !found {
		if d := r.downloads.Get(hash); d != nil {
			return d
		}
		fetched, found := r.fetchDisputedRecord(peer, hash)
		if !found {
			return nil
		}
		var err error
		if record, _, err = r.storeCandidate(admission.Candidate{Record: fetched, Origin: admission.OriginData}); err != nil {
			d, _ := r.startProvisionalDownload(fetched.Header, err)
			return d
		}
	}
	if record.Verified {
		return nil
	}
	return r.downloads.Start(record)
}

// fetchDisputedRecord verifies only the hash of the record.
func (r *Replica) fetchDisputedRecord(peer roster.NodeID, hash header.Hash) (_ ledger.Record, found bool) {
	reply, err := r.peers.SendRequest(r.ctx, headersync.RequestTimeout, peer, dispersalproto.KindGetRecords, dispersalproto.EncodeHashList([]header.Hash{hash}), dispersalproto.MaxRecordListSize)
	if err != nil {
		return ledger.Record{}, false
	}
	records, err := dispersalproto.DecodeRecordList(reply)
	if err != nil || len(records) != 1 || records[0].Header.Hash() != hash {
		return ledger.Record{}, false
	}
	return records[0], true
}
