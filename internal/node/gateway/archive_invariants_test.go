package gateway

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
	"github.com/baltra/dasnet/internal/store/archive"
)

// interceptedStore calls intercept before each request for an object, and fails the request with its error.
type interceptedStore struct {
	archive.Store
	intercept func(ctx context.Context, method, key string) error
}

func (s interceptedStore) OpenObject(ctx context.Context, key string) (io.ReadCloser, error) {
	if err := s.intercept(ctx, http.MethodGet, key); err != nil {
		return nil, err
	}
	return s.Store.OpenObject(ctx, key)
}

func (s interceptedStore) GetObjectSize(ctx context.Context, key string) (int64, error) {
	if err := s.intercept(ctx, http.MethodHead, key); err != nil {
		return 0, err
	}
	return s.Store.GetObjectSize(ctx, key)
}

func (s interceptedStore) WriteObject(ctx context.Context, key string, content []byte) error {
	if err := s.intercept(ctx, http.MethodPut, key); err != nil {
		return err
	}
	return s.Store.WriteObject(ctx, key, content)
}

func TestEveryBlockIsArchivedOnASlowOrRateLimitedStore(t *testing.T) {
	const blockCount, blockInterval, retention = 160, 250 * time.Millisecond, 20 * time.Second
	for name, newStore := range map[string]func(*archiveFixture) archive.Store{
		"HalfASecondPerWrite":  func(f *archiveFixture) archive.Store { return slowWriteStore{f, 500 * time.Millisecond} },
		"EightSecondsPerWrite": func(f *archiveFixture) archive.Store { return slowWriteStore{f, 8 * time.Second} },
		"ThreeRequestsPerBlock": func(f *archiveFixture) archive.Store {
			limiter := rate.NewLimiter(3*rate.Every(blockInterval), 5)
			return interceptedStore{f, func(context.Context, string, string) error {
				if !limiter.Allow() {
					return archive.ErrUnavailable
				}
				return nil
			}}
		},
		"EveryThirdRequestFails": func(f *archiveFixture) archive.Store {
			var count atomic.Int64
			return interceptedStore{f, func(_ context.Context, _, key string) error {
				if isBlockKey(key) && count.Add(1)%3 == 0 {
					return archive.ErrUnavailable
				}
				return nil
			}}
		},
		"ThroughputOnlyForWrites": func(f *archiveFixture) archive.Store {
			return &serialStore{Store: f, transferDuration: blockInterval * 9 / 10, semaphore: make(chan struct{}, 1)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
				f.Network.Retention, f.Network.MinBlockInterval = retention, blockInterval
				f.startOnStore(newStore(f))
				for height, retainedCount := uint64(1), uint64(retention/blockInterval); height <= blockCount+retainedCount; height++ {
					if height <= blockCount {
						f.addBlock(height)
					}
					f.PruneThrough(height - min(height, retainedCount))
					time.Sleep(blockInterval)
				}
				if count, missingCount := len(f.listObjectFiles()), f.getMetric("missing_heights"); count != blockCount || missingCount != 0 {
					t.Errorf("the archive has %d objects and %v missing heights, expected %d and 0", count, missingCount, blockCount)
				}
			})
		})
	}
}

func TestConcurrentWritesAreBoundedAndAdaptToLowThroughput(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
		const blockCount, maxWriteCount, soleWriteDuration = 100, 64, 10 * time.Second
		for height := uint64(1); height <= blockCount; height++ {
			f.addBlock(height)
		}
		var writeCount atomic.Int64 // The running writes share the throughput equally.
		f.runArchiver(interceptedStore{f, func(ctx context.Context, method, key string) error {
			if method != http.MethodPut || !isBlockKey(key) {
				return nil
			}
			if count := writeCount.Add(1); count > maxWriteCount {
				t.Errorf("%d writes are running, expected at most %d", count, maxWriteCount)
			}
			defer writeCount.Add(-1)
			for remaining := soleWriteDuration; remaining > 0; remaining -= time.Second / time.Duration(writeCount.Load()) {
				if !timing.Sleep(ctx, time.Second) {
					return archive.ErrUnavailable
				}
			}
			return nil
		}}, blockCount*soleWriteDuration*5/4)
		if count := len(f.listObjectFiles()); count != blockCount {
			t.Errorf("the archive has %d objects after 1.25 times the least duration, expected %d", count, blockCount)
		}
	})
}

// alteringStore passes the content of each write through alter. It confirms a write without storing it if the result is nil.
type alteringStore struct {
	archive.Store
	alter func(key string, content []byte) []byte
}

