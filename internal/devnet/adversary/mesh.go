package adversary

import (
	"bytes"
	"context"
	"sync"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/relayproto"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/dispersalproto"
	"github.com/baltra/dasnet/internal/server/voting"
	"github.com/baltra/dasnet/internal/transport"
)

// middleware decorates the handler of one kind of message.
type middleware = func(next transport.MessageHandler) transport.MessageHandler

// interceptedMesh applies middleware to the handlers that honest code registers.
type interceptedMesh struct {
	transport.Mesh
	middlewares map[transport.Kind]middleware
}

func (m interceptedMesh) Handle(kind transport.Kind, maxSize int, handler transport.MessageHandler) {
	if decorate := m.middlewares[kind]; decorate != nil {
		handler = decorate(handler)
	}
	m.Mesh.Handle(kind, maxSize, handler)
}

// scannedPrefixSize covers the header of a message and the longest list of header hashes.
const scannedPrefixSize = 2100

// censoredMesh keeps the honest code of a colluding server from forwarding,
// fetching, recovering or disproving an attacked block. It drops every message
// of dispersal, voting and recovery that contains a censored header or its
// hash, except relay votes, and received headers and certificates.
type censoredMesh struct {
	transport.Mesh

	mutex    sync.RWMutex
	patterns [][]byte
}

func (m *censoredMesh) censorHeader(censored header.Header) {
	hash := censored.Hash()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.patterns = append(m.patterns, hash[:], censored.Signature[:])
}

func (m *censoredMesh) isCensored(kind transport.Kind, payload []byte) bool {
	if kind >= relayproto.KindMiddleRequests || kind == voting.KindRelayVote {
		return false
	}
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	for _, pattern := range m.patterns {
		if bytes.Contains(payload[:min(len(payload), scannedPrefixSize)], pattern) {
			return true
		}
	}
	return false
}

func (m *censoredMesh) Send(to roster.NodeID, kind transport.Kind, priority transport.Priority, parts ...[]byte) bool {
	return len(parts) > 0 && m.isCensored(kind, parts[0]) || m.Mesh.Send(to, kind, priority, parts...)
}

func (m *censoredMesh) Request(
	ctx context.Context, to roster.NodeID, kind transport.Kind, payload []byte, maxReplySize int,
) ([]byte, error) {
	if m.isCensored(kind, payload) {
		return nil, transport.ErrNotConnected
	}
	return m.Mesh.Request(ctx, to, kind, payload, maxReplySize)
}

func (m *censoredMesh) Handle(kind transport.Kind, maxSize int, handler transport.MessageHandler) {
	m.Mesh.Handle(kind, maxSize, func(from roster.NodeID, payload []byte) error {
		if kind != dispersalproto.KindRecord && m.isCensored(kind, payload) {
			return nil
		}
		return handler(from, payload)
	})
}

func (m *censoredMesh) HandleRequest(
	kind transport.Kind, options transport.RequestOptions, handler transport.RequestHandler,
) {
	m.Mesh.HandleRequest(kind, options, func(ctx context.Context, from roster.NodeID, payload []byte) ([]byte, error) {
		if m.isCensored(kind, payload) {
			return nil, transport.ErrBusy
		}
		return handler(ctx, from, payload)
	})
}
