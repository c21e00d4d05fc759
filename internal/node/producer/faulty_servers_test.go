package producer_test

import (
	"context"
	"encoding/binary"
	"net/http"
	"os"
	"sync/atomic"
	"testing"

	"github.com/baltra/dasnet/internal/node/storage"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/term"
	"github.com/baltra/dasnet/internal/server/witness"
	"github.com/baltra/dasnet/internal/transport"
)

// makeUnwritable replaces the file name on each node with a directory, which no write or rename can replace.
func (f *fixture) makeUnwritable(name string, nodes ...roster.NodeID) {
	f.RemovePath(name, nodes...)
	for _, node := range nodes {
		f.RequireNoError(os.Mkdir(f.GetPath(node, name), 0o700))
	}
}

// submitWithFailingDisks submits a first block while nodes can store neither a vote nor a term, and reports whether it was certified.
func (f *fixture) submitWithFailingDisks(nodes []roster.NodeID) (isCertified bool) {
	f.makeUnwritable(storage.SigningRecordFileName, nodes...)
	f.makeUnwritable(term.FileName, nodes...)
	return f.IsCertified(storagetest.Block{Hash: f.submitData("first", http.StatusServiceUnavailable, 1).Hash})
}

func TestBlockIsCertifiedWhileOnlyAStorageQuorumCanWrite(t *testing.T) {
	runCustomTest(t, setup{options: defaultOptions}, func(t *testing.T, f *fixture) {
		failing := f.listServers(0, 6)[4:]
		if !f.submitWithFailingDisks(failing) {
			t.Fatal("the block was not certified")
		}
		f.RequireNoError(f.stop())
		f.StopNodes(f.Storage[:2]...)
		f.eraseServers(f.Storage[2:4]...)
		f.restartProducer(t.TempDir())
		f.submitData("second", http.StatusServiceUnavailable, 0) // A term needs a witness quorum that can write.
		f.RemovePath(term.FileName, failing...)
		f.submitData("second", http.StatusServiceUnavailable, 2)
	})
}

func TestBlockIsNotCertifiedUnlessAStorageQuorumCanWrite(t *testing.T) {
	runCustomTest(t, setup{options: defaultOptions}, func(t *testing.T, f *fixture) {
		if f.submitWithFailingDisks(f.listServers(0, 6)[3:]) {
			t.Error("the block was certified although 3 of 6 storage nodes cannot write")
		}
	})
}

// One relay reports a restart in each reply, and another never replies.
func TestServersThatNeverConfirmDoNotPreventAReceipt(t *testing.T) {
	runProducerTest(t, func(_ *testing.T, f *fixture) {
		var incarnation atomic.Uint64
		for kind, encodeReply := range map[transport.Kind]func(uint64) []byte{
			witness.Kind: func(value uint64) []byte {
				return witness.Reply{Version: witness.Version{Incarnation: value}, Results: []witness.Result{witness.ResultDurable}}.Encode()
			},
			term.KindStore: func(value uint64) []byte { return binary.BigEndian.AppendUint64(nil, value) },
		} {
			options := transport.RequestOptions{MaxSize: 1 << 16}
			f.GetRuntime(f.Relays[0]).Mesh.HandleRequest(kind, options, func(context.Context, roster.NodeID, []byte) ([]byte, error) {
				return encodeReply(incarnation.Add(1)), nil
			})
			f.GetRuntime(f.Relays[1]).Mesh.HandleRequest(kind, options, func(ctx context.Context, _ roster.NodeID, _ []byte) ([]byte, error) {
				<-ctx.Done()
				return nil, ctx.Err()
			})
		}
		f.StopNodes(f.Storage[4:]...)
		for height := range uint64(5) {
			f.submitData("block", http.StatusOK, height+1)
		}
	})
}
