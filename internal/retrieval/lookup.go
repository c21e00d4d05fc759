package retrieval

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

// latestGracePeriod is how long FindLatest waits for the remaining servers
// after a quorum of storage nodes has answered.
const latestGracePeriod = time.Second

// FindByHeight returns the certified header at height, or ErrNotFound,
// ErrPruned, ErrNotCertified or ErrUnavailable.
func (f *Fetcher) FindByHeight(ctx context.Context, height uint64) (Entry, error) {
	entry, err := f.findEntry(ctx, &lookup{request: request{kind: KindGetHeight, height: height}})
	if err != nil {
		return Entry{}, fmt.Errorf("height %d: %w", height, err)
	}
	return entry, nil
}

// FindByHash returns the certified header with the given hash, or ErrNotFound,
// ErrNotCertified or ErrUnavailable.
func (f *Fetcher) FindByHash(ctx context.Context, hash header.Hash) (Entry, error) {
	return f.findHash(ctx, hash, false)
}

// FindSignedHeader is like FindByHash but requires no certificate.
func (f *Fetcher) FindSignedHeader(ctx context.Context, hash header.Hash) (header.Header, error) {
	entry, err := f.findHash(ctx, hash, true)
	return entry.Header, err
}

// FindConflict returns a signed header at height, certified or not, whose hash is not the given one.
func (f *Fetcher) FindConflict(ctx context.Context, height uint64, hash header.Hash) (header.Header, error) {
	r := request{kind: KindGetHeight, height: height}
	entry, err := f.findEntry(ctx, &lookup{request: r, acceptsUncertified: true, excludedHash: hash})
	return entry.Header, err
}

// FindCertifiedConflict is FindByHeight, but ignores the header with the given hash.
func (f *Fetcher) FindCertifiedConflict(ctx context.Context, height uint64, hash header.Hash) (Entry, error) {
	return f.findEntry(ctx, &lookup{request: request{kind: KindGetHeight, height: height}, excludedHash: hash})
}

func (f *Fetcher) findHash(ctx context.Context, hash header.Hash, acceptsUncertified bool) (Entry, error) {
	entry, err := f.findEntry(ctx, &lookup{request: request{kind: KindGetEntry, hash: hash}, acceptsUncertified: acceptsUncertified})
	if err != nil {
		return Entry{}, fmt.Errorf("header %s: %w", hash, err)
	}
	return entry, nil
}

// lookup accumulates the replies to a search for one header.
type lookup struct {
	request            request
	acceptsUncertified bool
	excludedHash       header.Hash

	entry       *Entry      // verified
	replyCounts replyCounts // servers that answered without a certified entry
	prunedCount int         // storage nodes among them that have pruned the height
}

func (f *Fetcher) findEntry(ctx context.Context, l *lookup) (Entry, error) {
	l.replyCounts = replyCounts{}
	err := f.runQuery(ctx, query{
		request: l.request, maxReplySize: maxEntryListSize, initialCount: 3,
		handleReply:  func(node roster.NodeID, reply []byte) (bool, error) { return l.addReply(f.network, node, reply) },
		isSufficient: func() bool { return f.hasQuorum(l.replyCounts) },
		gracePeriod:  4 * f.health.getHedgeDelay(),
	})
	switch {
	case l.isDone():
		return *l.entry, nil
	case l.entry != nil && ctx.Err() == nil:
		return Entry{}, ErrNotCertified
	case err != nil:
		return Entry{}, err
	case l.prunedCount >= f.getRequiredPrunedCount():
		return Entry{}, ErrPruned
	default:
		return Entry{}, ErrNotFound
	}
}

func (l *lookup) isDone() bool {
	return l.entry != nil && (l.acceptsUncertified || l.entry.IsCertified())
}

func (l *lookup) addReply(network *roster.Network, node roster.NodeID, reply []byte) (isDone bool, err error) {
	list, err := decodeEntryList(reply)
	if err != nil {
		return false, err
	}
	for _, entry := range list.entries {
		if entry.Header.Hash() == l.excludedHash {
			continue
		}
		if err := verifyEntry(network, l.request, entry); err != nil {
			return false, err
		}
		if l.entry = &entry; l.isDone() {
			return true, nil
		}
	}
	l.replyCounts[node.Role]++
	isPruned := l.request.kind == KindGetHeight && l.request.height <= list.bounds.PrunedHeight
	if isPruned && node.Role == roster.RoleStorage {
		l.prunedCount++
	}
	return false, nil
}

