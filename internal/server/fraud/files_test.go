package fraud

import (
	"maps"
	"os"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/internal/server/service/servicetest"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/transport/transporttest"
)

func newConfig(t *testing.T) Config {
	network, keys := rostertest.NewNetwork(t, 6, 6)
	runtime := servicetest.NewRuntime(t, transporttest.NewHub(network), network, keys[roster.NodeID{Role: roster.RoleRelay}], t.TempDir())
	records, err := ledger.Open(t.TempDir(), ledger.Options{Retention: network.Retention})
	requireNoError(t, err)
	t.Cleanup(func() { _ = records.Close() })
	return Config{Runtime: runtime, Ledger: records}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newLargestHeader(height uint64) header.Header {
	return header.Header{Height: height, Commitment: square.Commitment{BlockLength: square.MaxBlockLength}}
}

// saveAt is saveMisencoded under a clock that is offset from the real one.
func (f *Files) saveAt(rejected header.Header, offset time.Duration) {
	f.Runtime.Now = func() time.Time { return time.Now().Add(offset) }
	f.saveMisencoded(rejected)
	f.Runtime.Now = time.Now
}

func TestOnlyAnIntactAndRecentFileShowsAnIncorrectEncoding(t *testing.T) {
	f, saved, other := &Files{Config: newConfig(t)}, newLargestHeader(1), newLargestHeader(2)
	f.saveMisencoded(saved)
	path := f.getMisencodedPath(saved.Hash().String())
	data, err := os.ReadFile(path)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(f.getMisencodedPath(other.Hash().String()), data, 0o600))
	if !f.IsMisencoded(saved.Hash()) || f.IsMisencoded(other.Hash()) {
		t.Error("expected only the saved header to be mis-encoded")
	}
	data[len(data)-5] ^= 1
	requireNoError(t, os.WriteFile(path, data, 0o600))
	if f.IsMisencoded(saved.Hash()) {
		t.Error("a corrupt file was accepted")
	}
	f.saveAt(saved, -f.Runtime.Network.Retention)
	pending := f.PruneMisencoded()
	if entries, err := os.ReadDir(f.getMisencodedPath("")); err != nil || len(pending)+len(entries) > 0 {
		t.Errorf("%d headers, %d files and error %v after the retention, expected none", len(pending), len(entries), err)
	}
}

func TestOnlyTheNewestPendingRowFilesAreRetainedAndLoaded(t *testing.T) {
	f := &Files{Config: newConfig(t)}
	requireNoError(t, os.MkdirAll(f.getRowFilePath(""), 0o700))
	for height := uint64(1); height <= 4; height++ {
		rejected := newLargestHeader(height)
		if height < 4 { // The last header needs no votes.
			f.saveAt(rejected, time.Duration(height)*time.Second)
		}
		requireNoError(t, os.WriteFile(f.getRowFilePath(rejected.Hash().String()), []byte{rowFileVersion, byte(height)}, 0o600))
	}
	loaded := map[uint64]string{}
	f.LoadRows(func(rejected header.Header, encodedRows []byte) bool {
		loaded[rejected.Height] = string(encodedRows)
		return true
	})
	newest := newLargestHeader(3).Hash().String()
	if entries, err := os.ReadDir(f.getRowFilePath("")); err != nil || len(entries) != 1 || entries[0].Name() != newest {
		t.Errorf("files %v and error %v, expected only %s", entries, err, newest)
	}
	if expected := map[uint64]string{3: "\x03"}; !maps.Equal(loaded, expected) {
		t.Errorf("loaded %v, expected %v", loaded, expected)
	}
}
