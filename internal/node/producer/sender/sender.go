// Package sender disperses a producer's blocks, and keeps the certificates with which servers that
// lost their disks accept its next height.
package sender

import (
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/blockcache"
	"github.com/baltra/dasnet/internal/server/broadcast"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/transport"
)

// Sender is a broadcast.Sender that also sends its latest certificates on each new link. It is safe for concurrent use.
type Sender struct {
	*broadcast.Sender
	runtime *service.Runtime

	mutex         sync.Mutex
	jointRecord   ledger.Record // see RefreshJointCertificate; zero if none
	jointStoredAt time.Time
}

// New is broadcast.NewSender.
func New(runtime *service.Runtime, onCertificate func(header.Header, header.Certificate)) *Sender {
	s := &Sender{
		Sender: broadcast.NewSender(runtime, onCertificate), runtime: runtime,
		jointRecord: loadJointRecord(runtime), jointStoredAt: loadJointTime(runtime),
	}
	blockcache.ReserveFirstBuffers(runtime)
	runtime.Mesh.OnLinkChange(s.sendLatestCertificates)
	return s
}

// sendLatestCertificates lets servers that all lost their disks accept the next height.
func (s *Sender) sendLatestCertificates(peer roster.NodeID, connected bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if connected && s.canSendJointRecordLocked() {
		s.runtime.Mesh.Send(peer, dispersalproto.KindRecord, transport.PriorityHigh, dispersalproto.EncodeRecord(s.jointRecord))
	}
	if latest := s.GetLatestCertificate(); connected && latest.Certificate != nil {
		s.runtime.Mesh.Send(peer, dispersalproto.KindRecord, transport.PriorityHigh, dispersalproto.EncodeRecord(latest))
	}
}
