package dispersal

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/baltra/dasnet/internal/base/atomicfile"
	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/server/headersync"
	"github.com/baltra/dasnet/internal/server/service"
)

const (
	digestFileName    = "roster-digest"
	digestFileVersion = 1
)

func getDigestPath(runtime *service.Runtime) string {
	return filepath.Join(runtime.DataDirectory, digestFileName)
}

// checkRoster fails if the stored records were certified under another roster.
func (r *Replica) checkRoster() error { return CheckRosterDigest(r.runtime, r.verifyNewestRecords) }

// CheckRosterDigest fails if the data directory was filled under another roster. verifyContent decides if no digest is stored.
func CheckRosterDigest(runtime *service.Runtime, verifyContent func() error) error {
	data, err := os.ReadFile(getDigestPath(runtime))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	reader := wire.NewCheckedReader(data)
	reader.ExpectVersion(digestFileVersion)
	stored := roster.ReadDigest(reader)
	if reader.Finish() == nil {
		err = runtime.Network.ComputeDigest().Compare(stored, "the data directory")
	} else {
		err = verifyContent()
	}
	if err != nil {
		return fmt.Errorf("%w; its blocks would be unreadable, so restore the previous network file: "+
			"other keys need a network with another name, and another data directory than %s", err, runtime.DataDirectory)
	}
	return nil
}

// verifyNewestRecords substitutes for a missing or corrupt digest file.
func (r *Replica) verifyNewestRecords() error {
	network, head := r.runtime.Network, r.ledger.Head()
	for _, record := range r.ledger.List(head-min(head, headersync.TipHeightCount), head, dispersalproto.MaxInventoryCount) {
		if record.Certificate == nil {
			continue
		}
		err := cmp.Or(record.Header.Verify(network), record.Certificate.Verify(network, record.Header.Hash()))
		if err != nil {
			return fmt.Errorf("%w: height %d of the data directory is invalid under the local file: %w",
				roster.ErrMismatch, record.Header.Height, err)
		}
	}
	return nil
}

// SaveRosterDigest is called after catch-up, when peers have confirmed the
// roster. A start with a wrong network file therefore leaves no trace.
func SaveRosterDigest(runtime *service.Runtime) {
	data := wire.AppendChecksum(runtime.Network.ComputeDigest().Append([]byte{digestFileVersion}))
	if err := atomicfile.Write(getDigestPath(runtime), data, 0o600); err != nil {
		runtime.Logger.Warn("cannot save the roster digest", "error", err)
	}
}
