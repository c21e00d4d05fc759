package dispersal

import (
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/blockcache"
	"github.com/baltra/dasnet/internal/server/broadcast"
	"github.com/baltra/dasnet/internal/server/peerset"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/transport"
)

// Sender is a broadcast.Sender that also confirms headers and greets new links. It is safe for concurrent use.
type Sender struct {
	*broadcast.Sender
	runtime *service.Runtime
	peers   peerset.Set

	missedRenewals renewalQueues

	mutex         sync.Mutex
	jointRecord   ledger.Record // see RefreshJointCertificate; zero if none
	jointStoredAt time.Time
	// firstDispersals holds the times of the latest calls of Disperse with attempt 0.
	firstDispersals map[header.Hash]time.Time
}

// NewSender is broadcast.NewSender.
func NewSender(runtime *service.Runtime, onCertificate func(header.Header, header.Certificate)) *Sender {
	s := &Sender{
		Sender: broadcast.NewSender(runtime, onCertificate), runtime: runtime, peers: peerset.New(runtime.Mesh, runtime.Network),
		firstDispersals: make(map[header.Hash]time.Time), jointRecord: loadJointRecord(runtime), jointStoredAt: loadJointTime(runtime),
		missedRenewals: newRenewalQueues(runtime.Network),
	}
	blockcache.ReserveFirstBuffers(runtime)
	runtime.Mesh.OnLinkChange(s.sendLatestCertificates)
	return s
}

// Disperse is broadcast.Sender.Disperse.
func (s *Sender) Disperse(blockHeader header.Header, extended *square.Square, attempt int) {
	if attempt == 0 {
		s.mutex.Lock()
		s.recordFirstDispersalLocked(blockHeader.Hash())
		s.mutex.Unlock()
	}
	s.Sender.Disperse(blockHeader, extended, attempt)
}

// sendLatestCertificates lets servers that all lost their disks accept the next height.
func (s *Sender) sendLatestCertificates(peer roster.NodeID, connected bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if connected && s.canSendJointRecordLocked() {
		s.runtime.Mesh.Send(peer, KindRecord, transport.PriorityHigh, EncodeRecord(s.jointRecord))
	}
	if latest := s.GetLatestCertificate(); connected && latest.Certificate != nil {
		s.runtime.Mesh.Send(peer, KindRecord, transport.PriorityHigh, EncodeRecord(latest))
	}
}
