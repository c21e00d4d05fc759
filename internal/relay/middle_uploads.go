package relay

import (
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/relayproto"
)

// uploadHoldTimeout is how long an upload waits for this relay to receive the recovery call itself.
const uploadHoldTimeout = 10 * time.Second

type heldUpload struct {
	circuit  *middleCircuit
	packet   []byte
	deadline time.Time
}

func (m *middle) handleUploads(entryIndex int, uploads []relayproto.Upload) {
	deadline := time.Now().Add(uploadHoldTimeout)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	link := &m.entries[entryIndex]
	for _, upload := range uploads {
		circuit := link.circuits[upload.CircuitID]
		if circuit == nil || circuit.exitID == 0 || len(link.uploads) >= m.getUploadQuota() {
			m.runtime.CountDrop("upload_refused")
			continue
		}
		counter, packet, err := circuit.key.OpenUpload(upload.Packet)
		if err != nil || counter <= circuit.uploadCount {
			m.runtime.CountDrop("upload_invalid_or_replayed")
			continue
		}
		circuit.uploadCount = counter
		link.uploads = append(link.uploads, heldUpload{circuit, packet, deadline})
		m.hasUploads.notify()
	}
}

// flushUploads forwards uploads only during a recovery. Otherwise an entry could
// call a single light node, and a colluding exit would see whose circuit answers.
func (m *middle) flushUploads() {
	isRecovering, now := m.isRecovering(), time.Now()
	batches := make([][]relayproto.Upload, len(m.exits))
	m.mutex.Lock()
	for index := range m.entries {
		m.entries[index].uploads = slices.DeleteFunc(m.entries[index].uploads, func(held heldUpload) bool {
			if isRecovering {
				exitIndex := held.circuit.exitIndex
				batches[exitIndex] = append(batches[exitIndex], relayproto.Upload{CircuitID: held.circuit.exitID, Packet: held.packet})
				return true
			}
			m.hasUploads.notify()
			return now.After(held.deadline)
		})
	}
	m.mutex.Unlock()
	for exitIndex, batch := range batches {
		m.sendUploads(exitIndex, relayproto.KindExitUploads, batch)
	}
}
