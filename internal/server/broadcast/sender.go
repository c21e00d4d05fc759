// Package broadcast is the producer's side of dispersal. It assigns the half-rows of each block to storage
// nodes, which forward them to every server, and keeps as many blocks in flight as the servers' credit allows.
// docs/formats/dispersal.md specifies the protocol.
package broadcast

import (
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/server/peerset"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/transport"
)

const (
	// announcerCount forwarders send the shard roots to every server, in the write of their rows.
	announcerCount = 4
	// rootListFanout is the number of storage nodes, and of relays, that get the
	// root list. It is needed only to prove fraud, and one prover is enough.
	rootListFanout = 8

	// While no link has changed, a block's rows are more likely late than lost. A retry
	// renews their repair budget only after a delay that doubles within these limits.
	minRenewalDelay = 8 * time.Second
	maxRenewalDelay = 32 * time.Second
)

// Sender broadcasts the producer's blocks. It is safe for concurrent use.
type Sender struct {
	runtime       *service.Runtime
	peers         peerset.Set
	onCertificate func(header.Header, header.Certificate)
	// OnOtherCertificate, if set before the mesh starts, makes the Sender record the certificates of other producers' blocks.
	// It receives each verified header that raises the latest certificate above previousHeight.
	OnOtherCertificate func(certified header.Header, previousHeight uint64)

	mutex                sync.Mutex
	window               window
	latest               ledger.Record // highest certified; zero if none
	forwarders           forwarderTable
	highestStartedHeight uint64
}

// outgoingBlock is one uncertified block.
type outgoingBlock struct {
	encodedBlock // its rows are nil after eviction
	repairState
	hash header.Hash
	// record and rootList are the payloads of each attempt.
	record, rootList []byte

	// sequence is that of its echo requests, once it has started.
	sequence  uint64
	phase     phase
	creditors roster.NodeSet // the storage nodes that have returned its credit
}

// NewSender registers the producer's handlers on runtime.Mesh. onCertificate is
// called once per dispersed header with a verified certificate, on a link's
// reader goroutine.
func NewSender(runtime *service.Runtime, onCertificate func(header.Header, header.Certificate)) *Sender {
	s := &Sender{
		runtime: runtime, peers: peerset.New(runtime.Mesh, runtime.Network), onCertificate: onCertificate,
		window: newWindow(runtime.Network), forwarders: newForwarderTable(runtime.Network),
	}
	runtime.Mesh.Handle(dispersalproto.KindRecord, dispersalproto.MaxRecordMessageSize, s.handleRecord)
	runtime.Mesh.Handle(dispersalproto.KindStallReport, dispersalproto.MaxRowSelectionSize, s.handleStallReport)
	runtime.Mesh.Handle(dispersalproto.KindBlockCredit, dispersalproto.HashMessageSize, dispersalproto.NewHashHandler(s.handleBlockCredit))
	runtime.Mesh.Handle(dispersalproto.KindRelayCredit, dispersalproto.RelayCreditSize, s.handleRelayCredit)
	runtime.Mesh.Handle(dispersalproto.KindEchoReply, dispersalproto.EchoSize, s.handleEchoReply)
	runtime.Mesh.OnLinkChange(s.handleLinkChange)
	return s
}

// Disperse assigns the block's half-rows to the connected storage nodes, once it fits the window.
// An attempt above 0 announces the header to every server, and sends rows only after reports of
// a stall, unless the Sender no longer has them. Disperse does not block, and does not use extended
// after it returns. It drops a block that exceeds the queue; IsWaiting is then false.
func (s *Sender) Disperse(blockHeader header.Header, extended *square.Square, attempt int) {
	if attempt > 0 && s.repeatAttempt(blockHeader.Hash()) {
		return
	}
	block := &outgoingBlock{
		encodedBlock: encodeBlock(s.runtime.Network, blockHeader, extended),
		repairState:  repairState{reportCounts: map[roster.NodeID]int{}, renewalDelay: minRenewalDelay, isRetry: attempt > 0},
		hash:         blockHeader.Hash(),
		record:       dispersalproto.EncodeRecord(ledger.Record{Header: blockHeader, ShardRoots: new(extended.RootList().ShardRoots())}),
		rootList:     dispersalproto.EncodeRootList(blockHeader, extended.RootList()),
		creditors:    roster.NodeSet{},
	}
	s.updateWindow(func(time.Time) {
		if !s.window.addBlock(block) {
			s.runtime.CountDrop("outgoing_block_limit")
		}
	})
}

