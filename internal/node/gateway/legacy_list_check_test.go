package gateway

import (
	"net/http"
	"strings"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
	"github.com/baltra/dasnet/internal/store/archive"
)

func TestOmittedLegacyCommitmentIsReportedWhenItsLookupFails(t *testing.T) {
	for _, areServersDown := range []bool{false, true} {
		runArchiveTest(t, func(t *testing.T, f *archiveFixture) {
			f.Network.LegacyCommitments = roster.NoLegacyCommitments
			omittedPath := formatLegacyPath(1, f.addBlock(1).Hash())
			f.PruneThrough(1)
			if areServersDown {
				f.SetFault(retrievaltest.FaultCrashed, f.Servers...)
			}
			source := f.newSource(true)
			source.archive = archive.New(&damagedStore{Store: f, keyPart: "-", readErr: archive.ErrUnavailable}, source.fetcher.Chain)
			reply := f.newGateway(source)(omittedPath)
			const expected = "invalid under this network file"
			if reason := reply.Header().Get("Dasnet-Error"); reply.Code != http.StatusServiceUnavailable || !strings.Contains(reason, expected) {
				t.Errorf("areServersDown %v: reply is %d %q, expected 503 with %q", areServersDown, reply.Code, reason, expected)
			}
		})
	}
}
