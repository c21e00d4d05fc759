package retrieval

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
)

const maxEpochStatusSize = 4 + 1 + epoch.MaxLinkSize

// EpochStatus is what a server of one epoch knows about the epochs around it. Its zero value denies a successor.
type EpochStatus struct {
	// Successor is the link that follows the server's epoch, if the server has it.
	Successor *epoch.Link
	// IsUndecided means that a link may exist although the server lacks it: it has voted for one, or has not caught up.
	IsUndecided bool
	// LowestRetainedEpoch is the epoch below which no block is retained, or 0 if the server does not know.
	LowestRetainedEpoch uint32
}

// ServeEpochStatus answers KindGetEpochStatus on mesh with the result of getStatus.
func ServeEpochStatus(mesh transport.Mesh, getStatus func() EpochStatus) {
	options := transport.RequestOptions{MaxSize: maxRequestSize, Public: true}
	mesh.HandleRequest(KindGetEpochStatus, options, func(_ context.Context, _ roster.NodeID, payload []byte) ([]byte, error) {
		if _, err := decodeRequest(KindGetEpochStatus, payload); err != nil {
			return nil, err
		}
		return getStatus().encode(), nil
	})
}

func (s EpochStatus) encode() []byte {
	reply := wire.AppendBool(binary.BigEndian.AppendUint32(nil, s.LowestRetainedEpoch), s.IsUndecided)
	if s.Successor != nil {
		reply = append(reply, s.Successor.Encode()...)
	}
	return reply
}

// decodeEpochStatus checks no signature.
func decodeEpochStatus(reply []byte) (status EpochStatus, err error) {
	reader := wire.NewReader(reply)
	status.LowestRetainedEpoch, status.IsUndecided = reader.ReadUint32(), reader.ReadBool()
	if encodedLink := reader.ReadRemaining(); len(encodedLink) > 0 {
		status.Successor, err = epoch.DecodeLink(encodedLink)
		reader.Fail(err)
	}
	return status, reader.Finish()
}

// successorSearch accumulates the replies to KindGetEpochStatus.
type successorSearch struct {
	network *roster.Network
	chain   *epoch.Tracker

	isFound    bool
	replyCount int
	// lowestRetainedEpochs has an element for each storage node that denied a successor.
	lowestRetainedEpochs []uint32
	// deniers, if not nil, receives the servers of either role that denied a successor.
	deniers roster.NodeSet
	// unverifiable is the error of a certified link that only a network file with other administrators could verify. It refutes a denial.
	unverifiable error
}

func (s *successorSearch) isDenied() bool { return len(s.lowestRetainedEpochs) >= s.network.Quorum() }

func (s *successorSearch) addReply(node roster.NodeID, reply []byte) (isDone bool, _ error) {
	status, err := decodeEpochStatus(reply)
	switch {
	case err != nil:
		return false, err
	case status.Successor != nil:
		if status.Successor.Epoch() != s.network.Epoch+1 {
			return false, fmt.Errorf("link to epoch %d was not requested", status.Successor.Epoch())
		}
		if err = s.chain.Extend(status.Successor); errors.Is(err, epoch.ErrUnapprovedLink) {
			s.unverifiable = err
		}
		s.isFound = err == nil
		return true, err
	case !status.IsUndecided && node.Role == roster.RoleStorage:
		s.lowestRetainedEpochs = append(s.lowestRetainedEpochs, min(status.LowestRetainedEpoch, s.network.Epoch))
	}
	if s.replyCount++; s.deniers != nil && !status.IsUndecided {
		s.deniers[node] = true
	}
	return s.isDenied(), nil
}

// findSuccessor adds the link that follows the epoch of f to chain. It returns no error only if it has done so, or if
// a storage quorum has denied such a link. lowestRetainedEpoch is then the value that over a third of the storage nodes reach.
func (f *Fetcher) findSuccessor(ctx context.Context, chain *epoch.Tracker) (lowestRetainedEpoch uint32, _ error) {
	search := successorSearch{network: f.network, chain: chain}
	err := f.runQuery(withReadActivity(ctx), query{
		request: request{kind: KindGetEpochStatus}, maxReplySize: maxEpochStatusSize,
		initialCount: len(f.network.Storage), handleReply: search.addReply,
	})
	switch {
	case search.isFound:
		return 0, nil
	case search.isDenied():
		slices.Sort(search.lowestRetainedEpochs)
		return search.lowestRetainedEpochs[f.network.Quorum()-f.getRequiredPrunedCount()], nil
	case search.unverifiable != nil && ctx.Err() == nil:
		return 0, fmt.Errorf("%w: %w", ErrUnavailable, search.unverifiable)
	}
	return 0, fmt.Errorf("%d of the required %d storage nodes confirm that epoch %d is the latest: %w",
		len(search.lowestRetainedEpochs), f.network.Quorum(), f.network.Epoch, err)
}

// pollSuccessor is findSuccessor for subscribedCount servers. It is cheap, and proves no absence. It fails if none answers.
func (f *Fetcher) pollSuccessor(ctx context.Context, chain *epoch.Tracker) error {
	search := successorSearch{network: f.network, chain: chain}
	return f.runQuery(withReadActivity(ctx), query{
		request: request{kind: KindGetEpochStatus}, maxReplySize: maxEpochStatusSize, initialCount: subscribedCount,
		handleReply: func(node roster.NodeID, reply []byte) (bool, error) {
			isDone, err := search.addReply(node, reply)
			return isDone || search.replyCount == subscribedCount, err
		},
		isSufficient: func() bool { return search.replyCount > 0 },
		gracePeriod:  minHedgeDelay,
	})
}
