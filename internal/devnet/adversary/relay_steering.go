package adversary

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/devnet/adversary/attack"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
)

// steeringDelay is long enough for a light node to replace the delayed circuits.
const steeringDelay = 4 * time.Second

// steering drops or delays the replies that arrive from honest exits and
// middles, so that only circuits through colluders appear to work.
type steering struct {
	colluders []roster.NodeID
	// defaultMethod applies to the blocks that are not in blockMethods.
	defaultMethod string
	// blockMethods maps a header.Hash to an attack.Options.Method.
	blockMethods sync.Map
}

// steerBlock applies method to the replies for one block until ctx ends.
func (s *steering) steerBlock(ctx context.Context, hash header.Hash, method string) {
	s.blockMethods.Store(hash, method)
	context.AfterFunc(ctx, func() { s.blockMethods.Delete(hash) })
}

func (s *steering) getMethod(hash header.Hash) string {
	if method, found := s.blockMethods.Load(hash); found {
		return method.(string)
	}
	return s.defaultMethod
}

func (s *steering) filterReplies(next transport.MessageHandler) transport.MessageHandler {
	return func(from roster.NodeID, payload []byte) error {
		replies, err := relayproto.DecodeReplies(payload)
		if err != nil || slices.Contains(s.colluders, from) {
			return next(from, payload)
		}
		switch s.getMethod(replies.HeaderHash) {
		case attack.MethodDrop:
			return nil
		case attack.MethodDelay:
			delayed := bytes.Clone(payload)
			time.AfterFunc(steeringDelay, func() { _ = next(from, delayed) }) // The frame decoded above.
			return nil
		default:
			return next(from, payload)
		}
	}
}
