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

	// While no link has changed, a block's rows are more likely late than lost. A retry
	// renews their repair budget only after a delay that doubles within these limits.
	minRenewalDelay = 8 * time.Second
	maxRenewalDelay = 32 * time.Second
)

// Sender is the producer's side of dispersal. It is safe for concurrent use.
type Sender struct {
	runtime       *service.Runtime
	peers         peerSet
	onCertificate func(header.Header, header.Certificate)

	missedRenewals renewalQueues

	mutex         sync.Mutex
	blocks        []*outgoingBlock // uncertified, oldest first
	latest        ledger.Record    // highest certified; zero if none
	jointRecord   ledger.Record    // see RefreshJointCertificate; zero if none
	jointStoredAt time.Time
	// hasQuorum is whether a quorum of storage nodes was connected at the last link change.
	hasQuorum bool
	// certificationDuration is the time from the start of a broadcast to the most recently received certificate.
	certificationDuration time.Duration
	// firstDispersals holds the times of the latest calls of Disperse with attempt 0.
	firstDispersals map[header.Hash]time.Time
}

// outgoingBlock is the repair state of one uncertified block.
type outgoingBlock struct {
	header   header.Header
	hash     header.Hash
	geometry square.Geometry
	// record and rootList are the payloads of each attempt.
	record, rootList []byte
	rows             [][]byte              // encoded half-rows by index; nil after eviction
	skipCounts       map[roster.NodeID]int // reports still to skip
	isResumed        bool                  // see updateQuorumLocked

	// The next fields describe the first broadcast.
	start, windowExpiry  time.Time       // zero until it starts
	guaranteedRowCount   int             // see getGuaranteedRowCount
	systematicForwarders []roster.NodeID // of each share that begins below row K
	replacedCount        int             // rows that replaceForwarderLocked sent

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
	s := &Sender{
		runtime: runtime, peers: newPeerSet(runtime.Mesh, runtime.Network), onCertificate: onCertificate,
		firstDispersals: make(map[header.Hash]time.Time), jointRecord: loadJointRecord(runtime), jointStoredAt: loadJointTime(runtime),
		missedRenewals: newRenewalQueues(runtime.Network),
	}
	reserveFirstBuffers(runtime)
	runtime.Mesh.Handle(KindRecord, 1+ledger.MaxRecordSize, s.handleRecord)
	runtime.Mesh.Handle(KindStallReport, hashMessageSize+len(RowSet{}), s.handleStallReport)
	runtime.Mesh.OnLinkChange(s.handleLinkChange)
	return s
}

// Disperse announces the header to every server and assigns its half-rows to the connected
// storage nodes, once the block fits the window. An attempt above 0 sends rows only to nodes
// that report a stall, unless the Sender no longer has them. Disperse does not block, and does
// not use extended after it returns.
func (s *Sender) Disperse(blockHeader header.Header, extended *square.Square, attempt int) {
	if attempt > 0 && s.repeatAttempt(blockHeader.Hash()) {
		return
	}
	block := &outgoingBlock{
		header:       blockHeader,
		hash:         blockHeader.Hash(),
		geometry:     extended.Geometry(),
		record:       EncodeRecord(ledger.Record{Header: blockHeader, ShardRoots: new(extended.RootList().ShardRoots())}),
		rootList:     EncodeRootList(blockHeader, extended.RootList()),
		rows:         encodePushedRows(extended),
		skipCounts:   make(map[roster.NodeID]int),
		renewalDelay: minRenewalDelay,
		isRetry:      attempt > 0,
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if attempt == 0 {
		s.recordFirstDispersalLocked(block.hash)
	}
	s.addBlockLocked(block)
	s.advanceWindowLocked()
	s.evictRowsLocked()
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

func (s *Sender) handleLinkChange(peer roster.NodeID, connected bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if connected && s.canSendJointRecordLocked() {
		s.runtime.Mesh.Send(peer, KindRecord, transport.PriorityHigh, EncodeRecord(s.jointRecord))
	}
	if connected && s.latest.Certificate != nil {
		s.runtime.Mesh.Send(peer, KindRecord, transport.PriorityHigh, EncodeRecord(s.latest))
	}
	if peer.Role == roster.RoleStorage {
		s.updateQuorumLocked()
		for _, block := range s.blocks {
			block.renewalTime = time.Time{}
			if !connected && block.isInWindow() {
				s.replaceForwarderLocked(block, peer)
			}
		}
	}
}

func (s *Sender) findIndexLocked(hash header.Hash) int {
	return slices.IndexFunc(s.blocks, func(block *outgoingBlock) bool { return block.hash == hash })
}

func (s *Sender) addBlockLocked(block *outgoingBlock) {
	if index := s.findIndexLocked(block.hash); index >= 0 {
		s.blocks = slices.Delete(s.blocks, index, index+1)
	} else if len(s.blocks) == maxOutgoingBlockCount {
		s.runtime.CountDrop("outgoing_block_limit")
		s.blocks = slices.Delete(s.blocks, 0, 1)
	}
	s.blocks = append(s.blocks, block)
}

// repeatAttempt returns false if the Sender lacks the block's rows.
func (s *Sender) repeatAttempt(hash header.Hash) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := s.findIndexLocked(hash)
	if index < 0 || s.blocks[index].rows == nil {
		return false
	}
	if block := s.blocks[index]; !block.isWaiting() {
		block.isRetry = block.isRetry || !time.Now().Before(block.renewalTime)
		s.beginAttemptLocked(block)
		s.sendRootList(block)
	}
	return true
}

// beginAttemptLocked sends the header, and renews the repair budget if that is due.
func (s *Sender) beginAttemptLocked(block *outgoingBlock) {
	if !time.Now().Before(block.renewalTime) {
		block.renewalTime, block.renewalDelay = time.Now().Add(block.renewalDelay), min(2*block.renewalDelay, maxRenewalDelay)
		block.reportCounts, block.reassignedRound, block.reassignedCount = make(map[roster.NodeID]int), make([]int, len(block.rows)), 0
	}
	s.peers.sendControl(s.peers.listConnected(), KindRecord, block.record)
}

func (s *Sender) sendRootList(block *outgoingBlock) {
	for _, node := range s.peers.sampleEachRole(rootListFanout) {
		s.runtime.Mesh.Send(node, KindRootList, transport.PriorityLow, block.rootList)
	}
}

func (s *Sender) assignRowsLocked(block *outgoingBlock) {
	forwarders := selectForwarders(s.peers, s.latest.Certificate)
	block.guaranteedRowCount = getGuaranteedRowCount(s.runtime.Network, block.geometry, len(forwarders))
	assignRows(s.runtime, forwarders, block.header, block.rows, 0)
	share := getRowShare(s.runtime.Network, block.geometry)
	block.systematicForwarders = forwarders[:min(len(forwarders), (block.geometry.K+share-1)/share)]
}

// evictRowsLocked drops the rows of the oldest blocks beyond maxOutgoingRowBytes.
func (s *Sender) evictRowsLocked() {
	totalBytes := 0
	for _, block := range slices.Backward(s.blocks) {
		totalBytes += len(block.rows) * block.geometry.EncodedHalfRowSize()
		if totalBytes > maxOutgoingRowBytes && !block.isWaiting() {
			block.rows, block.systematicForwarders = nil, nil
		}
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
		s.advanceWindow()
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
	if !block.isWaiting() && !block.isRetry {
		s.certificationDuration = time.Since(block.start)
	}
	return block, nil
}
