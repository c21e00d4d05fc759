package headersync

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/base/atomicfile"
	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/server/inspection"
)

const (
	headLogFileName, headLogVersion = "head-log", 1
	headSampleSize                  = 8 + 8
	// A retention period has up to headSampleCount samples, at least minHeadSampleInterval apart.
	headSampleCount, minHeadSampleInterval = 64, time.Second
)

// headSample is a storage node's head at a wall-clock time at which it was current.
type headSample struct {
	time time.Time
	head uint64
}

// headLog dates blocks for audits. Headers have no time, and a ledger's ages restart with a new disk and pause during a downtime.
// The samples are in ascending order of time, and a headLog is immutable.
type headLog []headSample

func getHeadSampleInterval(retention time.Duration) time.Duration {
	return max(retention/headSampleCount, minHeadSampleInterval)
}

// getAgeBounds leaves a margin of one interval for storage nodes that learned of a certificate earlier than this one.
func (l headLog) getAgeBounds(now time.Time, retention time.Duration) inspection.AgeBounds {
	bounds := inspection.AgeBounds{UndatedHeight: header.MaxHeight}
	for _, sample := range l {
		switch age := now.Sub(sample.time); {
		case age >= retention:
			bounds.ExpiredHeight = sample.head
		case age >= 0 && age <= retention-getHeadSampleInterval(retention):
			bounds.UndatedHeight = sample.head
			return bounds
		}
	}
	return bounds
}

// addSample keeps one sample that is older than retention, and none that the clock has gone back from.
func (l headLog) addSample(added headSample, retention time.Duration) headLog {
	samples := slices.DeleteFunc(slices.Clone(l), func(sample headSample) bool { return sample.time.After(added.time) })
	for len(samples) > 1 && added.time.Sub(samples[1].time) >= retention {
		samples = samples[1:]
	}
	if len(samples) > 0 && added.time.Sub(samples[len(samples)-1].time) < getHeadSampleInterval(retention)/2 {
		return samples // Frequent restarts do not lengthen the log.
	}
	return append(samples, added)
}

func (l headLog) encode() []byte {
	return wire.AppendChecksum(wire.AppendList([]byte{headLogVersion}, l, func(sample headSample, dst []byte) []byte {
		return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(dst, uint64(sample.time.UnixMilli())), sample.head)
	}))
}

// decodeHeadLog returns an empty log for invalid data.
func decodeHeadLog(data []byte) headLog {
	reader := wire.NewCheckedReader(data)
	reader.ExpectVersion(headLogVersion)
	samples := wire.ReadList(reader, headSampleSize, func(reader *wire.Reader) headSample {
		return headSample{time.UnixMilli(int64(reader.ReadUint64())), reader.ReadUint64()}
	})
	if reader.Finish() != nil {
		return nil
	}
	return samples
}

func (s *Syncer) getAgeBounds() inspection.AgeBounds {
	return s.headLog.Load().getAgeBounds(s.Runtime.Now(), s.Runtime.Network.Retention)
}

func (s *Syncer) getHeadLogPath() string {
	return filepath.Join(s.Runtime.DataDirectory, headLogFileName)
}

func (s *Syncer) loadHeadLog() {
	data, _ := os.ReadFile(s.getHeadLogPath())
	s.headLog.Store(new(decodeHeadLog(data)))
}

// recordHeads runs on storage nodes. It writes the log only with its first sample and after a new head.
func (s *Syncer) recordHeads() {
	ctx, retention, warning := s.Tasks.Context(), s.Runtime.Network.Retention, rate.Sometimes{First: 1}
	savedHead := header.MaxHeight
	for isRunning := timing.WaitForSignal(ctx, s.Ready()); isRunning; isRunning = timing.Sleep(ctx, getHeadSampleInterval(retention)) {
		sample := headSample{s.Runtime.Now().Round(0), s.Ledger.Head()}
		if !s.IsCurrent() {
			continue
		}
		samples := s.headLog.Load().addSample(sample, retention)
		if s.headLog.Store(&samples); sample.head == savedHead {
			continue
		}
		if err := atomicfile.Write(s.getHeadLogPath(), samples.encode(), 0o600); err != nil {
			warning.Do(func() { s.Runtime.Logger.Warn("cannot save the head log", "path", s.getHeadLogPath(), "error", err) })
		} else {
			savedHead = sample.head
		}
	}
}
