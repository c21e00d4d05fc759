package retrievaltest

import (
	"cmp"
	"slices"

	"github.com/baltra/dasnet/internal/protocol/custody"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/header/headertest"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval"
	"github.com/baltra/dasnet/internal/square"
)

// source is one server's view of a Cluster: every header, and its custody shards.
type source struct {
	*Cluster
	node roster.NodeID
}

func (s source) GetBounds() (retrieval.Bounds, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.faults[s.node] == FaultEmptyDisk {
		return retrieval.Bounds{}, retrieval.ErrNotReady
	}
	bounds := s.bounds
	if s.faults[s.node] == FaultOldDisk && bounds.Head == s.lostHeader.Height {
		bounds.Head--
	}
	return bounds, nil
}

func (s source) getEpochStatus() retrieval.EpochStatus {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch s.faults[s.node] {
	case FaultEmptyDisk:
		return retrieval.EpochStatus{IsUndecided: true}
	case FaultOldDisk:
		return retrieval.EpochStatus{}
	}
	return s.epochStatus
}

func (s source) isLost(entry retrieval.Entry) bool {
	fault := s.faults[s.node]
	return fault == FaultEmptyDisk || fault == FaultOldDisk && entry.Header == s.lostHeader
}

func (s source) ListEntries(firstHeight, lastHeight uint64, limit int) []retrieval.Entry {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entries := slices.DeleteFunc(slices.Clone(s.entries), func(entry retrieval.Entry) bool {
		return entry.Header.Height < firstHeight || entry.Header.Height > lastHeight || s.isLost(entry)
	})
	slices.SortStableFunc(entries, func(a, b retrieval.Entry) int { return cmp.Compare(a.Header.Height, b.Header.Height) })
	return entries[:min(limit, len(entries))]
}

func (s source) GetEntry(hash header.Hash) (retrieval.Entry, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, entry := range s.entries {
		if entry.Header.Hash() == hash && !s.isLost(entry) {
			return entry, true
		}
	}
	return retrieval.Entry{}, false
}

func (s source) GetJointCertificate(hash header.Hash) header.Certificate {
	if entry, _ := s.GetEntry(hash); !entry.IsCertified() {
		return nil
	}
	return headertest.CertifyJoint(s.t, s.Network, s.Keys, hash)
}

func (s source) getSquare(h header.Header) *square.Square {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.squares[h.Hash()]
}

func (s source) GetHeldShards(h header.Header) (heldShards uint32) {
	if s.node.Role == roster.RoleStorage && s.getSquare(h) != nil {
		for _, shardIndex := range custody.GetStorageShards(len(s.Storage), s.node.Index) {
			heldShards |= 1 << shardIndex
		}
	}
	return heldShards
}

func (s source) ReadRootList(h header.Header) (*square.RootList, error) {
	return s.getSquare(h).RootList(), nil
}

func (s source) AppendHalfRows(dst []byte, h header.Header, shardIndex, firstRow, rowCount int) ([]byte, error) {
	if s.GetHeldShards(h)>>shardIndex&1 == 0 {
		return nil, retrieval.ErrNotHeld
	}
	halfRowSize := h.Commitment.Geometry().HalfRowSize()
	return append(dst, s.getSquare(h).AppendShard(nil, shardIndex)[firstRow*halfRowSize:][:rowCount*halfRowSize]...), nil
}
