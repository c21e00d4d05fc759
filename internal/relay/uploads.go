package relay

import (
	"bytes"
	"slices"

	"github.com/baltra/dasnet/internal/header"
	"github.com/baltra/dasnet/internal/lightproto"
	"github.com/baltra/dasnet/internal/relayproto"
	"github.com/baltra/dasnet/internal/transport"
)

func (e *entry) queueUpload(c *client, upload *lightproto.Upload) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	circuit := c.circuits[upload.CircuitID]
	if circuit == nil || circuit.middleID == 0 || len(e.links[circuit.middleIndex].uploads) >= e.getUploadQuota() {
		e.runtime.CountDrop("upload_refused")
		return
	}
	link := &e.links[circuit.middleIndex]
	link.uploads = append(link.uploads, relayproto.Upload{CircuitID: circuit.middleID, Packet: bytes.Clone(upload.Packet)})
	e.hasUploads.notify()
}

func (e *entry) flushUploads() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for middleIndex := range e.links {
		e.sendUploads(middleIndex, relayproto.KindMiddleUploads, e.links[middleIndex].uploads)
		e.links[middleIndex].uploads = nil
	}
}

func (x *exit) handleUploads(middleIndex int, uploads []relayproto.Upload) {
	link := &x.middles[middleIndex]
	for _, upload := range uploads {
		link.mutex.Lock()
		circuit := link.byID[upload.CircuitID]
		link.mutex.Unlock()
		if circuit == nil {
			x.runtime.CountDrop("upload_refused")
			continue
		}
		const hashSize = len(header.Hash{})
		payload, err := circuit.key.OpenUpload(upload.Packet)
		if err != nil || len(payload) < hashSize || x.addUpload(header.Hash(payload), payload[hashSize:]) != nil {
			x.runtime.CountDrop("upload_refused")
		}
	}
}

// sendUploads shuffles uploads and sends them.
func (p *peers) sendUploads(relayIndex int, kind transport.Kind, uploads []relayproto.Upload) {
	shuffle(uploads)
	for batch := range slices.Chunk(uploads, relayproto.MaxBatchLength) {
		p.send(relayIndex, kind, relayproto.EncodeUploads(batch))
	}
}

// getUploadQuota returns how many recovery uploads may be queued for or from one peer.
func (p *peers) getUploadQuota() int { return 128 * 1024 / p.relayCount() }
