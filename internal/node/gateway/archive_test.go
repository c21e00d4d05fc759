package gateway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
	"github.com/baltra/dasnet/internal/server/archiver"
	"github.com/baltra/dasnet/internal/store/archive"
)

// archiveFixture is a cluster and an archive.Store whose writes can fail.
type archiveFixture struct {
	*retrievaltest.Cluster
	archive.Directory
	t           *testing.T
	failsWrites atomic.Bool
	writeCount  atomic.Int64
	// Writes before availableTime return archive.ErrUnavailable.
	availableTime time.Time
	// metrics belongs to the newest source.
	metrics *prometheus.Registry
}

func runArchiveTest(t *testing.T, test func(*testing.T, *archiveFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &archiveFixture{Cluster: retrievaltest.NewCluster(t, 6), Directory: archive.Directory(t.TempDir()), t: t}
		f.Network.LegacyCommitments = ""
		test(t, f)
	})
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (f *archiveFixture) WriteObject(ctx context.Context, key string, content []byte) error {
	if f.failsWrites.Load() {
		return errors.New("disk is full")
	}
	if time.Now().Before(f.availableTime) {
		return archive.ErrUnavailable
	}
	f.writeCount.Add(1)
	return f.Directory.WriteObject(ctx, key, content)
}

func (f *archiveFixture) newSource(isReadOnly bool) *archiveSource {
	config := HandlerConfig{Network: f.Network, Fetcher: f.NewChainFetcher(), Logger: slog.New(slog.DiscardHandler)}
	config.rosterCheck = &rosterCheck{fetcher: config.Fetcher}
	f.metrics = prometheus.NewRegistry()
	return newArchiveSource(config, Options{Archive: f, IsArchiveReadOnly: isReadOnly}, f.metrics)
}

// startSource runs the archive of a gateway until stop is called or the test ends.
func (f *archiveFixture) startSource(source *archiveSource) (stop func()) {
	var group sync.WaitGroup
	ctx, cancel := context.WithCancel(f.t.Context())
	stop = func() {
		cancel()
		group.Wait()
	}
	f.t.Cleanup(stop)
	requireNoError(f.t, startArchive(ctx, source, f.metrics, &group))
	return stop
}

func (f *archiveFixture) startOnStore(store archive.Store) *archiveSource {
	source := f.newSource(false)
	source.archive = archive.New(store, source.fetcher.Chain)
	f.startSource(source)
	return source
}

// runArchiver runs only an archiver on store for duration, and returns the result of formatProgress.
func (f *archiveFixture) runArchiver(store archive.Store, duration time.Duration) string {
	ctx, cancel := context.WithTimeout(f.t.Context(), duration)
	defer cancel()
	source := f.newSource(false)
	started, err := archiver.Open(ctx, archiver.Config{
		Fetcher: source.fetcher, FetchBlock: source.downloadData, Archive: archive.New(store, source.fetcher.Chain),
		Logger: source.config.Logger, Reporter: source.reporter, Metrics: f.metrics,
	})
	requireNoError(f.t, err)
	started.Run(ctx)
	return formatProgress(started.GetProgress())
}

func (f *archiveFixture) runFollower(duration time.Duration) string {
	return f.runArchiver(f, duration)
}

// formatProgress returns the next height, and the heights that are still retried.
func formatProgress(progress archive.Progress) string {
	retried := []uint64{}
	for _, gap := range progress.Gaps {
		for height := gap.First; height <= gap.Last && gap.State != archive.StateLost && gap.State != archive.StateUnused; height++ {
			retried = append(retried, height)
		}
	}
	return fmt.Sprintf("{%d %v}", progress.NextHeight, retried)
}

// getMetric returns a metric of the newest source's archive.
func (f *archiveFixture) getMetric(name string) float64 {
	families, err := f.metrics.Gather()
	requireNoError(f.t, err)
	for _, family := range families {
		if strings.HasSuffix(family.GetName(), "_archive_"+name) {
			return family.GetMetric()[0].GetGauge().GetValue() + family.GetMetric()[0].GetCounter().GetValue()
		}
	}
	f.t.Fatalf("metric %s is absent", name)
	return 0
}

func (f *archiveFixture) countErrors() float64 { return f.getMetric("errors_total") }

func (f *archiveFixture) listObjectFiles() []string {
	files, _ := filepath.Glob(filepath.Join(string(f.Directory), "*", "*", "[0-9]*"))
	return files
}

func formatBlock(height uint64) string { return fmt.Sprint("block ", height) }

func (f *archiveFixture) addBlock(height uint64) header.Header {
	return f.AddBlock(height, []byte(formatBlock(height)))
}

// requireArchived reads the blocks through a new gateway while every server is down.
func (f *archiveFixture) requireArchived(headers ...header.Header) {
	f.t.Helper()
	f.SetFault(retrievaltest.FaultCrashed, f.Servers...)
	defer f.SetFault(retrievaltest.FaultNone, f.Servers...)
	get := newGateway(f.t, f.Cluster, HandlerConfig{source: f.newSource(true)})
	for _, h := range headers {
		get.requireReply(f.t, formatPath(f.t, f.Cluster, h), http.StatusOK, formatBlock(h.Height))
		get.requireReply(f.t, formatLegacyPath(h.Height, h.Hash()), http.StatusOK, formatBlock(h.Height))
	}
}

