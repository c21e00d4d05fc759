package dispersal

import (
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/transport"
)

const (
	maxOutgoingBlockCount = 2 * header.HeightWindow
	maxOutgoingRowBytes   = 128 << 20

	// rootListFanout is the number of storage nodes, and of relays, that get the
	// root list. It is needed only to prove fraud, and one prover is enough.
	rootListFanout = 8

	// skippedReportCount reports of a node get no rows after one that did. Otherwise
	// nodes that report first but never forward would get the rows of every round.
	skippedReportCount = 2

	// While no link has changed, a block's rows are more likely late than lost. A retry
	// renews their repair budget only after a delay that doubles within these limits.
	minRenewalDelay = 8 * time.Second
	maxRenewalDelay = 32 * time.Second
)

// Sender is the producer's side of dispersal. It is safe for concurrent use and
// has no goroutines.
type Sender struct {
	runtime       *service.Runtime
	peers         peerSet
	onCertificate func(header.Header, header.Certificate)

	mutex  sync.Mutex
	blocks []*outgoingBlock // uncertified, oldest first
	latest ledger.Record    // highest certified; zero if none
}

// outgoingBlock is the repair state of one uncertified block.
type outgoingBlock struct {
	header     header.Header
	hash       header.Hash
	rows       [][]byte              // encoded half-rows by index; nil after eviction
	skipCounts map[roster.NodeID]int // reports still to skip

	guaranteedRowCount int // of the first broadcast; see getGuaranteedRowCount

	// The remaining fields are reset by each attempt from renewalTime on.
	renewalTime     time.Time
	renewalDelay    time.Duration
	isRetry         bool
	reportCounts    map[roster.NodeID]int // a node's nth report belongs to round n
	reassignedRound []int                 // by row index; 0 if never reassigned
	reassignedCount int
}

// NewSender registers the producer's handlers on runtime.Mesh. onCertificate is
// called once per dispersed header with a verified certificate, on a link's
// reader goroutine.
func NewSender(runtime *service.Runtime, onCertificate func(header.Header, header.Certificate)) *Sender {
	s := &Sender{runtime: runtime, peers: newPeerSet(runtime.Mesh, runtime.Network), onCertificate: onCertificate}
	reserveFirstBuffers(runtime)
	runtime.Mesh.Handle(KindRecord, 1+ledger.MaxRecordSize, s.handleRecord)
	runtime.Mesh.Handle(KindStallReport, hashMessageSize+len(RowSet{}), s.handleStallReport)
	runtime.Mesh.OnLinkChange(s.handleLinkChange)
	return s
}

// Disperse announces the header to every server and assigns its half-rows to
// the connected storage nodes. An attempt above 0 sends rows only to nodes that
// report a stall, unless the Sender no longer tracks the block. Disperse does
// not block, and does not use extended after it returns.
func (s *Sender) Disperse(blockHeader header.Header, extended *square.Square, attempt int) {
	shardRoots := extended.RootList().ShardRoots()
	block, hasRows := s.beginAttempt(blockHeader, attempt > 0)
	s.peers.sendControl(s.peers.listConnected(), KindRecord, EncodeRecord(ledger.Record{Header: blockHeader, ShardRoots: &shardRoots}))
	if attempt == 0 || !hasRows {
		forwarders := selectForwarders(s.peers, s.getLatest().Certificate)
		s.retainRows(block, assignRows(s.runtime, forwarders, blockHeader, extended, 0), len(forwarders))
	}
	rootList := EncodeRootList(blockHeader, extended.RootList())
	for _, node := range s.peers.sampleEachRole(rootListFanout) {
		s.runtime.Mesh.Send(node, KindRootList, transport.PriorityLow, rootList)
	}
}

// SetLatestCertificate records a certified header. The highest one is sent on
// each new link, so servers that all lost their disks accept the next height.
func (s *Sender) SetLatestCertificate(blockHeader header.Header, certificate header.Certificate) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if blockHeader.Height > s.latest.Header.Height {
		s.latest = ledger.Record{Header: blockHeader, Certificate: certificate}
	}
}

func (s *Sender) getLatest() ledger.Record {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.latest
}

func (s *Sender) handleLinkChange(peer roster.NodeID, connected bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if connected && s.latest.Certificate != nil {
		s.runtime.Mesh.Send(peer, KindRecord, transport.PriorityHigh, EncodeRecord(s.latest))
	}
	if peer.Role == roster.RoleStorage {
		for _, block := range s.blocks {
			block.renewalTime = time.Time{}
		}
	}
}

func (s *Sender) findIndexLocked(hash header.Hash) int {
	return slices.IndexFunc(s.blocks, func(block *outgoingBlock) bool { return block.hash == hash })
}

