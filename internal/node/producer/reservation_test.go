package producer

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
	"github.com/baltra/dasnet/internal/server/reservation"
	"github.com/baltra/dasnet/internal/transport"
)

// reservationServers adds the handlers of package reservation to the servers of a cluster.
type reservationServers struct {
	cluster *retrievaltest.Cluster
	// isUnreachable fails every store request.
	isUnreachable func() bool
	// isOldRelease answers like a release without reservations.
	isOldRelease atomic.Bool
	meshes       map[roster.NodeID]handlerMesh
	// failedDeliveryHolders, if not nil, fails every store request for delivered records, which only these servers execute.
	failedDeliveryHolders atomic.Pointer[[]roster.NodeID]

	serveProducerCopy transport.RequestHandler
}

type handlerMesh struct {
	transport.Mesh
	handlers      map[transport.Kind]transport.RequestHandler
	dataDirectory string
}

func (m handlerMesh) HandleRequest(kind transport.Kind, _ transport.RequestOptions, handler transport.RequestHandler) {
	m.handlers[kind] = handler
}

func newReservationServers(t testing.TB, cluster *retrievaltest.Cluster, isUnreachable func() bool) *reservationServers {
	s := &reservationServers{cluster: cluster, isUnreachable: isUnreachable, meshes: map[roster.NodeID]handlerMesh{}}
	for _, node := range cluster.Servers {
		s.startServer(t, node)
	}
	return s
}

// startServer gives node an empty disk.
func (s *reservationServers) startServer(t testing.TB, node roster.NodeID) *reservation.Copier {
	s.meshes[node] = handlerMesh{Mesh: clusterMesh{servers: s}, handlers: map[transport.Kind]transport.RequestHandler{}, dataDirectory: t.TempDir()}
	fetcher := retrieval.NewFetcher(s.cluster, s.cluster.Network, retrieval.Options{Nodes: []roster.NodeID{node}})
	return reservation.Serve(s.meshes[node], reservation.Config{
		Network: s.cluster.Network, Role: node.Role, DataDirectory: s.meshes[node].dataDirectory, Logger: slog.New(slog.DiscardHandler),
		IsCurrent: func() bool { return true },
		ListHashes: func(height uint64) []header.Hash {
			if known, err := fetcher.FindConflict(t.Context(), height, header.Hash{}); err == nil {
				return []header.Hash{known.Hash()}
			}
			return nil
		},
	})
}

func (s *reservationServers) Request(ctx context.Context, to roster.NodeID, kind transport.Kind, payload []byte, maxReplySize int) ([]byte, error) {
	if to.Role == roster.RoleProducer {
		return s.serveProducerCopy(ctx, s.cluster.Storage[0], payload)
	}
	fault := s.cluster.GetFault(to) // Its lock orders the next read after a startServer that precedes SetFault.
	handler := s.meshes[to].handlers[kind]
	switch {
	case handler == nil, fault == retrievaltest.FaultCrashed, fault == retrievaltest.FaultPaused:
		return s.cluster.Request(ctx, to, kind, payload, maxReplySize)
	case s.isOldRelease.Load():
		return nil, &transport.RemoteError{Message: fmt.Sprintf("unknown request kind %d", kind)}
	case kind == reservation.KindStore && s.isUnreachable():
		return nil, transport.ErrNotConnected
	}
	if holders := s.failedDeliveryHolders.Load(); holders != nil && kind == reservation.KindStore && isLastRecordDelivered(payload) {
		if slices.Contains(*holders, to) {
			_, _ = handler(ctx, roster.NodeID{Role: roster.RoleProducer}, payload)
		}
		return nil, transport.ErrNotConnected
	}
	reply, err := handler(ctx, roster.NodeID{Role: roster.RoleProducer}, payload)
	if err != nil {
		return nil, &transport.RemoteError{Message: err.Error()}
	}
	return reply, nil
}

func isLastRecordDelivered(payload []byte) bool {
	return payload[len(payload)-ed25519.SignatureSize-1] == 1
}

func TestOldDiskAtTheNetworkHeightDoesNotReuseReceipt(t *testing.T) {
	for name, isCertified := range map[string]bool{"Pending": false, "Certified": true} {
		t.Run(name, func(t *testing.T) {
			runProducerTest(t, Options{}, func(_ *testing.T, f *fixture) {
				f.submitPendingBlock("block", "first")
				if isCertified {
					f.dropsBlocks.Store(false)
					time.Sleep(2 * maxRetryDelay)
				}
				oldDisk := f.copyDisk()
				f.dropsBlocks.Store(false)
				f.submitWithKey("block", "first", http.StatusOK, 1)
				f.restartProducer(oldDisk)
				f.submitWithKey("block", "second", http.StatusOK, 2)
				f.restartProducer(f.copyDisk())
				f.submitData("block", http.StatusOK, 3)
				f.submitWithKey("block", "first", http.StatusOK, 1)
			})
		})
	}
}

