package producer

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
	"github.com/baltra/dasnet/internal/square"
)

// restoringSender gives the servers with old disks the block that they have lost, unless dropsBlocks is set.
type restoringSender struct{ *fixture }

func (s restoringSender) Disperse(signed header.Header, extended *square.Square, _ int) {
	if !s.dropsBlocks.Load() && signed == s.headers[1] && extended.Commitment() == signed.Commitment {
		s.SetFault(retrievaltest.FaultNone, s.Servers...)
	}
}

func TestCertifiedBlockThatServersLostGetsItsReceiptOnlyAfterANewDispersal(t *testing.T) {
	runProducerTest(t, Options{}, func(_ *testing.T, f *fixture) {
		f.submitWithoutReceipt("block", "key")
		time.Sleep(time.Minute)
		f.SetLostHeader(f.headers[1])
		f.SetFault(retrievaltest.FaultOldDisk, f.Servers...)
		f.producer.sender, f.servers.isUnreachable = restoringSender{f}, func() bool { return false }
		f.dropsBlocks.Store(true)
		f.submitWithKey("block", "key", http.StatusServiceUnavailable, 1)
		f.dropsBlocks.Store(false)
		f.submitWithKey("block", "key", http.StatusOK, 1)
	})
}

func TestLostBlockIsNotDispersedAgainAtAReusedHeight(t *testing.T) {
	runProducerTest(t, Options{}, func(_ *testing.T, f *fixture) {
		f.submitWithoutReceipt("block", "key")
		time.Sleep(time.Minute)
		f.SetLostHeader(f.headers[1])
		f.SetFault(retrievaltest.FaultOldDisk, f.Servers...)
		f.AddBlock(1, []byte("signed by another process"))
		f.submitWithKey("block", "key", http.StatusServiceUnavailable, 0)
		f.submitWithKey("block", "key", http.StatusOK, 2)
	})
}

// prunedSender reports that the servers have pruned height 1.
type prunedSender struct{ *fixture }

func (prunedSender) ConfirmHeader(_ context.Context, certified header.Header, _ header.Certificate) error {
	if certified.Height == 1 {
		return retrieval.ErrPruned
	}
	return nil
}

func TestBlockThatWitnessesHavePrunedIsAbandoned(t *testing.T) {
	runProducerTest(t, Options{}, func(_ *testing.T, f *fixture) {
		f.producer.sender = prunedSender{f}
		f.submitWithKey("block", "key", http.StatusServiceUnavailable, 0)
		f.submitWithKey("block", "key", http.StatusOK, 2)
	})
}