func (s *Sender) beginAttempt(blockHeader header.Header, isRetry bool) (block *outgoingBlock, hasRows bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	block = &outgoingBlock{
		header:          blockHeader,
		hash:            blockHeader.Hash(),
		isRetry:         isRetry,
		renewalDelay:    minRenewalDelay,
		skipCounts:      make(map[roster.NodeID]int),
		reportCounts:    make(map[roster.NodeID]int),
		reassignedRound: make([]int, getPushedRowCount(blockHeader.Commitment.Geometry())),
	}
	if index := s.findIndexLocked(block.hash); index >= 0 {
		previous := s.blocks[index]
		if time.Now().Before(previous.renewalTime) {
			return previous, true
		}
		block.rows, block.skipCounts = previous.rows, previous.skipCounts
		block.renewalDelay = min(2*previous.renewalDelay, maxRenewalDelay)
		s.blocks = slices.Delete(s.blocks, index, index+1)
	} else if len(s.blocks) == maxOutgoingBlockCount {
		s.runtime.CountDrop("outgoing_block_limit")
		s.blocks = slices.Delete(s.blocks, 0, 1)
	}
	block.renewalTime = time.Now().Add(block.renewalDelay)
	s.blocks = append(s.blocks, block)
	return block, block.rows != nil
}

// retainRows keeps rows for repair, and evicts those of the oldest blocks.
func (s *Sender) retainRows(block *outgoingBlock, rows [][]byte, forwarderCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	block.rows = rows
	geometry := block.header.Commitment.Geometry()
	block.guaranteedRowCount = getGuaranteedRowCount(s.runtime.Network, geometry, forwarderCount)
	totalBytes := 0
	for _, retained := range slices.Backward(s.blocks) {
		totalBytes += len(retained.rows) * retained.header.Commitment.Geometry().EncodedHalfRowSize()
		if totalBytes > maxOutgoingRowBytes {
			retained.rows = nil
		}
	}
}

// handleStallReport assigns rows that the reporter lacks to the reporter
// itself, which has just shown that it is running.
func (s *Sender) handleStallReport(from roster.NodeID, payload []byte) error {
	hash, heldRows, err := DecodeRowSelection(payload)
	if err != nil || from.Role != roster.RoleStorage {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index := s.findIndexLocked(hash); index >= 0 {
		block := s.blocks[index]
		if !block.isRetry && heldRows.Count() < block.guaranteedRowCount {
			return nil
		}
		block.reportCounts[from]++
		if block.skipCounts[from] > 0 {
			block.skipCounts[from]--
			return nil
		}
		rows := block.reassignRows(s.runtime.Network, &heldRows, block.reportCounts[from])
		if len(rows) > 0 {
			block.skipCounts[from] = skippedReportCount
		}
		sendRows(s.runtime, []roster.NodeID{from}, block.header, RowsAssigned|RowsRepair, rows)
	}
	return nil
}

// reassignRows selects the rows for a reporter that holds heldRows. Rows already
// reassigned in this round count as delivered.
func (b *outgoingBlock) reassignRows(network *roster.Network, heldRows *RowSet, round int) [][]byte {
	geometry := b.header.Commitment.Geometry()
	var missingIndices []int
	for rowIndex := range b.rows {
		if !heldRows.Has(rowIndex) && b.reassignedRound[rowIndex] < round {
			missingIndices = append(missingIndices, rowIndex)
		}
	}
	deficit := geometry.K + geometry.K/16 - (len(b.rows) - len(missingIndices))
	budget := b.getRepairLimit(network, round) - b.reassignedCount
	var rows [][]byte
	for _, rowIndex := range missingIndices[:max(0, min(len(missingIndices), deficit, budget, getRowShare(network, geometry)))] {
		b.reassignedRound[rowIndex] = round
		rows = append(rows, b.rows[rowIndex])
	}
	b.reassignedCount += len(rows)
	return rows
}

// getRepairLimit returns the most rows reassigned in one attempt, up to round.
// Spurious reports of a few nodes keep each receiver within 1.5 times the block,
// one round replaces any third of the nodes, and the producer stays within 3 times.
func (b *outgoingBlock) getRepairLimit(network *roster.Network, round int) int {
	k := b.header.Commitment.Geometry().K
	switch {
	case b.isRetry:
		return k * 3 / 2
	case len(b.reportCounts) <= len(network.Storage)-network.Quorum():
		return k / 5
	default:
		return min(round*round*k/3, k*3/2)
	}
}

func (s *Sender) handleRecord(_ roster.NodeID, payload []byte) error {
	record, err := DecodeRecord(payload)
	if err != nil || record.Certificate == nil {
		return err
	}
	block, err := s.removeCertifiedBlock(record.Header.Hash(), record.Certificate)
	if block != nil {
		s.SetLatestCertificate(block.header, record.Certificate)
		s.onCertificate(block.header, record.Certificate)
	}
	return err
}

// removeCertifiedBlock returns nil if the block is not tracked.
func (s *Sender) removeCertifiedBlock(hash header.Hash, certificate header.Certificate) (*outgoingBlock, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := s.findIndexLocked(hash)
	if index < 0 {
		return nil, nil
	}
	if err := certificate.VerifyStorageOnly(s.runtime.Network, hash); err != nil {
		return nil, err
	}
	block := s.blocks[index]
	s.blocks = slices.Delete(s.blocks, index, index+1)
	return block, nil
}
