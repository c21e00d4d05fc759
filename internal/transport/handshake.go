package transport

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/flynn/noise"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/crypto/noisecipher"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

const (
	protocolVersion = 6
	protocolLabel   = "dasnet server link"
	dialerLabel     = "dasnet link dialer"
	listenerLabel   = "dasnet link listener"

	dialTimeout            = 5 * time.Second
	handshakeTimeout       = 10 * time.Second
	maxHandshakeRecordSize = 256
)

// credentials are the local inputs of a handshake.
type credentials struct {
	// network is nil for portEpoch.
	network *roster.Network
	epoch   helloEpoch
	digest  roster.Digest
	// key and role are zero for an anonymous reader.
	key  ed25519.PrivateKey
	role roster.Role
	// incarnation is drawn at each start, so a peer can distinguish a restart
	// from a duplicate connection.
	incarnation uint64
}

func newCredentials(network *roster.Network, key ed25519.PrivateKey) credentials {
	c := credentials{network: network, epoch: getHelloEpoch(network), digest: network.ComputeDigest(), key: key, incarnation: rand.Uint64()}
	if key != nil {
		self, _ := network.FindNode(key.Public().(ed25519.PublicKey))
		c.role = self.Role
	}
	return c
}

// session is an encrypted connection. The handshake is Noise NN, after which
// each side signs the handshake hash with its roster key.
type session struct {
	conn            net.Conn
	records         *recordReader
	sendCipher      *noise.CipherState
	receiveCipher   *noise.CipherState
	epoch           helloEpoch
	peer            roster.NodeID
	peerIncarnation uint64
	peerRoleSize    int // the number of storage nodes or relays if peer is one, and otherwise 0
	isInbound       bool
	createdAt       time.Time

	sendWindowSize, receiveWindowSize int64
}

// dialSession connects to the roster member target and authenticates it.
func (c credentials) dialSession(ctx context.Context, dial DialFunc, target roster.NodeID) (*session, error) {
	member, ok := c.network.GetMember(target)
	if !ok {
		return nil, fmt.Errorf("node %v is not in the roster", target)
	}
	return c.dialAddress(ctx, dial, member.Address, target)
}

func (c credentials) dialAddress(ctx context.Context, dial DialFunc, address string, target roster.NodeID) (*session, error) {
	dialContext, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := dial(dialContext, "tcp", address)
	if err != nil {
		return nil, err
	}
	return openSession(ctx, conn, true, func(s *session, state *noise.HandshakeState) error {
		return c.initiateHandshake(s, state, target)
	})
}

// acceptSession authenticates an inbound connection.
func (p *Port) acceptSession(conn net.Conn) (*session, error) {
	return openSession(p.ctx, conn, false, p.answerHandshake)
}

// openSession runs exchange on conn, and closes conn if it fails.
func openSession(ctx context.Context, conn net.Conn, initiator bool, exchange func(*session, *noise.HandshakeState) error) (*session, error) {
	s := &session{conn: conn, records: newRecordReader(conn), isInbound: !initiator, createdAt: time.Now()}
	s.sendWindowSize, s.receiveWindowSize = minWindowSize, minWindowSize
	err := s.runHandshakeStep(ctx, func() error {
		state, err := noise.NewHandshakeState(noise.Config{
			CipherSuite: noisecipher.AESGCM,
			Pattern:     noise.HandshakeNN,
			Initiator:   initiator,
			Prologue:    append([]byte(protocolLabel), protocolVersion),
		})
		if err != nil {
			return err
		}
		return exchange(s, state)
	})
	if err != nil {
		return nil, fmt.Errorf("handshake: %w", err)
	}
	return s, nil
}

// runHandshakeStep bounds step by ctx and handshakeTimeout, and closes the
// connection if it fails.
func (s *session) runHandshakeStep(ctx context.Context, step func() error) error {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	stop := context.AfterFunc(ctx, func() { _ = s.conn.Close() })
	err := step()
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		_ = s.conn.Close()
	}
	return err
}

func (c credentials) initiateHandshake(s *session, state *noise.HandshakeState, target roster.NodeID) error {
	hello, _, _, err := state.WriteMessage(make([]byte, recordPrefixSize), encodeHello(c.epoch))
	if err != nil {
		return err
	}
	if _, err := s.conn.Write(setRecordLength(hello)); err != nil {
		return err
	}
	answer, err := s.records.readRecord(maxHandshakeRecordSize)
	if err != nil {
		return fmt.Errorf("no answer to protocol version %d: %w", protocolVersion, err)
	}
	if _, s.sendCipher, s.receiveCipher, err = state.ReadMessage(nil, answer); err != nil {
		return err
	}
	if s.epoch = c.epoch; s.epoch == portEpoch {
		return nil
	}
	if err := c.readIdentity(s, listenerLabel, state.ChannelBinding()); err != nil {
		return err
	}
	if s.peer != target {
		return fmt.Errorf("listener authenticated as %v, expected %v", s.peer, target)
	}
	return c.writeIdentity(s, nil, dialerLabel, state.ChannelBinding())
}

