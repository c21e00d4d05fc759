package transport

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/baltra/dasnet/internal/protocol/roster"
)

const (
	// dialFailureLifetime is how long a Reader repeats a failed dial's error
	// instead of dialing again.
	dialFailureLifetime = 100 * time.Millisecond
	// A Reader opens linkBurstCount links to one process of a server, and then one per linkInterval.
	// Readers beyond the server's quota would otherwise evict each other with every request.
	linkBurstCount, linkInterval = 4, 10 * time.Second
)

// Reader is an anonymous Requester for public requests. It authenticates the
// servers, dials each on first use and reuses the links. It is safe for
// concurrent use.
type Reader struct {
	credentials credentials
	dial        DialFunc
	endpoint    endpoint
	ctx         context.Context
	cancel      context.CancelCauseFunc

	mutex    sync.Mutex
	attempts map[roster.NodeID]*dialAttempt
}

// dialAttempt is a dial shared by concurrent requests. The other fields are set
// before done closes.
type dialAttempt struct {
	done       chan struct{}
	link       *link
	err        error
	finishedAt time.Time
	// links counts the links to the process with incarnation. Each attempt takes both from the previous one.
	links       *rate.Limiter
	incarnation uint64
}

func (a *dialAttempt) isExpired() bool {
	select {
	case <-a.done:
		if errors.Is(a.err, roster.ErrMismatch) {
			return time.Since(a.finishedAt) > maxBackoff
		}
		if a.err != nil {
			return time.Since(a.finishedAt) > dialFailureLifetime
		}
		return !a.link.isOpen()
	default:
		return false
	}
}

// NewReader returns a Reader for network. A nil dial selects TCP.
func NewReader(network *roster.Network, dial DialFunc) *Reader {
	if dial == nil {
		dial = DialTCP
	}
	r := &Reader{
		credentials: newCredentials(network, nil),
		dial:        dial,
		attempts:    make(map[roster.NodeID]*dialAttempt),
	}
	r.ctx, r.cancel = context.WithCancelCause(context.Background())
	r.endpoint.initialize(r.ctx, countPeers(network), roster.RoleAnonymous, new(counters), func(string) {})
	return r
}

// Request implements Requester. Servers evict idle anonymous links, so a
// request whose link closes is repeated once on a new link.
func (r *Reader) Request(ctx context.Context, to roster.NodeID, kind Kind, payload []byte, maxReplySize int) ([]byte, error) {
	for retried := false; ; retried = true {
		l, err := r.getLink(ctx, to)
		if err != nil {
			return nil, err
		}
		reply, err := l.sendRequest(ctx, kind, payload, maxReplySize)
		if retried || !errors.Is(err, ErrNotConnected) {
			return reply, err
		}
	}
}

// Close closes all links and fails pending requests. It is idempotent.
func (r *Reader) Close() {
	r.mutex.Lock()
	r.cancel(errShutdown)
	r.mutex.Unlock()
	r.endpoint.goroutines.Wait()
}

func (r *Reader) getLink(ctx context.Context, to roster.NodeID) (*link, error) {
	attempt, err := r.getDialAttempt(to)
	if err != nil {
		return nil, err
	}
	select {
	case <-attempt.done:
		return attempt.link, attempt.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (r *Reader) getDialAttempt(to roster.NodeID) (*dialAttempt, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.ctx.Err() != nil {
		return nil, fmt.Errorf("%w: reader is closed", ErrNotConnected)
	}
	previous := r.attempts[to]
	if previous != nil && !previous.isExpired() {
		return previous, nil
	}
	attempt := &dialAttempt{done: make(chan struct{})}
	if previous != nil && previous.links != nil {
		if previous.links.Tokens() < 1 {
			return nil, fmt.Errorf("%w: %v has closed %d links in a short time, probably because it has too many readers", ErrNotConnected, to, linkBurstCount)
		}
		attempt.links, attempt.incarnation = previous.links, previous.incarnation
	}
	r.attempts[to] = attempt
	r.endpoint.goroutines.Go(func() { r.runDialAttempt(attempt, to) })
	return attempt, nil
}

func (r *Reader) runDialAttempt(attempt *dialAttempt, to roster.NodeID) {
	s, err := r.credentials.dialSession(r.ctx, r.dial, to)
	attempt.finishedAt = time.Now()
	if err != nil {
		// err is not wrapped: a dial timeout must not match the errors of a caller's ctx.
		attempt.err = fmt.Errorf("%w: connect to %v: %s", ErrNotConnected, to, err.Error())
		if errors.Is(err, roster.ErrMismatch) {
			attempt.err = fmt.Errorf("%w: %v: %w", ErrNotConnected, to, err)
		}
		close(attempt.done)
		return
	}
	if attempt.links == nil || attempt.incarnation != s.peerIncarnation {
		attempt.links, attempt.incarnation = rate.NewLimiter(rate.Every(linkInterval), linkBurstCount), s.peerIncarnation
	}
	attempt.links.Allow()
	attempt.link = newLink(r.ctx, s, &r.endpoint, nil)
	close(attempt.done)
	_ = attempt.link.run()
}
