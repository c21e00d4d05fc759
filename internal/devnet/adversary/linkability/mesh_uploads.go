package linkability

import (
	"slices"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/onion"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
	"github.com/baltra/dasnet/internal/server/recovery"
	"github.com/baltra/dasnet/internal/square"
)

// describeUpload returns one item for each block of upload.
func describeUpload(upload onion.Upload) []Item {
	// A middle may erase slots, so only the key identifies a layer.
	key := ComputeTag(upload.Layer[:min(len(upload.Layer), len(onion.EncapsulatedKey{}))])
	return mapSlice(upload.Blocks, func(called onion.CalledBlock) Item {
		block := ComputeTag(called.HeaderHash[:])
		return Item{Tag: key ^ block, KeyTag: key, Block: block}
	})
}

// describeUploads decrypts the layers of a frame that are sealed to this relay, if any.
func (m *recordingMesh) describeUploads(observed Observation, payload []byte) (items []Item) {
	uploads, _ := relayproto.DecodeUploads(payload)
	keys := onion.NewKeyCache(m.runtime.Network, m.runtime.Key.Onion, 0)
	for _, upload := range uploads {
		slots := describeUpload(upload)
		switch observed.Kind {
		case MiddleReceivedUploads:
			exitIndex, inner, _ := keys.OpenMiddleUpload(upload, observed.PeerIndex)
			for index, innerSlot := range describeUpload(inner) {
				slots[index].InnerTag, slots[index].ExitIndex = innerSlot.Tag, exitIndex
			}
		case ExitReceivedUploads:
			cells, _ := keys.OpenExitUpload(upload, observed.PeerIndex)
			for index, cell := range cells {
				slots[index].InnerTag = ComputeTag(cell)
			}
		}
		items = append(items, slots...)
	}
	return items
}

func (m *recordingMesh) recordRelease(encodedRequest, encodedReply []byte) {
	// The relay has accepted the request and encoded the reply.
	request, _ := recovery.DecodeCallRequest(encodedRequest)
	reply, _ := recovery.DecodeCallReply(encodedReply)
	m.calledHeaders.LoadOrStore(request.Header.Hash(), request.Header)
	m.recordCells(Observation{Kind: RelayReleasedCells}, request.Header, reply.Cells)
}

func (m *recordingMesh) recordScatter(observed Observation, payload []byte) {
	message, _ := recovery.DecodeScatter(payload) // The relay has encoded it.
	if called, found := m.calledHeaders.Load(message.HeaderHash); found {
		m.recordCells(observed, called.(header.Header), message.Cells)
	}
}

func (m *recordingMesh) recordCells(observed Observation, called header.Header, cells []byte) {
	if len(cells) == 0 {
		return
	}
	hash, geometry := called.Hash(), called.Commitment.Geometry()
	block := ComputeTag(hash[:])
	observed.Height = called.Height
	for encoded := range slices.Chunk(cells, geometry.ProvenCellSize()) {
		cell, _ := square.DecodeProvenCell(geometry, encoded) // The relay has verified the cell.
		observed.Items = append(observed.Items, Item{
			Tag: ComputeTag(encoded), Block: block,
			ShardIndex: cell.Row / geometry.RowsPerShard(), CellIndex: cell.Row*geometry.Width() + cell.Column,
		})
	}
	m.log.add(observed, nil)
}
