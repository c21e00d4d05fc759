package linkability

import (
	"slices"

	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
	"github.com/baltra/dasnet/internal/server/recovery"
	"github.com/baltra/dasnet/internal/square"
)

func describeUpload(upload onion.Upload) Item {
	return Item{Tag: ComputeTag(upload.Layer), Block: ComputeTag(upload.HeaderHash[:])}
}

// describeUploads decrypts the layers of a frame that are sealed to this relay, if any.
func (m *recordingMesh) describeUploads(observed Observation, payload []byte) []Item {
	uploads, _ := relayproto.DecodeUploads(payload)
	received := mapSlice(uploads, func(upload onion.Upload) onion.ReceivedUpload {
		return onion.ReceivedUpload{Upload: upload, PreviousHop: observed.PeerIndex}
	})
	var results []onion.OpenedUpload
	switch observed.Kind {
	case MiddleReceivedUploads:
		results = onion.OpenMiddleUploads(m.runtime.Network, m.runtime.Key, received)
	case ExitReceivedUploads:
		results = onion.OpenExitUploads(m.runtime.Key, received)
	}
	items := mapSlice(uploads, describeUpload)
	for index, opened := range results {
		if opened.Err == nil {
			items[index].InnerTag, items[index].ExitIndex = ComputeTag(opened.Content), opened.ExitIndex
		}
	}
	return items
}

func (m *recordingMesh) recordRelease(encodedRequest, encodedReply []byte) {
	// The relay has accepted the request and encoded the reply.
	request, _ := recovery.DecodeCallRequest(encodedRequest)
	reply, _ := recovery.DecodeCallReply(encodedReply)
	if len(reply.Cells) == 0 {
		return
	}
	hash, geometry := request.Header.Hash(), request.Header.Commitment.Geometry()
	block, observed := ComputeTag(hash[:]), Observation{Kind: ExitReleasedCells, Height: request.Header.Height}
	for encoded := range slices.Chunk(reply.Cells, geometry.ProvenCellSize()) {
		cell, _ := square.DecodeProvenCell(geometry, encoded) // The relay has verified the cell.
		observed.Items = append(observed.Items, Item{
			Tag: ComputeTag(encoded), Block: block,
			ShardIndex: cell.Row / geometry.RowsPerShard(), CellIndex: cell.Row*geometry.Width() + cell.Column,
		})
	}
	m.log.add(observed, nil)
}
