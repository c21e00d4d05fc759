package agreement

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/witness"
)

// confirmation is a storage node's own check that a witness quorum holds a promise.
//
// Invariant: a node votes for a preparation or a commitment only after that check. Every such certificate
// has an honest voter, so no lost disk erases its promise, whatever the coordinator has omitted.
type confirmation struct {
	// promise is the latest one that this node has granted.
	promise     statement
	isConfirmed bool
	// cancel ends the check of promise, if one has started.
	cancel context.CancelFunc
}

// requestConfirmation reports whether promise, which this node holds, is confirmed. Otherwise it starts the check, unless it has granted a later one.
func (s *Server) requestConfirmation(promise statement) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c := &s.confirmation
	if cmp.Or(cmp.Compare(promise.round, c.promise.round), cmp.Compare(promise.phase, c.promise.phase)) > 0 {
		if c.cancel != nil {
			c.cancel()
		}
		*c = confirmation{promise: promise}
	}
	if c.promise == promise && !c.isConfirmed {
		timing.SendSignal(s.promised)
	}
	return c.promise == promise && c.isConfirmed
}

// confirmPromises runs one check at a time until ctx ends, so repeated requests for a vote cause no further traffic.
func (s *Server) confirmPromises(ctx context.Context) {
	network := s.runtime.Network
	for timing.WaitForSignal(ctx, s.promised) {
		checkCtx, cancel := context.WithTimeout(ctx, phaseTimeout)
		s.mutex.Lock()
		s.confirmation.cancel = cancel
		pending := s.confirmation
		s.mutex.Unlock()
		payload := pending.promise.appendTo([]byte{formatVersion})
		isConfirmed := pending.isConfirmed || witness.Quorum{
			Network: network, Preferred: network.ListNodes(roster.RoleStorage),
			StoreAt: func(ctx context.Context, node roster.NodeID) (uint64, error) {
				reply, err := s.sendRequest(ctx, node, kindConfirm, s.serveConfirmation, payload)
				reader := wire.NewReader(reply)
				return reader.ReadUint64(), cmp.Or(err, reader.Finish())
			},
		}.Run(checkCtx) == nil
		cancel()
		s.mutex.Lock()
		if s.confirmation.promise == pending.promise {
			s.confirmation.isConfirmed = isConfirmed
		}
		s.mutex.Unlock()
	}
}

// serveConfirmation returns the incarnation if this server holds a promise durably. It grants nothing,
// so only a coordinator, under its own rate limit, begins a round.
func (s *Server) serveConfirmation(_ context.Context, _ roster.NodeID, payload []byte) ([]byte, error) {
	reader := newMessageReader(payload)
	promise := readStatement(reader)
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	if current, _ := s.getState(); !current.holds(promise) {
		return nil, fmt.Errorf("the server has not granted phase %d of round %d", promise.phase, promise.round)
	}
	if err := cmp.Or(s.saveState(), s.checkCurrent()); err != nil {
		return nil, err
	}
	return binary.BigEndian.AppendUint64(nil, s.incarnation), nil
}