func (s alteringStore) WriteObject(ctx context.Context, key string, content []byte) error {
	if content = s.alter(key, content); content == nil {
		return nil
	}
	return s.Store.WriteObject(ctx, key, content)
}

func flipLastBit(content []byte) []byte {
	changed := bytes.Clone(content)
	changed[len(changed)-1] ^= 1
	return changed
}

func TestStoreThatChangesEveryObjectIsRefusedAtTheStart(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
		source := f.newSource(false)
		source.archive = archive.New(alteringStore{f, func(_ string, content []byte) []byte { return flipLastBit(content) }}, source.fetcher.Chain)
		if err := startArchive(t.Context(), source, f.metrics, nil); err == nil || !strings.Contains(err.Error(), "bytes that were written") {
			t.Errorf("error is %v, expected one about the written bytes", err)
		}
	})
}

func TestWriteThatTheStoreChangesOrDropsIsRepeated(t *testing.T) {
	for _, damage := range []func([]byte) []byte{flipLastBit, func([]byte) []byte { return nil }} {
		for _, blockCount := range []uint64{1, 40} { // The second is a backlog.
			runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
				var writtenKeys sync.Map
				f.startOnStore(slowWriteStore{alteringStore{f, func(key string, content []byte) []byte {
					if _, isRepeated := writtenKeys.Swap(key, nil); isRepeated || !isBlockKey(key) {
						return content
					}
					return damage(content)
				}}, 100 * time.Millisecond})
				time.Sleep(time.Second)
				var blocks []header.Header
				for height := range blockCount {
					blocks = append(blocks, f.addBlock(height+1))
				}
				time.Sleep(time.Minute)
				if f.countErrors() == 0 {
					t.Error("no error was counted")
				}
				f.requireArchived(blocks...)
			})
		}
	}
}

func TestDamagedObjectThatIsPrunedBeforeItsRepairIsLost(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
		f.Network.Retention = time.Minute
		f.startOnStore(alteringStore{f, func(key string, content []byte) []byte {
			if isBlockKey(key) {
				return flipLastBit(content)
			}
			return content
		}})
		f.addBlock(1)
		time.Sleep(5 * time.Second)
		f.PruneThrough(1)
		time.Sleep(time.Minute)
		f.requireLostCount(1)
	})
}

func TestNewBlocksAtReusedHeightsAreArchivedAtOnce(t *testing.T) {
	for name, test := range map[string]struct {
		newHead       uint64
		blockInterval time.Duration
		isRestarted   bool
	}{
		"BetweenTwoPolls": {newHead: 19}, "ToTheSameHead": {newHead: 17}, "BelowTheOldHead": {newHead: 15},
		"Slowly": {newHead: 19, blockInterval: 2 * time.Second}, "WhileStopped": {newHead: 19, blockInterval: 2 * time.Second, isRestarted: true},
	} {
		t.Run(name, func(t *testing.T) {
			runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
				const backupHead, oldHead = 13, 17
				stop := f.startSource(f.newSource(false))
				for height := uint64(1); height <= oldHead; height++ {
					f.addBlock(height)
				}
				time.Sleep(5*time.Second + 50*time.Millisecond)
				if f.RestoreBackup(backupHead); test.isRestarted {
					stop()
					f.startOnStore(f)
				}
				for height := uint64(backupHead + 1); height <= test.newHead; height++ {
					if test.blockInterval > 0 {
						time.Sleep(test.blockInterval)
					}
					f.AddBlock(height, []byte("new block"))
				}
				time.Sleep(3 * time.Second)
				actual := fmt.Sprint(len(f.listObjectFiles()), f.getMetric("next_height"), f.getMetric("rollbacks_total"), f.countErrors())
				if expected := fmt.Sprint(oldHead+test.newHead-backupHead, test.newHead+1, 1, 0); actual != expected {
					t.Errorf("object count, next height, rollback count and error count are %s, expected %s", actual, expected)
				}
			})
		})
	}
}

func (f *archiveFixture) requireLostCount(expected float64) {
	f.t.Helper()
	if lostCount, missingCount := f.getMetric("lost_heights"), f.getMetric("missing_heights"); lostCount != expected || missingCount != expected {
		f.t.Errorf("%v heights are lost and %v missing, expected %v", lostCount, missingCount, expected)
	}
}