func (p *Port) answerHandshake(s *session, state *noise.HandshakeState) error {
	message, err := s.records.readRecord(maxHandshakeRecordSize)
	if err != nil {
		return err
	}
	hello, _, _, err := state.ReadMessage(nil, message)
	if err != nil {
		return err
	}
	if s.epoch, err = decodeHello(hello); err != nil {
		return err
	}
	var answer []byte
	if answer, s.receiveCipher, s.sendCipher, err = state.WriteMessage(make([]byte, recordPrefixSize), nil); err != nil {
		return err
	}
	answer = setRecordLength(answer)
	if s.epoch == portEpoch {
		_, err := s.conn.Write(answer)
		return err
	}
	c := p.findCredentials(s.epoch)
	if c.key == nil {
		refusal := c.digest.Append(make([]byte, recordPrefixSize, maxHandshakeRecordSize))
		return cmp.Or(s.writeHandshakeRecord(answer, refusal), fmt.Errorf("no node runs epoch %d", s.epoch))
	}
	if err := c.writeIdentity(s, answer, listenerLabel, state.ChannelBinding()); err != nil {
		return err
	}
	return c.readIdentity(s, dialerLabel, state.ChannelBinding())
}

// writeIdentity sends preceding and the local identity record in one write.
func (c credentials) writeIdentity(s *session, preceding []byte, label string, handshakeHash []byte) error {
	record := make([]byte, recordPrefixSize, maxHandshakeRecordSize)
	if c.key != nil {
		record = c.digest.Append(record)
		record = append(record, c.key.Public().(ed25519.PublicKey)...)
		record = binary.BigEndian.AppendUint64(record, c.incarnation)
		record = append(record, ed25519.Sign(c.key, slices.Concat([]byte(label), handshakeHash))...)
	}
	return s.writeHandshakeRecord(preceding, record)
}

func (s *session) writeHandshakeRecord(preceding, record []byte) error {
	record, err := sealRecord(s.sendCipher, record)
	if err != nil {
		return err
	}
	_, err = s.conn.Write(append(preceding, record...))
	return err
}

// readIdentity sets s.peer from the peer's identity record.
func (c credentials) readIdentity(s *session, label string, handshakeHash []byte) error {
	identity, err := s.readPlaintext(maxHandshakeRecordSize)
	if err != nil {
		return err
	}
	// The digest is compared first: it explains why a key is not in the roster.
	if len(identity) > 0 {
		reader := wire.NewReader(identity)
		digest := roster.ReadDigest(reader)
		if identity = reader.ReadRemaining(); len(identity) == 0 && reader.Err() == nil {
			return c.explainRefusal(digest)
		}
		if err := cmp.Or(reader.Err(), c.digest.Compare(digest, "the peer")); err != nil {
			return err
		}
	}
	s.peer, s.peerIncarnation, err = verifyIdentity(c.network, identity, slices.Concat([]byte(label), handshakeHash))
	s.sendWindowSize, s.receiveWindowSize = computeWindowSize(c.network, c.role), computeWindowSize(c.network, s.peer.Role)
	s.peerRoleSize = map[roster.Role]int{roster.RoleStorage: len(c.network.Storage), roster.RoleRelay: len(c.network.Relays)}[s.peer.Role]
	return err
}

// verifyIdentity returns the member that signed signedData, or the anonymous
// node ID for an empty identity.
func verifyIdentity(network *roster.Network, identity, signedData []byte) (peer roster.NodeID, incarnation uint64, err error) {
	if len(identity) == 0 {
		return roster.NodeID{}, 0, nil
	}
	reader := wire.NewReader(identity)
	key := ed25519.PublicKey(reader.ReadBytes(ed25519.PublicKeySize))
	incarnation = reader.ReadUint64()
	signature := reader.ReadBytes(ed25519.SignatureSize)
	if err := reader.Finish(); err != nil {
		return roster.NodeID{}, 0, fmt.Errorf("decode identity: %w", err)
	}
	peer, ok := network.FindNode(key)
	if !ok {
		return roster.NodeID{}, 0, fmt.Errorf("identity key %x is not in the roster", []byte(key))
	}
	if !ed25519.Verify(key, signedData, signature) {
		return roster.NodeID{}, 0, fmt.Errorf("invalid handshake signature for %v", peer)
	}
	return peer, incarnation, nil
}

// readPlaintext decrypts the next record in place. The result is valid until
// the next call.
func (s *session) readPlaintext(maxSize int) ([]byte, error) {
	message, err := s.records.readRecord(maxSize)
	if err != nil {
		return nil, err
	}
	plaintext, err := s.receiveCipher.Decrypt(message[:0], nil, message)
	if err != nil {
		return nil, fmt.Errorf("%w: decrypt record of %d bytes: %w", errProtocol, len(message), err)
	}
	return plaintext, nil
}

func (s *session) isAnonymous() bool { return s.peer.Role == roster.RoleAnonymous }
