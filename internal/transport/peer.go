package transport

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

// The backoff grows quickly because a peer that restarts dials by itself.
const (
	minBackoff    = 100 * time.Millisecond
	maxBackoff    = 16 * time.Second
	backoffFactor = 4
	// timeoutBackoff follows a dial that timed out. Nobody announces the end of
	// a partition, and the timeout has already limited the dial rate.
	timeoutBackoff = time.Second
	// minRefusalBackoff follows a refused dial, which shows that the peer's process has ended.
	minRefusalBackoff = 3 * time.Second
	// stableLinkAge is the lifetime after which a link resets the backoff.
	stableLinkAge = time.Second

	// minRedialInterval separates the calls of redialAllPeers that have an effect.
	minRedialInterval = 4 * time.Second

	mismatchLogInterval  = 10 * time.Minute
	duplicateLogInterval = time.Minute
)

// Without a limit on dials, nodes that start together dial every pair from both
// ends, and the handshakes time out behind each other.
const (
	maxConcurrentDials = 24
	// dialSlotLifetime is how long a dial to a silent peer counts toward the limit.
	dialSlotLifetime = time.Second
)

var (
	errDuplicateLink = errors.New("a link to this peer already exists")
	errReplaced      = errors.New("replaced by a newer link")
)

// peer is the state kept for one other roster member.
type peer struct {
	id roster.NodeID
	// link is the newest link, open or closed.
	link atomic.Pointer[link]
	// mismatch is the error of the last dial if it found another network file.
	mismatch atomic.Pointer[error]
	// hasDialFailed is set from a failed dial until the next link opens.
	hasDialFailed atomic.Bool
	// changeSignal interrupts the backoff of maintainLink.
	changeSignal chan struct{}

	// installToken guards the fields below. It is held across I/O, and a goroutine that waited for a mutex would stop simulated time.
	installToken chan struct{}
	// finished closes after the disconnect event of link.
	finished chan struct{}
	// replacedIncarnation identifies the last process whose link another process replaced.
	replacedIncarnation uint64
	duplicateLoggedAt   time.Time
}

// maintainLink dials p whenever there is no link. Both ends do this.
func (n *Node) maintainLink(p *peer) {
	backoff, warned := minBackoff, false
	for n.ctx.Err() == nil {
		var err error
		if !p.link.Load().isOpen() {
			err = n.dialPeer(p)
		}
		if errors.Is(err, roster.ErrMismatch) {
			n.handleMismatch(p, err)
			continue
		}
		p.mismatch.Store(nil)
		backoff = min(backoff*backoffFactor, maxBackoff)
		if errors.Is(err, syscall.ECONNREFUSED) {
			backoff = max(backoff, minRefusalBackoff)
		}
		l := p.link.Load()
		p.hasDialFailed.Store(err != nil && !l.isOpen())
		if l.isOpen() {
			warned = false
			if p.waitForDisconnect(l) >= stableLinkAge {
				backoff = minBackoff
			}
		} else if err != nil && (isTimeout(err) || backoff == maxBackoff) {
			if !warned {
				n.config.Logger.Warn("peer is unreachable", "peer", p.id.String(), "error", err)
			}
			warned = true
			if isTimeout(err) {
				backoff = timeoutBackoff
			}
		}
		select {
		case <-time.After(backoff/2 + rand.N(backoff/2)):
		case <-p.changeSignal:
		case <-n.ctx.Done():
		}
	}
}

// handleMismatch waits for the longest backoff. The peer dials by itself if it restarts with another file.
func (n *Node) handleMismatch(p *peer, err error) {
	p.mismatch.Store(new(fmt.Errorf("connect to %v: %w", p.id, err)))
	if !errors.Is(err, ErrEpochEnded) {
		n.mismatchLog.Do(func() {
			n.config.Logger.Error("a peer has another network file; compare them with `dasnet network show`",
				"peer", p.id.String(), "error", err)
		})
	}
	timing.Sleep(n.ctx, maxBackoff)
}

// waitForDisconnect returns how long l stayed open. It consumes changeSignal,
// which would otherwise cancel the next backoff.
func (p *peer) waitForDisconnect(l *link) time.Duration {
	for start := time.Now(); ; {
		select {
		case <-p.changeSignal:
		case <-l.ctx.Done():
			return time.Since(start)
		}
	}
}

func isTimeout(err error) bool {
	netError, ok := errors.AsType[net.Error](err)
	return ok && netError.Timeout()
}

