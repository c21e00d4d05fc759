package linkability

import (
	"bytes"
	"context"
	"encoding/gob"
	"io"
	"os"
	"slices"
	"testing"

	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
)

// logRequester answers from a log until requestCount is exhausted, and then fails like a closed link.
type logRequester struct {
	log          *observationLog
	requestCount int
}

func (r *logRequester) Request(
	ctx context.Context, from roster.NodeID, _ transport.Kind, payload []byte, _ int,
) ([]byte, error) {
	if r.requestCount--; r.requestCount < 0 {
		return nil, io.ErrUnexpectedEOF
	}
	return r.log.handleRead(ctx, from, payload)
}

// writeLog starts a process's file and flushes one observation, larger than a chunk, for each height.
func writeLog(t *testing.T, directory string, heights ...uint64) *observationLog {
	t.Helper()
	log, err := openLog(directory)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { log.file.Close() })
	for _, height := range heights {
		log.add(Observation{Height: height}, func() []Item { return []Item{{Seeds: make([]byte, maxChunkSize)}} })
		if err := log.flush(); err != nil {
			t.Fatal(err)
		}
	}
	return log
}

func TestDownloadSpansRestartsAndSkipsTornBatch(t *testing.T) {
	directory := t.TempDir()
	if err := os.Truncate(writeLog(t, directory, 1, 2).file.Name(), maxChunkSize*3/2); err != nil {
		t.Fatal(err)
	}
	writeLog(t, directory)
	var heights []uint64
	err := downloadLog(t.Context(), &logRequester{writeLog(t, directory, 3, 4), 100}, 0, func(observed Observation) {
		heights = append(heights, observed.Height)
	})
	if expected := []uint64{1, 3, 4}; err != nil || !slices.Equal(heights, expected) {
		t.Fatalf("heights %v and error %v, expected %v", heights, err, expected)
	}
}

func TestDownloadFailsWhenLinkCloses(t *testing.T) {
	if downloadLog(t.Context(), &logRequester{writeLog(t, t.TempDir(), 1, 2), 1}, 0, func(Observation) {}) == nil {
		t.Fatal("a partial download succeeded")
	}
}

func FuzzLogBuildsView(f *testing.F) {
	var file bytes.Buffer
	encoder := gob.NewEncoder(&file)
	for kind := RelayStarted; kind <= RelayReleasedCells; kind++ {
		items := []Item{{Tag: 1, Seeds: make([]byte, 16)}}
		if err := encoder.Encode([]Observation{{Kind: kind, Time: 1, Items: items}}); err != nil {
			f.Fatal(err)
		}
	}
	f.Add(file.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		builder := newViewBuilder(0, func(string, history.Time) (nodeID, bool) { return 0, true })
		if decodeObservations(bytes.NewReader(data), builder.addObservation) == nil {
			t.Fatal("decoding ended without an error or the end of the file")
		}
	})
}