// IsQueued reports whether the block's broadcast has yet to begin.
func (s *Sender) IsQueued(hash header.Hash) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	block := s.window.findBlock(hash)
	return block != nil && block.phase == phaseQueued
}

// IsWaiting reports whether the block is queued, or in flight behind earlier blocks. A retry would then only add work.
func (s *Sender) IsWaiting(hash header.Hash) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.window.isWaiting(hash, time.Now())
}

// Cancel forgets a block that is abandoned, or whose certificate the caller has found, and frees its part of the window.
func (s *Sender) Cancel(hash header.Hash) {
	s.updateWindow(func(now time.Time) { s.window.removeBlock(hash, now) })
}

// SetLatestCertificate records a certified header, unless a higher one is known. Its signers are the preferred forwarders.
func (s *Sender) SetLatestCertificate(blockHeader header.Header, certificate header.Certificate) {
	s.updateWindow(func(now time.Time) { s.recordCertificateLocked(blockHeader, certificate, now) })
}

func (s *Sender) recordCertificateLocked(blockHeader header.Header, certificate header.Certificate, now time.Time) {
	if block := s.window.findBlock(blockHeader.Hash()); block != nil {
		s.forwarders.certifiedSequence = max(s.forwarders.certifiedSequence, block.sequence)
	}
	s.window.removeBlock(blockHeader.Hash(), now)
	s.forwarders.recordCertificate(blockHeader.Height, certificate)
	if blockHeader.Height > s.latest.Header.Height {
		s.latest = ledger.Record{Header: blockHeader, Certificate: certificate}
	}
}

// GetLatestCertificate returns the highest certified header with its certificate, or a zero record.
func (s *Sender) GetLatestCertificate() ledger.Record {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.latest
}

// updateWindow calls update under the mutex, and then starts the blocks that fit the window.
func (s *Sender) updateWindow(update func(now time.Time)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now, network := time.Now(), s.runtime.Network
	if s.window.setQuorum(network.CountNodes(roster.RoleStorage, s.runtime.Mesh.IsConnected) >= network.Quorum(), now) {
		time.AfterFunc(resumeDelay, func() { s.updateWindow(func(time.Time) {}) })
	}
	update(now)
	for block := s.window.startNextBlock(now); block != nil; block = s.window.startNextBlock(now) {
		s.sendBlockLocked(block, now)
	}
}

// sendBlockLocked writes only to the forwarders, which pass the header on, and to the holders of the root list.
func (s *Sender) sendBlockLocked(block *outgoingBlock, now time.Time) {
	s.runtime.RecordStage("dispersed", block.header.Height)
	forwarders, recipients := block.plan.assignRows(s.listCandidatesLocked(block)), roster.NodeSet{}
	s.highestStartedHeight = max(s.highestStartedHeight, block.header.Height)
	block.renewBudget(now)
	block.assignments, block.guaranteedRowCount = make([]assignment, len(block.rows)), block.plan.countGuaranteedRowsOf(forwarders)
	for position, forwarder := range forwarders {
		block.assignments[position], recipients[forwarder] = assignment{forwarder: forwarder, isLive: true, reporters: roster.NodeSet{}}, true
	}
	block.sequence = s.forwarders.startRound(recipients, now)
	echoRequest := dispersalproto.Echo{Sequence: block.sequence}.Encode()
	for index, assigned := range block.listShares(forwarders) {
		var flags dispersalproto.RowFlags
		if index < announcerCount {
			flags = dispersalproto.RowsAnnounced
		}
		s.runtime.Mesh.Send(assigned.forwarder, dispersalproto.KindRecord, transport.PriorityBatched, block.record)
		s.runtime.Mesh.Send(assigned.forwarder, dispersalproto.KindEchoRequest, transport.PriorityLowDeferred, echoRequest)
		block.sendShare(s.runtime, assigned, flags)
	}
	if block.isRetry {
		s.peers.SendControl(s.peers.ListConnected(), dispersalproto.KindRecord, block.record)
	}
	s.sendRootList(block)
}

