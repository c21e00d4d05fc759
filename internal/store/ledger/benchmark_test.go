package ledger

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
)

// BenchmarkWeek measures a ledger with a block for every 2 s of a week, before and after nine tenths have expired.
// Run it with -benchtime 1x. journal/week-of-history.md has the results.
func BenchmarkWeek(b *testing.B) {
	const recordCount, retainedCount = 302_400, 30_240
	requireSuccess := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	for b.Loop() {
		directory := b.TempDir()
		l, err := Open(directory, Options{Retention: time.Hour})
		requireSuccess(err)
		mergeHeight := func(height uint64) {
			record := newRecord(height, 0, FlagShardRoots|FlagVerified)
			record.Certificate, record.JointCertificate = make(header.Certificate, 122), make(header.Certificate, 138)
			_, _, err := l.Merge(record, nil)
			requireSuccess(err)
		}
		reportState := func(suffix string) {
			startTime := time.Now()
			for range 100 {
				mergeHeight(l.Head() + 1)
				requireSuccess(l.Flush(b.Context()))
			}
			b.ReportMetric(time.Since(startTime).Seconds()*10, "ms/commit-"+suffix)
			requireSuccess(l.Close())
			info, err := os.Stat(filepath.Join(directory, databaseFileName))
			requireSuccess(err)
			b.ReportMetric(float64(info.Size())/(1<<20), "MiB-"+suffix)
			startTime = time.Now()
			l, err = Open(directory, Options{Retention: time.Hour})
			requireSuccess(err)
			b.ReportMetric(time.Since(startTime).Seconds(), "s-to-open-"+suffix)
		}
		var cutoff time.Time
		for height := uint64(1); height <= recordCount; height++ {
			if mergeHeight(height); height%1024 == 0 {
				requireSuccess(l.Flush(b.Context()))
			}
			if height == recordCount-retainedCount {
				cutoff = l.clock.GetTimestamp(l.readClocks())
			}
		}
		reportState("full")

		l.stopWriter()
		var slowestCommit time.Duration
		for l.database.hasExpiredRecords(cutoff, l.getBounds()) {
			startTime := time.Now()
			l.commitUpdates(cutoff)
			slowestCommit = max(slowestCommit, time.Since(startTime))
		}
		b.ReportMetric(slowestCommit.Seconds()*1000, "ms/pruning-commit")
		requireSuccess(l.database.close())
		l, err = Open(directory, Options{Retention: time.Hour})
		requireSuccess(err)
		time.Sleep(5 * time.Second) // for a compaction
		reportState("pruned")
		requireSuccess(l.Close())
	}
}

func (l *Ledger) stopWriter() {
	close(l.stop)
	l.writer.Wait()
}
