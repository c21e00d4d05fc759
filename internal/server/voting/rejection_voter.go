package voting

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/dispersal"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/transport"
)

const (
	// maxRejectionVoteCount bounds the votes in memory. The oldest is dropped.
	maxRejectionVoteCount = 1024
	// Each relay may request rejectionRequestRate votes per second, in bursts of rejectionRequestBurst.
	rejectionRequestRate, rejectionRequestBurst = 32, 4 * header.HeightWindow
)

// RejectionVoter gives relays this server's rejection vote for each block that it has itself found to be
// encoded incorrectly, by decoding it or by verifying a fraud proof. It is safe for concurrent use.
type RejectionVoter struct {
	key           *roster.PrivateKey
	replica       *dispersal.Replica
	requestLimits []*rate.Limiter // By relay index.

	lock  sync.Mutex
	votes []rejectionVote // Oldest first.
}

type rejectionVote struct {
	hash header.Hash
	vote header.Vote
}

// NewRejectionVoter registers the handler of KindGetRejectionVote on the runtime's mesh.
// The caller passes Events.OnMisencoded to HandleMisencoded.
func NewRejectionVoter(runtime *service.Runtime, replica *dispersal.Replica) *RejectionVoter {
	v := &RejectionVoter{key: runtime.Key, replica: replica}
	for range runtime.Network.Relays {
		v.requestLimits = append(v.requestLimits, rate.NewLimiter(rejectionRequestRate, rejectionRequestBurst))
	}
	runtime.Mesh.HandleRequest(KindGetRejectionVote, voteRequestOptions, v.serveVote)
	return v
}

// HandleMisencoded signs the vote against a header whose block the caller has found to be encoded incorrectly.
func (v *RejectionVoter) HandleMisencoded(rejected header.Header) { v.getVote(rejected.Hash(), true) }

// getVote returns the vote against hash, which it signs only if isMisencoded is set.
func (v *RejectionVoter) getVote(hash header.Hash, isMisencoded bool) (vote header.Vote, found bool) {
	v.lock.Lock()
	defer v.lock.Unlock()
	for _, signed := range slices.Backward(v.votes) {
		if signed.hash == hash {
			return signed.vote, true
		}
	}
	if !isMisencoded {
		return header.Vote{}, false
	}
	vote = header.SignRejection(v.key, hash)
	v.votes = append(v.votes[max(0, len(v.votes)+1-maxRejectionVoteCount):], rejectionVote{hash, vote})
	return vote, true
}

func (v *RejectionVoter) serveVote(_ context.Context, from roster.NodeID, payload []byte) ([]byte, error) {
	hash, err := admitVoteRequest(from, payload, v.requestLimits)
	if err != nil {
		return nil, err
	}
	record, _ := v.replica.Ledger().Get(hash)
	if vote, found := v.getVote(hash, record.Rejected || v.replica.IsMisencoded(hash)); found {
		return vote[:], nil
	}
	v.replica.CheckDisputedBlock(from, hash) // The relay's next round gets the vote.
	return nil, nil
}

var voteRequestOptions = transport.RequestOptions{MaxSize: len(dispersalproto.EncodeHash(header.Hash{}))}

// admitVoteRequest decodes a relay's request for a vote, and charges it to that relay's element of limits.
func admitVoteRequest(from roster.NodeID, payload []byte, limits []*rate.Limiter) (header.Hash, error) {
	if from.Role != roster.RoleRelay {
		return header.Hash{}, fmt.Errorf("vote request from %s, which is not a relay", from)
	}
	hash, err := dispersalproto.DecodeHash(payload)
	if err == nil && !limits[from.Index].Allow() {
		err = transport.ErrBusy
	}
	return hash, err
}
