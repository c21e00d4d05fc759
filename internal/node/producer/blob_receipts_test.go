package producer_test

import (
	"context"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/node/producer/packer"
	"github.com/baltra/dasnet/internal/node/storage"
	"github.com/baltra/dasnet/internal/node/storage/storagetest"
)

// sealSentAndUnsentBlob puts the keys "sent" and "unsent" into the block at height 2, and returns the receipt of the first.
func (f *fixture) sealSentAndUnsentBlob() packer.Receipt {
	f.submitBlob("other", "first", "", http.StatusOK)
	var unsent sync.WaitGroup
	defer unsent.Wait()
	unsent.Go(func() {
		request := newBlobRequest("a", "unsent", "unsent").WithContext(lostClientContext{context.Background()})
		f.sendRequest(request, http.StatusServiceUnavailable)
	})
	return f.submitBlob("a", "sent", "sent", http.StatusOK)
}

func TestReceiptOfOneBlobDoesNotConfirmAnotherOfItsBlock(t *testing.T) {
	runBlobTest(t, func(t *testing.T, f *fixture) {
		sent, disk := f.sealSentAndUnsentBlob(), f.copyDisk()
		f.RequireNoError(f.stop())
		f.eraseServers(f.listServers(0, 6)...)
		f.restartProducer(t.TempDir())
		f.waitUntilProducerIsReady()
		f.receipts.Clear() // The loss of every disk exceeds the faults that a sent receipt survives.
		f.submitData("first block", http.StatusOK, 1)
		f.submitData("second block", http.StatusOK, 2)
		f.receipts.Clear()
		f.restartProducer(disk)
		f.requireErrorText(f.sendRequest(newBlobRequest("a", "unsent", "unsent"), http.StatusServiceUnavailable), "is certified at its height")
		added := f.submitBlob("a", "unsent", "unsent", http.StatusOK)
		for range 2 {
			f.requireReceipt(f.submitBlob("a", "sent", "sent", http.StatusOK), sent)
			f.requireReceipt(f.submitBlob("a", "unsent", "unsent", http.StatusOK), added)
			f.restartProducer(f.copyDisk())
		}
		if blobs := f.readBlobs(added.Height, "a"); added.Height != 3 || len(blobs) != 1 || string(blobs[0].Data) != "unsent" {
			t.Errorf("height %d has the blobs %v, expected the unsent one at height 3", added.Height, blobs)
		}
	})
}

func TestLateReceiptOfABlobRestartsTheRetentionOfItsBlock(t *testing.T) {
	runCustomTest(t, setup{configure: setRetention(4 * time.Minute)}, func(_ *testing.T, f *fixture) {
		f.sealSentAndUnsentBlob()
		time.Sleep(f.Network.Retention / 5)
		late := f.submitBlob("a", "unsent", "unsent", http.StatusOK)
		time.Sleep(f.Network.Retention - time.Second)
		if blobs := f.readBlobs(late.Height, "a"); len(blobs) != 2 {
			f.t.Errorf("height %d has %d blobs at the end of its retention, expected 2", late.Height, len(blobs))
		}
	})
}

// Storage nodes 4 and 5 miss the block, 2 and 3 lose their disks, and 0 is down. Node 1 has crashed before it stored the certificate.
func TestElectionKeepsABlockOfBlobsWhoseCertificateAndShardsAreHidden(t *testing.T) {
	runBlobTest(t, func(t *testing.T, f *fixture) {
		f.StopNodes(f.Storage[4:]...)
		data := strings.Repeat("blob", 10_000)
		first := f.submitBlob("a", data, "key", http.StatusOK)
		signed := f.findHeaders(first.Height)[0]
		time.Sleep(2 * time.Second)
		f.RequireNoError(f.stop())
		f.StopNodes(f.listServers(0, 6)...)
		f.RemovePath("", append(f.Storage[2:4:4], f.Relays...)...)
		for _, name := range []string{"ledger", storage.CertificateLogFileName} {
			f.RemovePath(name, f.Storage[1])
		}
		f.startServers(append(f.Storage[1:6:6], f.Relays...)...)
		f.WaitUntilReady(f.Storage[1:]...)
		f.OfferHeader(storagetest.Block{Header: signed})
		f.restartProducer(t.TempDir())
		f.waitUntilProducerIsReady()
		time.Sleep(time.Minute)
		f.submitBlob("a", data, "key", http.StatusServiceUnavailable)
		f.submitData("raw blocks do not wait", http.StatusOK, 2)
		f.startServers(f.Storage[0])
		time.Sleep(15 * time.Second)
		f.requireReceipt(f.submitBlob("a", data, "key", http.StatusOK), first)
	})
}

func TestFailoverWithAThirdDownLeavesOutABlockOfBlobsThatNoStorageNodeHasDecoded(t *testing.T) {
	runStandbyTest(t, 1, func(t *testing.T, f *fixture, incumbent, standby *process) {
		const linkDelay = 50 * time.Millisecond
		f.StopNodes(f.Storage[4:]...)
		incumbent.mesh.SetDelay(linkDelay)
		f.process = incumbent
		data := strings.Repeat("blob", 30_000)
		synctest.Wait()
		incumbent.mesh.BlockLinks(f.Storage[1:4]...) // The servers get the header, and too few rows.
		waitForRefusal := f.startBlob("a", data, "key", http.StatusServiceUnavailable)
		time.Sleep(4 * linkDelay)
		incumbent.mesh.BlockLinks(f.listServers(0, 6)...)
		start := time.Now()
		f.requireTakeover(start, standby)
		if receipt := f.submitBlob("a", data, "key", http.StatusOK); receipt.Height != 3 || time.Since(start) > takeoverLimit {
			t.Errorf("the retry got height %d after %s, expected 3 within %s", receipt.Height, time.Since(start), takeoverLimit)
		}
		waitForRefusal()
	})
}

func TestBlobOfACorruptPendingBlockIsPackedAgainWithoutARestart(t *testing.T) {
	runBlobTest(t, func(_ *testing.T, f *fixture) {
		endOutage := f.startOutage()
		f.submitBlob("a", "blob", "key", http.StatusServiceUnavailable)
		f.RequireNoError(os.Truncate(f.listPendingFiles()[0], 10))
		endOutage()
		time.Sleep(15 * time.Second)
		f.requireNamespace("a", f.submitBlob("a", "blob", "key", http.StatusOK).Height, "blob")
	})
}
