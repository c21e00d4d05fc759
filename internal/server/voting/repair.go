package voting

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/dispersal"
	"github.com/baltra/dasnet/internal/store/ledger"
	"github.com/baltra/dasnet/internal/transport"
)

const (
	// networkRepairsPerSecond is the mean rate of all relays together, because
	// each repair costs every relay a signature and a pairing check.
	networkRepairsPerSecond = 16
	// repairBytesPerSecond bounds the block data that one relay fetches in order to vote.
	repairBytesPerSecond = 2 << 20
	voteRequestTimeout   = 2 * time.Second
	// aggregationDelay lets Run aggregate requested votes before their insufficiency causes a fetch.
	aggregationDelay = 100 * time.Millisecond
	// voteRequestBurst lets the requests of one relay arrive together after a network delay.
	voteRequestBurst = 4
)

// repairer creates the missing joint certificates of retained blocks, newest first. It
// requests the other relays' votes, so relays need not work on the same block at the same time.
type repairer struct {
	*RelayCertifier
	// meanInterval separates two repairs by this relay.
	meanInterval time.Duration
	// requestLimits bounds the signatures that each relay can request.
	requestLimits []*rate.Limiter
}

func newRepairer(certifier *RelayCertifier) *repairer {
	relayCount := len(certifier.runtime.Network.Relays)
	r := &repairer{
		RelayCertifier: certifier,
		meanInterval:   time.Duration(relayCount) * time.Second / networkRepairsPerSecond,
	}
	for range relayCount {
		r.requestLimits = append(r.requestLimits, rate.NewLimiter(rate.Every(r.meanInterval/2), voteRequestBurst))
	}
	options := transport.RequestOptions{MaxSize: len(dispersal.EncodeHash(header.Hash{}))}
	r.runtime.Mesh.HandleRequest(KindGetRelayVote, options, r.serveVote)
	return r
}

func (r *repairer) run(ctx context.Context) {
	if !timing.WaitForSignal(ctx, r.replica.Ready()) {
		return
	}
	records := r.replica.Ledger()
	scan := repairScan{ledger: records}
	for {
		// A height certified during the delay is left to the votes that are in transit.
		head := records.Head()
		// The random delay makes relays select different blocks.
		if !timing.Sleep(ctx, r.meanInterval/2+rand.N(r.meanInterval)) {
			return
		}
		if !r.isQuorumConnected() {
			continue
		}
		if record, found := scan.findNextRecord(head); found {
			r.repairRecord(ctx, record)
		}
	}
}

func (r *repairer) isQuorumConnected() bool {
	connectedCount := 1
	for _, peer := range r.peers {
		if r.runtime.Mesh.IsConnected(peer) {
			connectedCount++
		}
	}
	return connectedCount >= r.runtime.Network.RelayQuorum()
}

// repairRecord fetches the block only if the relays that have verified it are not a quorum.
func (r *repairer) repairRecord(ctx context.Context, record ledger.Record) {
	hash := record.Header.Hash()
	if record.Verified {
		r.addOwnVote(hash)
	}
	r.requestVotes(ctx, hash)
	r.votes.scheduleTally(hash) // Votes that were already recorded do not schedule it.
	if record.Verified || !timing.Sleep(ctx, aggregationDelay) {
		return
	}
	if current, _ := r.replica.Ledger().Get(hash); current.JointCertificate != nil {
		return
	}
	if err := r.replica.FetchBlock(ctx, record.Header); err != nil {
		r.runtime.CountDrop("relay_vote_block_unavailable")
	} else {
		r.addOwnVote(hash)
	}
	timing.Sleep(ctx, time.Duration(record.Header.Commitment.BlockLength)*time.Second/repairBytesPerSecond)
}

func (r *repairer) addOwnVote(hash header.Hash) {
	r.votes.addVote(r.runtime.Self.Index, r.signVote(hash))
}

// requestVotes records the votes of the other relays that have verified the block.
func (r *repairer) requestVotes(ctx context.Context, hash header.Hash) {
	ctx, cancel := context.WithTimeout(ctx, voteRequestTimeout)
	defer cancel()
	payload := dispersal.EncodeHash(hash)
	var requests sync.WaitGroup
	for _, peer := range r.peers {
		requests.Go(func() {
			reply, err := r.runtime.Mesh.Request(ctx, peer, KindGetRelayVote, payload, header.VoteSize)
			if err == nil && len(reply) == header.VoteSize {
				r.votes.addVote(peer.Index, RelayVoteMessage{Hash: hash, Vote: header.Vote(reply)})
			}
		})
	}
	requests.Wait()
}

// serveVote returns this relay's vote, or an empty reply if it has not verified the block or has pruned it.
func (r *repairer) serveVote(_ context.Context, from roster.NodeID, payload []byte) ([]byte, error) {
	if from.Role != roster.RoleRelay {
		return nil, fmt.Errorf("vote request from %s, which is not a relay", from)
	}
	hash, err := dispersal.DecodeHash(payload)
	if err != nil {
		return nil, err
	}
	if !r.requestLimits[from.Index].Allow() {
		return nil, transport.ErrBusy
	}
	if record, _ := r.replica.Ledger().Get(hash); !record.Verified {
		return nil, nil
	}
	message := r.signVote(hash)
	return message.Vote[:], nil
}
