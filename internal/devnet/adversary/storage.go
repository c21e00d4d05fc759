package adversary

import (
	"context"

	"github.com/baltra/dasnet/internal/node/storage"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/server/service"
)

// runStorage runs a storage node that signs any header on the producer's
// request, without its block, and then does nothing else for that block.
func runStorage(ctx context.Context, runtime *service.Runtime) error {
	mesh := &censoredMesh{Mesh: runtime.Mesh}
	runtime.Mesh = mesh
	handleNotices(mesh, func(received notice) (votes []byte, _ error) {
		for _, record := range received.records {
			mesh.censorHeader(record.Header)
			vote := header.SignVote(runtime.Key, record.Header.Hash())
			votes = append(votes, vote[:]...)
		}
		return votes, nil
	})
	return storage.Run(ctx, runtime, storage.Options{})
}
