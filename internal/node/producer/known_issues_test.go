package producer_test

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/knownissuetest"
	"github.com/baltra/dasnet/internal/node/storage"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/server/term"
	"github.com/baltra/dasnet/internal/transport"
)

// lyingMesh makes a server claim to be current.
type lyingMesh struct{ transport.Mesh }

func (m lyingMesh) HandleRequest(kind transport.Kind, options transport.RequestOptions, handler transport.RequestHandler) {
	m.Mesh.HandleRequest(kind, options, func(ctx context.Context, from roster.NodeID, payload []byte) ([]byte, error) {
		if kind == term.KindGetStatus || kind == term.KindGetReservations {
			payload[1] = 0 // The caller no longer requires a current server.
		}
		reply, err := handler(ctx, from, payload)
		if inventory, decodeErr := dispersalproto.DecodeInventory(reply); kind == dispersalproto.KindGetInventory && decodeErr == nil {
			inventory.IsCurrent = true
			reply = inventory.Encode()
		}
		return reply, err
	})
}

// hideReceipt gives the next height a receipt, with storage nodes and relays 0 to 3 as witnesses. Then 0 and 1 of each
// role are down, and 2 and 3 have empty disks. Those become current because storage node 2 falsely claims to be.
func (f *fixture) hideReceipt(height uint64) {
	f.Hub.Partition(f.listServers(4, 6))
	f.submitData("hidden", http.StatusOK, height)
	f.receipts.Delete(height) // The fixture would report a second receipt as an ordinary failure.
	f.RequireNoError(f.stop())
	f.StopNodes(f.listServers(0, 4)...)
	f.RemovePath("", f.listServers(2, 4)...)
	f.Hub.Heal()
	f.StartCustomNode(f.Storage[2], func(runtime *service.Runtime) []func(context.Context) error {
		runtime.Mesh = lyingMesh{runtime.Mesh}
		tasks, err := storage.NewTasks(runtime, storage.Options{})
		f.RequireNoError(err)
		return tasks
	})
	f.startServers(f.Storage[3], f.Relays[2], f.Relays[3])
	f.WaitUntilReady(f.Storage[2:]...)
}

func TestEmptyDiskDoesNotRelyOnCurrentServers(t *testing.T) {
	runProducerTest(t, func(t *testing.T, f *fixture) {
		f.submitData("first", http.StatusOK, 1)
		f.hideReceipt(2)
		f.restartProducer(t.TempDir())
		time.Sleep(10 * time.Second)
		f.submitData("third", http.StatusServiceUnavailable, 0)
		f.startServers(f.Storage[0])
		f.waitUntilProducerIsReady()
		f.submitData("third", http.StatusOK, 3)
	})
}

func TestCertifiedHeightIsNotSignedAgain(t *testing.T) {
	for name, loseHeight := range map[string]func(*fixture){
		"LyingServerAndABackupOfThePreviousHeight": func(f *fixture) { f.hideReceipt(2) },
		"EveryServerLosesItsDisk": func(f *fixture) {
			f.submitData("second", http.StatusOK, 2)
			f.receipts.Delete(uint64(2))
			f.RequireNoError(f.stop())
			f.eraseServers(f.listServers(0, 6)...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runProducerTest(t, func(t *testing.T, f *fixture) {
				f.submitData("first", http.StatusOK, 1)
				oldDisk := f.copyDisk()
				loseHeight(f)
				f.restartProducer(oldDisk)
				f.waitUntilProducerIsReady()
				var violation error
				if height := f.sendRequest(newSubmission("third"), http.StatusOK).Height; height != 3 {
					violation = fmt.Errorf("the third block has a receipt for height %d", height)
				}
				knownissuetest.ExpectFailure(t, violation)
			})
		})
	}
}