// repeatAttempt returns false if the Sender lacks the block's rows.
func (s *Sender) repeatAttempt(hash header.Hash) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	block := s.window.findBlock(hash)
	if block == nil || block.rows == nil {
		return false
	}
	if now := time.Now(); block.phase != phaseQueued {
		if !now.Before(block.renewalTime) {
			block.isRetry = true
			block.renewBudget(now)
		}
		s.peers.SendControl(s.peers.ListConnected(), dispersalproto.KindRecord, block.record)
		s.sendRootList(block)
	}
	return true
}

func (s *Sender) sendRootList(block *outgoingBlock) {
	for _, node := range s.peers.SampleEachRole(rootListFanout) {
		s.runtime.Mesh.Send(node, dispersalproto.KindRootList, transport.PriorityLow, block.rootList)
	}
}

func (s *Sender) handleLinkChange(peer roster.NodeID, connected bool) {
	s.updateWindow(func(time.Time) {
		if peer.Role == roster.RoleRelay {
			s.window.setRelayCredit(peer, true)
			return
		}
		if peer.Role != roster.RoleStorage {
			return
		}
		for _, block := range s.window.blocks {
			if block.renewalTime = (time.Time{}); !connected && !s.window.hasQuorum {
				block.guaranteedRowCount = 0 // More than a third of the links have lost their rows.
			}
		}
		if s.forwarders.resetLink(peer); !connected && s.window.hasQuorum {
			s.failForwarderLocked(peer, nil)
			s.repairBlocksInFlightLocked()
		}
	})
}

func (s *Sender) handleBlockCredit(from roster.NodeID, hash header.Hash) {
	if from.Role == roster.RoleStorage {
		s.updateWindow(func(now time.Time) { s.window.addCredit(hash, from, now) })
	}
}

func (s *Sender) handleRelayCredit(from roster.NodeID, payload []byte) error {
	hasCredit, err := dispersalproto.DecodeRelayCredit(payload)
	if err == nil && from.Role == roster.RoleRelay {
		s.updateWindow(func(time.Time) { s.window.setRelayCredit(from, hasCredit) })
	}
	return err
}

func (s *Sender) handleRecord(_ roster.NodeID, payload []byte) error {
	record, err := dispersalproto.DecodeRecord(payload)
	if err != nil || record.Certificate == nil {
		return err
	}
	var block *outgoingBlock
	s.updateWindow(func(now time.Time) { // The mutex makes concurrent copies share one verification.
		if block = s.window.findBlock(record.Header.Hash()); block == nil {
			s.followCertificateLocked(record, now)
			return
		}
		if err = record.Certificate.VerifyStorageOnly(s.runtime.Network, block.hash); err == nil {
			s.recordCertificateLocked(block.header, slices.Clone(record.Certificate), now)
		}
	})
	if block != nil && err == nil {
		s.onCertificate(block.header, record.Certificate)
	}
	return err
}

// followCertificateLocked ignores an invalid record.
func (s *Sender) followCertificateLocked(record ledger.Record, now time.Time) {
	network, previousHeight := s.runtime.Network, s.latest.Header.Height
	if s.OnOtherCertificate == nil || record.Header.Height <= previousHeight ||
		record.Header.Verify(network) != nil || record.Certificate.VerifyStorageOnly(network, record.Header.Hash()) != nil {
		return
	}
	s.recordCertificateLocked(record.Header, slices.Clone(record.Certificate), now)
	s.OnOtherCertificate(record.Header, previousHeight)
}
