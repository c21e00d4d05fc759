package producer_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/storage"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/header/headertest"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/transport"
)

// newBlockInTerm signs a block that no running producer process knows.
func (f *fixture) newBlockInTerm(height, term uint64) storagetest.Block {
	block := f.NewBlock(height, 0)
	block.Header = header.Header{Height: height, Term: term, Commitment: block.Header.Commitment}.Sign(f.Network, f.Keys[f.Producer])
	block.Hash = block.Header.Hash()
	return block
}

// publishCertificate makes block the head of the network, without its data.
func (f *fixture) publishCertificate(block storagetest.Block) {
	record := ledger.Record{Header: block.Header, Certificate: headertest.Certify(f.t, f.Network, f.Keys, block.Hash)}
	for _, node := range f.Storage {
		f.GetRuntime(f.Relays[0]).Mesh.Send(node, dispersalproto.KindRecord, transport.PriorityHigh, dispersalproto.EncodeRecord(record))
	}
	f.WaitForCertificate(block)
}

// Half of the storage nodes vote for height 1. Then the producer loses its disk, and the head is far above that height.
func TestRecoveredBlockKeepsItsHeightWhileItsVotesCanStillCombine(t *testing.T) {
	for name, test := range map[string]struct{ head, expectedHeight uint64 }{
		"BeyondTheWindow":        {2 * header.HeightWindow, 1},
		"BeyondTheSigningRecord": {5000, 5001},
	} {
		t.Run(name, func(t *testing.T) {
			runCustomTest(t, setup{options: defaultOptions}, func(t *testing.T, f *fixture) {
				nonSigners := f.Storage[3:]
				f.makeUnwritable(storage.SigningRecordFileName, nonSigners...)
				f.submitWithKey("block", "key", http.StatusServiceUnavailable, 1)
				f.RequireNoError(f.stop())
				f.publishCertificate(f.newBlockInTerm(test.head, 1))
				f.restartProducer(t.TempDir())
				if test.expectedHeight == 1 {
					f.submitWithKey("block", "key", http.StatusServiceUnavailable, 1)
					f.RemovePath(storage.SigningRecordFileName, nonSigners...)
				} else { // A node that starts at this head casts no first vote at height 1.
					f.StopNodes(nonSigners...)
					f.RemovePath(storage.SigningRecordFileName, nonSigners...)
					f.startServers(nonSigners...)
					f.WaitUntilReady(nonSigners...)
				}
				f.submitWithKey("block", "key", http.StatusOK, test.expectedHeight)
			})
		})
	}
}

// Light nodes return uncertified headers that the producer has missed. Half of the storage nodes then restart,
// so they may have signed those headers, and no header of height 2 can get a certificate.
func TestBlockAtContestedHeightIsCertifiedAtNewHeight(t *testing.T) {
	runCustomTest(t, setup{options: defaultOptions}, func(_ *testing.T, f *fixture) {
		f.submitData("first block after every disk was erased", http.StatusOK, 1)
		f.mesh.BlockLinks(f.listServers(0, 6)...)
		for height := uint64(2); height <= 10; height++ {
			f.OfferHeader(f.newBlockInTerm(height, 1))
		}
		time.Sleep(time.Second)
		f.StopNodes(f.Storage[3:]...)
		f.StartNodes(f.Storage[3:]...)
		time.AfterFunc(time.Second, func() {
			f.mesh.BlockLinks()
			f.mesh.RedialAll()
		})
		f.submitData("second", http.StatusOK, 11)
		f.requireHeaderCount(2, 2)
		f.requireIdle()
	})
}
