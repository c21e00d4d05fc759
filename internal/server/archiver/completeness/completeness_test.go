package completeness

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
	"github.com/baltra/dasnet/internal/store/archive"
)

type fixture struct {
	*retrievaltest.Cluster
	t         *testing.T
	directory string
	archive   *archive.Archive
}

func runTest(t *testing.T, test func(*fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{Cluster: retrievaltest.NewCluster(t, 6), t: t, directory: t.TempDir()}
		f.archive = archive.New(archive.Directory(f.directory), epoch.NewTracker(f.Network))
		test(f)
	})
}

func (f *fixture) requireNoError(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Error(err)
	}
}

func (f *fixture) writeObject(h header.Header, data string) {
	f.requireNoError(f.archive.WriteBlock(f.t.Context(), archive.NewObject(h, f.CertifyHeader(h), []byte(data))))
}

func (f *fixture) addArchivedBlocks(heights ...uint64) {
	for _, height := range heights {
		f.writeObject(f.AddBlock(height, []byte("block")), "block")
	}
}

func (f *fixture) requireReport(config Config, expected string) {
	f.t.Helper()
	config.Archive = f.archive
	report, err := Verify(f.t.Context(), config)
	actual := fmt.Sprintf("%d-%d: %d objects, %d unused", report.FirstHeight, report.LastHeight, report.ObjectCount, report.UnusedCount)
	for _, problem := range report.Problems {
		kind := map[bool]string{false: "missing", true: "retained"}[errors.Is(problem.Err, ErrRetained)]
		if errors.Is(problem.Err, archive.ErrCorrupt) {
			kind = "corrupt"
		}
		actual += fmt.Sprintf(", %d-%d %s", problem.First, problem.Last, kind)
	}
	if report.ServerErr != nil {
		actual += ", no servers"
	}
	if err != nil {
		actual = err.Error()
	}
	if actual != expected && (err == nil || !strings.Contains(actual, expected)) {
		f.t.Errorf("result is %q, expected %q", actual, expected)
	}
}

func TestEachKindOfGapIsNamed(t *testing.T) {
	runTest(t, func(f *fixture) {
		f.addArchivedBlocks(1, 5, 8, 9)
		f.writeObject(f.AddBlock(6, []byte("block")), "BLOCK")
		f.RestoreBackup(8)
		f.AddBlock(9, []byte("replacement"))
		f.AddBlock(10, []byte("block"))
		f.PruneThrough(5)
		progress := archive.Progress{NextHeight: 7, Gaps: archive.Gaps{{First: 4, Last: 4, State: archive.StateUnused}}}
		f.requireNoError(f.archive.WriteProgress(f.t.Context(), progress))

		fetcher := f.NewChainFetcher()
		f.requireReport(Config{Fetcher: fetcher}, "1-10: 4 objects, 2 unused, 2-3 missing, 6-6 corrupt, 9-10 retained")
		f.requireReport(Config{Fetcher: fetcher, IsQuick: true}, "1-10: 5 objects, 2 unused, 2-3 missing, 9-10 retained")
		f.requireReport(Config{Fetcher: fetcher, FirstHeight: 7, LastHeight: 8}, "7-8: 1 objects, 1 unused")
		f.requireReport(Config{Fetcher: fetcher, FirstHeight: 11}, "above the head 10")
		f.requireReport(Config{FirstHeight: 8, LastHeight: 12}, "8-12: 2 objects, 0 unused, 10-12 missing")
		const offline = "1-9: 4 objects, 1 unused, 2-3 missing, 6-6 corrupt, 7-7 missing"
		f.requireReport(Config{}, offline)
		f.SetFault(retrievaltest.FaultCrashed, f.Storage[:3]...)
		f.requireReport(Config{Fetcher: fetcher}, offline+", no servers")
	})
}

func TestBlockThatIsBeingCopiedIsNoProblem(t *testing.T) {
	runTest(t, func(f *fixture) {
		f.addArchivedBlocks(2)
		late := f.AddBlock(1, []byte("block"))
		time.AfterFunc(time.Second, func() { f.writeObject(late, "block") })
		f.requireReport(Config{Fetcher: f.NewChainFetcher()}, "1-2: 2 objects, 0 unused")
	})
}

func TestDeletedTailIsMissing(t *testing.T) {
	runTest(t, func(f *fixture) {
		f.addArchivedBlocks(1, 2)
		f.PruneThrough(2)
		files, _ := filepath.Glob(filepath.Join(f.directory, "*", "*", "*"))
		f.requireNoError(os.Remove(files[1]))
		f.requireReport(Config{Fetcher: f.NewChainFetcher()}, "1-2: 1 objects, 0 unused, 2-2 missing")
		f.requireNoError(f.archive.WriteProgress(f.t.Context(), archive.Progress{NextHeight: 3}))
		f.requireReport(Config{}, "1-2: 1 objects, 0 unused, 2-2 missing")
	})
}

func TestWrongLocationOrNetworkFileIsAnError(t *testing.T) {
	runTest(t, func(f *fixture) {
		f.requireReport(Config{}, "no archive of this network")
		f.requireNoError(f.archive.WriteRoster(f.t.Context()))
		f.archive = archive.New(archive.Directory(f.directory), epoch.NewTracker(rostertest.ListMismatches(f.t, f.Network)["storage keys"]))
		f.requireReport(Config{}, "storage keys")
	})
}