func TestKeySurvivesTheLossOfTheProducersDisk(t *testing.T) {
	runProducerTest(t, Options{}, func(_ *testing.T, f *fixture) {
		f.submitWithKey("block", "key", http.StatusOK, 1)
		f.SetFault(retrievaltest.FaultCrashed, f.Storage[:2]...)
		f.submitWithKey("block", "second", http.StatusOK, 2)
		f.submitWithKey("block", "expired", http.StatusOK, 3)
		f.SetFault(retrievaltest.FaultNone, f.Storage...)
		f.SetFault(retrievaltest.FaultCrashed, f.Storage[4:]...)
		f.restartProducer(f.t.TempDir())
		f.submitWithKey("other block", "key", http.StatusUnprocessableEntity, 0)
		f.submitWithKey("block", "key", http.StatusOK, 1)
		f.submitWithKey("block", "new", http.StatusOK, 4)
		f.restartProducer(f.copyDisk())
		var retries sync.WaitGroup
		for range 3 {
			retries.Go(func() { f.submitWithKey("block", "second", http.StatusOK, 2) })
		}
		retries.Wait()
		f.Network.Retention = time.Minute
		time.Sleep(f.Network.Retention / 2)
		f.restartProducer(f.t.TempDir())
		f.submitWithKey("block", "expired", http.StatusOK, 5)
		f.requireIdle()
	})
}

func TestKeysOfAPendingBlockSurviveTheLossOfTheProducersDisk(t *testing.T) {
	for name, test := range map[string]struct {
		certifiedData  string // at height 1, while the producer is down
		expectedHeight uint64
	}{"Uncertified": {"", 1}, "Certified": {"block", 1}, "HeightReused": {"other block", 2}} {
		t.Run(name, func(t *testing.T) {
			runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
				f.contestedHeight.Store(1)
				f.submitWithKey("block", "first", http.StatusServiceUnavailable, 1)
				f.submitWithKey("block", "joined", http.StatusServiceUnavailable, 1)
				f.requireNoError(f.stopProducer())
				f.contestedHeight.Store(0)
				if test.certifiedData != "" {
					f.AddBlock(1, []byte(test.certifiedData))
				}
				f.restartProducer(t.TempDir())
				f.submitWithKey("block", "joined", http.StatusOK, test.expectedHeight)
				if test.expectedHeight == 1 {
					f.submitWithKey("block", "first", http.StatusOK, 1)
				}
				f.requireIdle()
			})
		})
	}
}

func TestReplacedProducerProcessSignsNoUsedHeight(t *testing.T) {
	runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
		f.submitData("first", http.StatusOK, 1)
		time.Sleep(2 * heightPollInterval)
		synctest.Wait()
		other := f.AddBlock(2, []byte("signed by a second process while this one was paused"))
		f.contestedHeight.Store(2)
		f.submitData("third", http.StatusOK, 3)
		if signed, isSigned := f.headers[2]; isSigned {
			t.Errorf("height 2 has the headers %s and %s", other.Hash(), signed.Hash())
		}
	})
}

// The fixture fails if a height has two dispersed headers.
func TestResumedProcessLearnsTheHeightsAndKeysOfItsReplacement(t *testing.T) {
	runProducerTest(t, Options{CertifyTimeout: time.Second}, func(t *testing.T, f *fixture) {
		f.submitData("first", http.StatusOK, 1)
		resumed := f.producer
		f.requireNoError(f.startProducer(t.TempDir(), resumed.options))
		f.submitWithKey("second", "key", http.StatusOK, 2)
		f.submitWithKey("third", "other key", http.StatusOK, 3)
		f.contestedHeight.Store(4)
		f.submitData("reserved, but its header reached no server", http.StatusServiceUnavailable, 4)
		f.requireNoError(f.stopProducer())
		f.producer = resumed
		f.submitWithKey("third", "other key", http.StatusOK, 3)
		f.submitWithKey("second", "key", http.StatusOK, 2)
		f.submitData("fifth", http.StatusOK, 5)
	})
}

func TestReplyHasNoSignatureOfAnUnreservedHeight(t *testing.T) {
	runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
		f.SetFault(retrievaltest.FaultCrashed, f.Storage[:3]...)
		if signed := f.submitData("block", http.StatusServiceUnavailable, 1).recorder.Header().Get("Dasnet-Header"); signed != "" {
			t.Errorf("Dasnet-Header is %s, expected none", signed)
		}
		f.SetFault(retrievaltest.FaultNone, f.Storage...)
		f.submitData("block", http.StatusOK, 1)
	})
}