func TestLossIsReportedUntilTheObjectsAreSupplied(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
		otherArchive := archive.Directory(t.TempDir())
		f.addBlock(1)
		f.runFollower(3 * time.Second)
		for height := uint64(2); height <= 5; height++ {
			f.addBlock(height)
		}
		f.runArchiver(otherArchive, 3*time.Second)
		f.PruneThrough(4)
		for _, store := range []archive.Store{f, unlistableStore{f}, f} {
			f.runArchiver(store, time.Minute)
			f.requireLostCount(3)
		}

		source := f.newSource(false)
		source.options.IgnoreLostBelow = 4
		f.startSource(source)()
		f.requireLostCount(1)

		supplied, _ := filepath.Glob(filepath.Join(string(otherArchive), "*", "*", "*"))
		for index, alter := range []func([]byte) []byte{bytes.Clone, flipLastBit} {
			content, err := os.ReadFile(supplied[1+index])
			requireNoError(t, err)
			key := strings.TrimPrefix(supplied[1+index], string(otherArchive))
			requireNoError(t, f.WriteObject(t.Context(), key, alter(content)))
		}
		f.runFollower(3 * time.Second)
		f.requireLostCount(2)
	})
}

func TestObjectThatVanishesAfterRetentionIsLost(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
		f.Network.Retention = time.Minute
		f.addBlock(1)
		f.addBlock(2)
		f.startOnStore(f)
		time.Sleep(3 * time.Second)
		f.PruneThrough(2)
		f.removeObject(0)
		time.Sleep(f.Network.Retention / 4)
		f.requireLostCount(1)
	})
}

func TestBlocksThatAnotherGatewayArchivedAreNotLost(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
		f.addBlock(1)
		f.addBlock(2)
		f.runFollower(3 * time.Second)
		f.PruneThrough(2)
		requireNoError(t, archive.New(f, epoch.NewTracker(f.Network)).WriteProgress(t.Context(), archive.Progress{NextHeight: 1}))
		if progress := f.runFollower(time.Minute); progress != "{3 []}" || f.countErrors() != 0 {
			t.Errorf("progress is %s with %v errors, expected {3 []} and none", progress, f.countErrors())
		}
		f.requireLostCount(0)
	})
}

func TestUncertifiedHeightIsLostOnlyIfNobodyWatchedItForARetentionPeriod(t *testing.T) {
	for downtime, expectedCount := range map[time.Duration]float64{time.Second: 0, time.Minute: 1} {
		runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
			f.Network.Retention = time.Minute
			f.addBlock(2)
			f.runFollower(2 * time.Minute)
			time.Sleep(downtime)
			f.PruneThrough(2)
			f.runFollower(3 * time.Second)
			f.requireLostCount(expectedCount)
		})
	}
}

// Some providers accept one write per second to a key, and a versioned bucket keeps every write.
func TestEachBlockIsWrittenOnceAndTheProgressRarely(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
		const blockCount = 100
		f.Network.Retention = 7 * 24 * time.Hour
		f.startOnStore(f)
		for height := uint64(1); height <= blockCount; height++ {
			f.addBlock(height)
			time.Sleep(4 * time.Second)
		}
		f.runFollower(time.Minute) // This second gateway starts from a progress that is minutes old.
		if count := f.writeCount.Load(); count > blockCount+5 {
			t.Errorf("write count is %d, expected %d blocks, the roster, and the progress at most 4 times", count, blockCount)
		}
	})
}

func TestReplyNamesTheFailureOfTheArchive(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
		path, source := formatPath(t, f.Cluster, f.addBlock(1)), f.newSource(true)
		f.SetFault(retrievaltest.FaultCrashed, f.Servers...)
		for expected, store := range map[string]archive.Store{
			"the archive lacks": f, "store unavailable": &damagedStore{Store: f, keyPart: "-", readErr: archive.ErrUnavailable},
		} {
			source.archive = archive.New(store, source.fetcher.Chain)
			if reason := f.newGateway(source)(path).Header().Get("Dasnet-Error"); !strings.Contains(reason, expected) {
				t.Errorf("reason is %q, expected %q", reason, expected)
			}
		}
	})
}

func TestUnavailableBlocksAreRetriedAtABoundedRate(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
		const blockCount, maxErrorCount = 100, 100 + 2*64 + 8*20
		for height := uint64(1); height <= blockCount; height++ {
			f.addBlock(height)
		}
		f.SetFault(retrievaltest.FaultCrashed, f.Storage...) // Relays have the headers, but no shards.
		f.startOnStore(f)
		time.Sleep(20 * time.Second)
		if count := f.countErrors(); count > maxErrorCount {
			t.Errorf("%v copies failed in 20 s, expected at most %d", count, maxErrorCount)
		}
		f.SetFault(retrievaltest.FaultNone, f.Storage...)
		time.Sleep(10 * time.Second)
		if count := len(f.listObjectFiles()); count != blockCount {
			t.Errorf("the archive has %d objects after the outage, expected %d", count, blockCount)
		}
	})
}
