package adversary

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"

	"github.com/baltra/dasnet/internal/protocol/lightproto"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/square"
)

// uploadGarbage answers every recovery call with 32 invalid uploads of the right size.
func (c *client) uploadGarbage(context.Context) (err error) {
	for err == nil {
		var calls []*lightproto.RecoveryCall
		calls, err = waitForMessage[*lightproto.RecoveryCall](c)
		for _, call := range calls {
			for uploads := range slices.Chunk(c.forgeUploads(call.Blocks), onion.MaxCalledBlockCount/len(call.Blocks)) {
				err = cmp.Or(err, sendMessages(c, uploads...))
			}
		}
	}
	return err
}

// forgeUploads seals random cells with valid coordinates, which would displace the true
// cells if a pool deduplicated first. It corrupts the middle's layer of every fourth upload.
func (c *client) forgeUploads(blocks onion.CalledBlocks) (uploads []*lightproto.Upload) {
	for uploadIndex := range square.ShardCount {
		cells, path := make([][]byte, len(blocks)), c.drawPath()
		for index, block := range blocks {
			width := max(c.geometries[block.HeaderHash].Width(), square.ShardCount) // No square is narrower.
			cells[index] = generateBytes(block.CellSize)
			copy(cells[index], square.ProvenCell{Row: rand.IntN(width), Column: rand.IntN(width)}.Append(nil))
		}
		upload := onion.SealUpload(c.network, path, blocks, cells)
		if uploadIndex%4 == 0 {
			upload.Layer[rand.IntN(len(upload.Layer))] ^= 1
		}
		uploads = append(uploads, &lightproto.Upload{MiddleIndex: path.Middle, Upload: upload})
	}
	return uploads
}