// verifyEntry checks that entry answers r, that the producer signed it, and
// that its certificate, if present, is valid.
func verifyEntry(network *roster.Network, r request, entry Entry) error {
	height, hash := entry.Header.Height, entry.Header.Hash()
	if r.kind == KindGetHeight && height != r.height || height < r.height || r.kind == KindGetEntry && hash != r.hash {
		return fmt.Errorf("header %s at height %d was not requested", hash, height)
	}
	if err := entry.Header.Verify(network); err != nil || !entry.IsCertified() {
		return err
	}
	return entry.Certificate.VerifyStorageOnly(network, hash)
}

// Latest describes the greatest heights known to the servers that answered.
type Latest struct {
	// Certified is the highest certified entry, or the zero Entry.
	Certified Entry
	// Signed is the highest header, certified or not, or the zero Header.
	Signed header.Header
	// ReportedHead is the greatest certified height that more than a third of
	// the storage nodes report. It outlasts the pruning of every header.
	ReportedHead uint64
	// Heads is the greatest certified height that each answering server reports. It is not authenticated.
	Heads map[roster.NodeID]uint64
	// SignedHeights is the greatest height, certified or not, that each answering server reports. It is not authenticated.
	SignedHeights map[roster.NodeID]uint64
}

func (l *Latest) addEntry(entry Entry) {
	if entry.Header.Height > l.Signed.Height {
		l.Signed = entry.Header
	}
	if entry.IsCertified() && entry.Header.Height > l.Certified.Header.Height {
		l.Certified = entry
	}
}

// FindLatest asks every server for its highest headers. It returns
// ErrUnavailable unless a quorum of caught-up storage nodes answers.
func (f *Fetcher) FindLatest(ctx context.Context) (Latest, error) {
	return f.FindLatestWithQuorum(ctx, func(hasAnswered func(roster.NodeID) bool) error {
		if count := f.network.CountNodes(roster.RoleStorage, hasAnswered); count < f.network.Quorum() {
			return fmt.Errorf("%d storage nodes answered, %d are required", count, f.network.Quorum())
		}
		return nil
	})
}

// FindLatestWithQuorum is FindLatest, but fails unless checkQuorum accepts the servers that answered,
// which must imply a quorum of storage nodes.
func (f *Fetcher) FindLatestWithQuorum(ctx context.Context, checkQuorum func(hasAnswered func(roster.NodeID) bool) error) (Latest, error) {
	r := request{kind: KindGetLatest}
	latest := Latest{Heads: map[roster.NodeID]uint64{}, SignedHeights: map[roster.NodeID]uint64{}}
	var storageHeads []uint64
	answered := roster.NodeSet{}
	err := f.runQuery(ctx, query{
		request: r, maxReplySize: maxEntryListSize, initialCount: len(f.nodes),
		handleReply: func(node roster.NodeID, reply []byte) (bool, error) {
			list, err := decodeEntryList(reply)
			if err != nil {
				return false, err
			}
			signedHeight := list.bounds.Head
			for _, entry := range list.entries {
				signedHeight = max(signedHeight, entry.Header.Height)
				if entry.Header.Height <= latest.Certified.Header.Height {
					continue
				}
				if err := verifyEntry(f.network, r, entry); err != nil {
					return false, err
				}
				latest.addEntry(entry)
			}
			answered[node], latest.Heads[node], latest.SignedHeights[node] = true, list.bounds.Head, signedHeight
			if node.Role == roster.RoleStorage {
				storageHeads = append(storageHeads, list.bounds.Head)
			}
			return false, nil
		},
		isSufficient: func() bool { return checkQuorum(answered.Has) == nil },
		gracePeriod:  latestGracePeriod,
	})
	if shortfall := checkQuorum(answered.Has); shortfall != nil {
		err = fmt.Errorf("%w: %w", shortfall, err)
	}
	if err != nil {
		return Latest{}, err
	}
	slices.Sort(storageHeads)
	latest.ReportedHead = storageHeads[len(storageHeads)-1-len(f.network.Storage)/3]
	return latest, nil
}

// CheckConnectivity returns nil if at least one caught-up server answers.
func (f *Fetcher) CheckConnectivity(ctx context.Context) error {
	_, err := f.ListCertified(ctx, math.MaxUint64)
	return err
}