// Redial implements Mesh.
func (n *Node) Redial(id roster.NodeID) {
	if p := n.peers[id]; p != nil {
		timing.SendSignal(p.changeSignal)
	}
}

// redialAllPeers follows the return of a peer that was unreachable but had not restarted. That shows
// the end of a partition, which the other peers behind it do not announce.
func (n *Node) redialAllPeers() {
	n.redialLimit.Do(func() {
		for id := range n.peers {
			n.Redial(id)
		}
	})
}

func (n *Node) dialPeer(p *peer) error {
	n.dialSlots <- struct{}{}
	releaseSlot := sync.OnceFunc(func() { <-n.dialSlots })
	defer releaseSlot()
	defer time.AfterFunc(dialSlotLifetime, releaseSlot).Stop()
	if p.link.Load().isOpen() {
		return nil
	}
	s, err := n.credentials.dialSession(n.ctx, n.config.Dial, p.id)
	if err != nil {
		return err
	}
	return n.installLink(p, s)
}

// installLink makes s the link to p, or closes it. When both ends dial at once
// they must keep the same connection, so the end with the lower node ID
// decides: it confirms a connection with an empty record, or closes it.
func (n *Node) installLink(p *peer, s *session) error {
	isArbiter := cmp.Or(cmp.Compare(n.self.Role, p.id.Role), cmp.Compare(n.self.Index, p.id.Index)) < 0
	if !isArbiter {
		if err := s.runHandshakeStep(n.ctx, s.readConfirmation); err != nil {
			return err
		}
	}
	p.installToken <- struct{}{}
	defer func() { <-p.installToken }()
	if previous := p.link.Load(); previous != nil {
		isSameProcess := previous.peerIncarnation == s.peerIncarnation
		if !isSameProcess && p.id.Role == roster.RoleProducer && previous.probePeer() {
			n.config.Logger.Warn("refused a second process with the producer's key, because the first one answers")
			n.reportDuplicateProcess(p)
			_ = s.conn.Close()
			return errDuplicateLink
		}
		if !isSameProcess {
			// A restarted process never returns, so both are running.
			if s.peerIncarnation == p.replacedIncarnation {
				n.reportDuplicateProcess(p)
			}
			p.replacedIncarnation = previous.peerIncarnation
		}
		// A peer dials only while it has no link, so a dial that cannot have raced with previous shows its loss.
		isPreviousLost := !isSameProcess || s.isInbound && s.createdAt.Sub(previous.createdAt) > handshakeTimeout
		if isArbiter && previous.isOpen() && !isPreviousLost {
			// If the peer has lost the previous link, its host resets it in reply.
			previous.sendKeepalive()
			_ = s.conn.Close()
			return errDuplicateLink
		}
		previous.cancel(errReplaced)
		<-p.finished
		if isSameProcess && p.hasDialFailed.Load() {
			n.redialAllPeers()
		}
	}
	if isArbiter {
		if err := s.runHandshakeStep(n.ctx, s.writeEmptyRecord); err != nil {
			return err
		}
	}
	l, finished := newLink(n.ctx, s, &n.endpoint, n.port.memberPool), make(chan struct{})
	p.finished = finished
	p.link.Store(l)
	timing.SendSignal(p.changeSignal)
	n.endpoint.goroutines.Go(func() {
		defer close(finished)
		n.runMemberLink(l)
	})
	return nil
}

// reportDuplicateProcess requires p.installToken.
func (n *Node) reportDuplicateProcess(p *peer) {
	if time.Since(p.duplicateLoggedAt) >= duplicateLogInterval {
		p.duplicateLoggedAt = time.Now()
		n.config.Logger.Warn("duplicate peer: another process uses this node's key", "peer", p.id.String())
	}
}

func (s *session) readConfirmation() error {
	if _, err := s.readPlaintext(recordTagSize); err != nil {
		return fmt.Errorf("%v did not confirm the link: %w", s.peer, err)
	}
	return nil
}

func (n *Node) runMemberLink(l *link) {
	n.config.Logger.Debug("link opened", "peer", l.peer.String())
	n.publishLinkChange(l.peer, true)
	err := l.run()
	n.publishLinkChange(l.peer, false)
	level := slog.LevelInfo
	switch {
	case errors.Is(err, errProtocol):
		level = slog.LevelWarn
	case errors.Is(err, errShutdown):
		level = slog.LevelDebug
	}
	n.config.Logger.Log(n.ctx, level, "link closed", "peer", l.peer.String(), "error", err)
}
