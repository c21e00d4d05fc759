package lightlink

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/url"
	"time"

	"github.com/flynn/noise"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

// Dialer connects to the relays of one network. It is safe for concurrent use.
type Dialer struct {
	network  *roster.Network
	preamble preamble
	sockets  socketDialer
	// random is the source of ephemeral keys.
	random      io.Reader
	newerRelays newerRelays
}

// NewDialer hashes the keys of network once for all dials. A nil dial selects TCP through the
// environment's proxy, if any; an invalid proxy variable is then an error. In js/wasm, dial is ignored.
func NewDialer(network *roster.Network, dial DialFunc) (*Dialer, error) {
	sockets, err := newSocketDialer(dial)
	if err != nil {
		return nil, err
	}
	return &Dialer{
		network:  network,
		preamble: preamble{cipherID: platformCipher, digest: network.ComputeDigest()},
		sockets:  sockets,
		random:   rand.Reader,
	}, nil
}

// WithNetwork returns a Dialer for another epoch, which shares the traffic counters of d.
func (d *Dialer) WithNetwork(network *roster.Network) *Dialer {
	return &Dialer{network: network, preamble: preamble{cipherID: d.preamble.cipherID, digest: network.ComputeDigest()}, sockets: d.sockets, random: d.random}
}

// Dial opens one connection with a new Dialer.
func Dial(ctx context.Context, network *roster.Network, relayIndex int, dial DialFunc) (Conn, error) {
	dialer, err := NewDialer(network, dial)
	if err != nil {
		return nil, err
	}
	return dialer.Dial(ctx, relayIndex)
}

// Dial connects to relay relayIndex and authenticates it, within 10 s. ctx does not affect the
// returned connection. If the relay refuses, the error wraps a *MismatchError, and possibly ErrUpdateRequired.
// If it has no time for the handshake, the error wraps a *BusyError.
func (d *Dialer) Dial(ctx context.Context, relayIndex int) (Conn, error) {
	return d.dial(ctx, relayIndex, false)
}

// DialStandby is Dial for a node that has another connection. A busy relay serves the others first.
func (d *Dialer) DialStandby(ctx context.Context, relayIndex int) (Conn, error) {
	return d.dial(ctx, relayIndex, true)
}

func (d *Dialer) dial(ctx context.Context, relayIndex int, isStandby bool) (Conn, error) {
	if relayIndex < 0 || relayIndex >= len(d.network.Relays) {
		return nil, fmt.Errorf("relayIndex %d out of range [0, %d)", relayIndex, len(d.network.Relays))
	}
	conn, err := d.dialRelay(ctx, &d.network.Relays[relayIndex], isStandby)
	if err != nil {
		err = fmt.Errorf("connect to relay %d: %w", relayIndex, err)
	}
	if err := d.newerRelays.recordDial(relayIndex, len(d.network.Relays), err); err != nil {
		return nil, err
	}
	return newFirstSession(conn, nil), nil
}

// OpenSession adds a session of the Dialer's epoch to the connection of shared, an unwrapped result of any epoch's Dialer. The relay
// must have the same link key in both epochs. If it does not answer within 10 s, the whole connection is closed.
func (d *Dialer) OpenSession(ctx context.Context, shared Conn) (Conn, error) {
	m := shared.(*session).multiplexer
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.waitForWritesLocked() // The relay requires consecutive IDs.
	if len(m.sessions) == 0 || m.nextID == controlID {
		return nil, errors.New("the connection is closed, or has used all session IDs")
	}
	opened := m.addSessionLocked()
	m.assignReaderLocked()
	defer context.AfterFunc(ctx, func() { _ = opened.Close() })()
	defer time.AfterFunc(handshakeTimeout, func() { m.fail(context.DeadlineExceeded) }).Stop()
	_ = m.writeLocked(controlID, d.preamble.digest.Append([]byte{operationOpen, opened.id})) // A failure closes opened.
	for !opened.isAccepted && opened.err == nil {
		m.waitLocked()
	}
	if !opened.isAccepted {
		return nil, fmt.Errorf("open a session: %w", opened.err)
	}
	return opened, nil
}

func (d *Dialer) dialRelay(ctx context.Context, relay *roster.Member, isStandby bool) (*encryptedConn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	state, hello, err := d.beginHandshake(relay.LinkKey)
	if err != nil {
		return nil, err
	}
	parameters := url.Values{helloParameter: {hex.EncodeToString(hello)}}
	if isStandby {
		parameters.Set(standbyParameter, "1")
	}
	socket, err := d.dialSocket(ctx, relay, parameters)
	if err != nil {
		return nil, err
	}
	conn := &encryptedConn{
		socket:        socket,
		remoteAddress: relay.LightURL,
		maxReadSize:   MaxDownlinkSize,
		maxWriteSize:  MaxUplinkSize,
	}
	stop := context.AfterFunc(ctx, socket.close)
	err = d.readAnswer(conn, state)
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		socket.close()
		return nil, fmt.Errorf("handshake: %w", err)
	}
	return conn, nil
}

func (d *Dialer) dialSocket(ctx context.Context, relay *roster.Member, parameters url.Values) (socket, error) {
	target, err := url.Parse(relay.LightURL)
	if err != nil {
		return nil, err
	}
	target.RawQuery = parameters.Encode() // A light URL has no query of its own.
	return d.sockets.dialSocket(ctx, target)
}

func (d *Dialer) beginHandshake(linkKey [32]byte) (state *noise.HandshakeState, hello []byte, err error) {
	config, err := d.preamble.newNoiseConfig(d.network.ID)
	if err != nil {
		return nil, nil, err
	}
	config.Initiator = true
	config.PeerStatic = linkKey[:]
	config.Random = d.random
	state, err = noise.NewHandshakeState(config)
	if err != nil {
		return nil, nil, err
	}
	hello, _, _, err = state.WriteMessage(d.preamble.encode(), nil)
	return state, hello, err
}

// readAnswer sets the ciphers of conn.
func (d *Dialer) readAnswer(conn *encryptedConn, state *noise.HandshakeState) (err error) {
	defer conn.received.release()
	if err := conn.socket.readMessage(&conn.received, maxAnswerSize); err != nil {
		return err
	}
	answer := conn.received.data
	if len(answer) == 0 {
		return errors.New("the answer is empty")
	}
	if answer[0] != statusAccepted {
		return d.decodeRefusal(answer)
	}
	_, conn.sendCipher, conn.receiveCipher, err = state.ReadMessage(nil, answer[1:])
	return err
}

func (d *Dialer) decodeRefusal(answer []byte) error {
	reader := wire.NewReader(answer)
	var refusal error
	switch reader.ReadUint8() {
	case statusNetworkMismatch:
		digest := roster.ReadDigest(reader)
		if err := d.preamble.digest.Compare(digest, "the relay"); err != nil {
			refusal = &MismatchError{Cause: err, RelayEpoch: digest.GetEpoch()}
		}
	case statusInvalidHello:
		refusal = &MismatchError{Cause: errors.New("the relay has another link key than the network file")}
	case statusNoEpoch:
		refusal = &MismatchError{Cause: errors.New("the relay serves no epoch: it is retired, or not ready"), RelayEpoch: reader.ReadUint32()}
	case statusBusy:
		refusal = &BusyError{min(time.Duration(reader.ReadUint8())*time.Second, maxRetryDelay)}
	case statusVersionMismatch:
		refusal = newVersionError(reader.ReadUint8())
	}
	if refusal == nil || reader.Finish() != nil {
		return fmt.Errorf("invalid answer of %d bytes with status %d", len(answer), answer[0])
	}
	return refusal
}
