package producer

import (
	"context"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
	"github.com/baltra/dasnet/internal/server/reservation"
)

// Storage nodes and relays 2 and 3 store the reservation, lose their disks and become
// current again, all before the producer's request reaches 0 and 1, which later fail.
func TestReservationSurvivesARestoreDuringItsOwnRequest(t *testing.T) {
	runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
		relays := f.Servers[len(f.Storage):]
		delayed, restored := slices.Concat(f.Storage[:2], relays[:2]), slices.Concat(f.Storage[2:4], relays[2:4])
		f.submitData("first", http.StatusOK, 1)
		oldDisk := f.copyDisk()
		f.SetFault(retrievaltest.FaultCrashed, f.Servers...)
		f.SetFault(retrievaltest.FaultNone, restored...)
		records := f.producer.signRecords(f.producer.computeBlockID(2, f.ExtendData([]byte("second")).Commitment()), receipt{})
		result := make(chan error)
		go func() {
			result <- f.producer.storeRecords(t.Context(), records)
		}()
		synctest.Wait()
		for _, node := range restored {
			f.servers.startServer(t, node)
		}
		f.SetFault(retrievaltest.FaultNone, delayed...)
		f.requireNoError(<-result)
		f.SetFault(retrievaltest.FaultNone, f.Servers...)
		f.SetFault(retrievaltest.FaultCrashed, delayed...)
		f.restartProducer(oldDisk)
		f.requireNoError(f.checkSubmissionHeight("third", "key", 3))
	})
}

func TestServersThatNeverConfirmDoNotPreventAReceipt(t *testing.T) {
	runProducerTest(t, Options{}, func(_ *testing.T, f *fixture) {
		relays := f.Servers[len(f.Storage):]
		f.servers.meshes[relays[0]].handlers[reservation.KindConfirm] = func(context.Context, roster.NodeID, []byte) ([]byte, error) {
			return []byte{0}, nil
		}
		f.servers.meshes[relays[1]].handlers[reservation.KindConfirm] = func(ctx context.Context, _ roster.NodeID, _ []byte) ([]byte, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		f.SetFault(retrievaltest.FaultCrashed, f.Storage[4:]...)
		for height := range uint64(5) {
			f.submitData("block", http.StatusOK, height+1)
		}
	})
}
