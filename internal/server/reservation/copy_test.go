package reservation

import (
	"context"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/internal/transport"
)

// peerMesh sends every request to serveCopy of peer.
type peerMesh struct {
	transport.Mesh
	peer      *server
	replySize int
}

func (*peerMesh) HandleRequest(transport.Kind, transport.RequestOptions, transport.RequestHandler) {}

func (m *peerMesh) Request(ctx context.Context, to roster.NodeID, _ transport.Kind, payload []byte, _ int) ([]byte, error) {
	reply, err := m.peer.serveCopy(ctx, to, payload)
	m.replySize = len(reply)
	return reply, err
}

func TestCopierListsThePeersValidRecordsWithoutReservingTheirHeights(t *testing.T) {
	network, keys := rostertest.NewNetwork(t, 6, roster.MinRelayCount)
	signRecord := func(height uint64, hash header.Hash) Record {
		return Record{Height: height, Hash: hash, Time: time.UnixMilli(1)}.Sign(network, keys[roster.NodeID{Role: roster.RoleProducer}])
	}
	own, conflicting, forged := signRecord(1, header.Hash{1}), signRecord(1, header.Hash{2}), signRecord(2, header.Hash{3})
	forged.Height++
	superseded := own
	own.IsDelivered = true
	own = own.Sign(network, keys[roster.NodeID{Role: roster.RoleProducer}])
	for name, directory := range map[string]string{"Writable": t.TempDir(), "Unwritable": filepath.Join(t.TempDir(), "absent")} {
		t.Run(name, func(t *testing.T) {
			mesh := &peerMesh{}
			config := Config{
				Network: network, DataDirectory: t.TempDir(), Logger: discardLogger, IsCurrent: func() bool { return false },
			}
			mesh.peer = Serve(mesh, config).server
			requireNoError(t, mesh.peer.table.WriteRecords([]Record{superseded, conflicting, forged}))
			config.DataDirectory = t.TempDir()
			copier := Serve(mesh, config)
			copier.server.copies = openCopyTable(directory, discardLogger)
			requireNoError(t, copier.server.table.WriteRecords([]Record{own}))

			if copier.CopyRecords(t.Context(), roster.NodeID{}, true) == nil {
				t.Error("a peer that is not current answered with mustBeCurrent")
			}
			for _, expectedCount := range []int{3, 2} {
				requireNoError(t, copier.CopyRecords(t.Context(), roster.NodeID{}, false))
				if mesh.replySize != getListSize(expectedCount) {
					t.Errorf("the reply has %d bytes, expected %d records", mesh.replySize, expectedCount)
				}
			}
			if listed := copier.server.listRecords(0); len(listed) != 2 || !slices.Contains(listed, own) || !slices.Contains(listed, conflicting) {
				t.Errorf("records are %+v, expected both of height 1", listed)
			}
			if !copier.server.hasConflict(conflicting) || copier.server.hasConflict(superseded) {
				t.Error("a copied record changed the reserved header of height 1")
			}
		})
	}
}