func TestProducerWorksWithServersOfAnEarlierRelease(t *testing.T) {
	runProducerTest(t, Options{}, func(_ *testing.T, f *fixture) {
		f.servers.isOldRelease.Store(true)
		f.submitWithKey("block", "key", http.StatusOK, 1)
		f.restartProducer(f.copyDisk())
		f.submitWithKey("block", "key", http.StatusOK, 1)
		f.servers.isOldRelease.Store(false)
		f.submitData("block", http.StatusOK, 2)
	})
}

func (f *fixture) listServersOfEachRole(start, end int) []roster.NodeID {
	return slices.Concat(f.Storage[start:end], f.Servers[len(f.Storage):][start:end])
}

// Storage nodes and relays 0 to 3 have stored the key. Of each role, 0 and 1 are down, and 2 and 3 have old disks.
func TestKeySurvivesOldDisksOfServersAndProducer(t *testing.T) {
	runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
		f.SetFault(retrievaltest.FaultCrashed, f.listServersOfEachRole(4, 6)...)
		f.submitWithKey("block", "key", http.StatusOK, 1)
		f.requireNoError(f.stopProducer())
		for _, node := range f.listServersOfEachRole(2, 4) {
			f.servers.startServer(t, node)
		}
		f.SetFault(retrievaltest.FaultNone, f.Servers...)
		f.SetFault(retrievaltest.FaultCrashed, f.listServersOfEachRole(0, 2)...)
		f.restartProducer(t.TempDir())
		f.submitWithKey("block", "key", http.StatusServiceUnavailable, 0) // No running server has the key.
		f.SetFault(retrievaltest.FaultNone, f.Storage[0])
		f.submitWithKey("block", "key", http.StatusOK, 1)
		f.requireNotDispersed(2)
	})
}

// As in TestKeySurvivesOldDisksOfServersAndProducer, but the old disks have caught up, and no server with an original record returns.
func TestKeySurvivesInTheCopiesOfRestoredServers(t *testing.T) {
	runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
		f.SetFault(retrievaltest.FaultCrashed, f.listServersOfEachRole(4, 6)...)
		f.submitWithKey("block", "key", http.StatusOK, 1)
		f.requireNoError(f.stopProducer())
		f.SetFault(retrievaltest.FaultNone, f.Servers...)
		// A storage node answers the producer only after this catch-up, for which it needs server 0 or 1 of a role.
		for _, node := range f.listServersOfEachRole(2, 4) {
			f.requireNoError(f.servers.startServer(t, node).CopyRecords(t.Context(), f.Storage[0], false))
		}
		f.SetFault(retrievaltest.FaultCrashed, f.listServersOfEachRole(0, 2)...)
		// An empty producer disk needs one more server. This one has no record.
		f.servers.startServer(t, f.Servers[len(f.Storage)])
		f.SetFault(retrievaltest.FaultNone, f.Servers[len(f.Storage)])
		f.restartProducer(t.TempDir())
		f.submitWithKey("block", "key", http.StatusOK, 1)
	})
}

func TestKeyOfAnEarlierReleaseSurvivesTheLossOfTheProducersDisk(t *testing.T) {
	for name, hasTable := range map[string]bool{"EarlierServers": true, "EarlierProducer": false} {
		t.Run(name, func(t *testing.T) {
			runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
				f.servers.isOldRelease.Store(true)
				f.submitWithKey("block", "key", http.StatusOK, 1)
				disk := f.copyDisk()
				if !hasTable {
					f.requireNoError(os.Remove(filepath.Join(disk, "reservations-v1")))
				}
				f.servers.isOldRelease.Store(false)
				f.restartProducer(disk)
				f.requireNoError(f.stopProducer())
				for _, node := range f.Servers {
					f.requireNoError(f.servers.startServer(t, node).CopyRecords(t.Context(), f.producer.runtime.Self, false))
				}
				f.restartProducer(t.TempDir())
				f.submitWithKey("block", "key", http.StatusOK, 1)
			})
		})
	}
}

func TestStaleReservationOnOneServerDoesNotMoveADispersedBlock(t *testing.T) {
	runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
		stale := f.producer.signRecords(blockID{Height: 1}, receipt{})
		_, err := reservation.StoreRecords(t.Context(), f.producer.runtime.Mesh, f.Storage[0], stale)
		f.requireNoError(err)
		f.contestedHeight.Store(1)
		f.submitWithKey("block", "key", http.StatusServiceUnavailable, 1)
		f.AddUncertifiedSquare(1, f.ExtendData([]byte("block")))
		f.SetFault(retrievaltest.FaultCrashed, f.Storage[4:]...)
		f.restartProducer(f.copyDisk())
		time.Sleep(time.Second)
		f.contestedHeight.Store(0)
		f.submitWithKey("block", "key", http.StatusOK, 1)
	})
}