func TestFollowerResumesAndArchivesAHeightThatIsCertifiedLate(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
		first, fourth := f.addBlock(1), f.addBlock(4)
		f.runFollower(40 * time.Second)
		third, fifth := f.addBlock(3), f.addBlock(5)
		f.PruneThrough(1)
		resumed := f.runFollower(5 * time.Second)
		if actual := fmt.Sprint(resumed, " ", f.countErrors()); actual != "{6 [2]} 0" {
			t.Errorf("progress and error count are %s, expected next height 6, missing height 2 and no error", actual)
		}
		f.requireArchived(first, third, fourth, fifth)
		f.PruneThrough(2)
		if progress := f.runFollower(5 * time.Second); progress != "{6 []}" || f.getMetric("lost_heights") != 0 {
			t.Errorf("progress is %s, expected that the unused height 2 is neither retried nor lost", progress)
		}
	})
}

func TestFollowerRetriesAfterFailedWrites(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
		headers := make(chan []header.Header, 1)
		time.AfterFunc(time.Second, func() {
			f.failsWrites.Store(true)
			headers <- []header.Header{f.addBlock(1), f.addBlock(2), f.addBlock(3)}
			time.Sleep(5 * time.Second)
			f.failsWrites.Store(false)
		})
		if f.runFollower(10 * time.Second); f.countErrors() == 0 {
			t.Error("failed writes were not counted")
		}
		f.requireArchived(<-headers...)
	})
}

func TestStartRetriesOnlyAnUnavailableStore(t *testing.T) {
	for name, test := range map[string]struct {
		outage, expectedDuration     time.Duration
		failsWrites, isErrorExpected bool
	}{
		"ShortOutage":  {outage: 15 * time.Second, expectedDuration: 15 * time.Second},
		"LongOutage":   {outage: time.Hour, expectedDuration: archiveTimeout, isErrorExpected: true},
		"RefusedWrite": {failsWrites: true, isErrorExpected: true},
	} {
		runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
			var group sync.WaitGroup
			t.Cleanup(group.Wait)
			start := time.Now()
			f.availableTime = start.Add(test.outage)
			f.failsWrites.Store(test.failsWrites)
			err := startArchive(t.Context(), f.newSource(false), prometheus.NewRegistry(), &group)
			if duration := time.Since(start); (err != nil) != test.isErrorExpected || duration != test.expectedDuration {
				t.Errorf("%s: startArchive returned %v after %v, expected %+v", name, err, duration, test)
			}
		})
	}
}

func TestNewArchiveSkipsPrunedHeights(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
		const prunedHeight = 5_000_000
		retained := f.addBlock(prunedHeight + 1)
		f.PruneThrough(prunedHeight)
		f.runFollower(time.Second)
		if count := f.countErrors(); count != 1 {
			t.Errorf("error count is %v, expected 1 for the pruned range", count)
		}
		f.requireArchived(retained)
	})
}

func TestChangedObjectIsNeverServedAndIsRepaired(t *testing.T) {
	runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
		headers := []header.Header{f.addBlock(1), f.addBlock(2)}
		readOnly := newGateway(t, f.Cluster, HandlerConfig{source: f.newSource(true)})
		path, legacyPath := formatPath(t, f.Cluster, headers[0]), formatLegacyPath(1, headers[0].Hash())
		if readOnly.requireReply(t, path, http.StatusOK, formatBlock(1)); f.writeCount.Load() > 0 {
			t.Error("a read-only gateway wrote to the archive")
		}
		writable := newGateway(t, f.Cluster, HandlerConfig{source: f.startOnStore(f)})
		writable(path)
		writable(formatPath(t, f.Cluster, headers[1]))
		synctest.Wait() // A reply does not wait for a copy that the archiver has started by itself.
		files, _ := filepath.Glob(filepath.Join(string(f.Directory), "*", "*", "*"))
		readObject := func(index int) []byte {
			content, err := os.ReadFile(files[index])
			requireNoError(t, err)
			return content
		}
		flipBit := func(offset int) []byte {
			content := readObject(0)
			content[offset] ^= 1
			return content
		}
		size := len(readObject(0))
		for _, test := range []struct {
			path    string
			content []byte
		}{
			{path, nil}, {path, readObject(1)}, {path, readObject(0)[:size-1]}, {path, append(readObject(0), 0)},
			{path, flipBit(size - 1)}, {legacyPath, flipBit(size - 1)}, {legacyPath, flipBit(header.MaxSize + 50)},
		} {
			requireNoError(t, os.WriteFile(files[0], test.content, 0o600))
			f.SetFault(retrievaltest.FaultCrashed, f.Servers...)
			writable.requireReply(t, test.path, http.StatusServiceUnavailable, "")
			f.SetFault(retrievaltest.FaultNone, f.Servers...)
			writable.requireReply(t, test.path, http.StatusOK, formatBlock(1))
			f.requireArchived(headers[0])
		}
	})
}
