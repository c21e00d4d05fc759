package lightlink

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"net/url"
	"slices"

	"github.com/flynn/noise"

	"github.com/baltra/dasnet/internal/crypto/noisecipher"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

const (
	protocolVersion = 3
	protocolLabel   = "dasnet light link"

	cipherAESGCM     = 1
	cipherChaChaPoly = 2

	// preambleSize covers the version and cipher bytes of the first message.
	preambleSize = 2
	answerSize   = 48
	// helloParameter carries the first message in the upgrade request, which saves a round trip.
	helloParameter = "hello"
)

// newNoiseConfig returns the part of the configuration that both ends share.
func newNoiseConfig(networkID [32]byte, cipherID byte) (noise.Config, error) {
	config := noise.Config{
		Pattern:  noise.HandshakeNK,
		Prologue: slices.Concat([]byte(protocolLabel), []byte{protocolVersion, cipherID}, networkID[:]),
	}
	switch cipherID {
	case cipherAESGCM:
		config.CipherSuite = noisecipher.AESGCM
	case cipherChaChaPoly:
		config.CipherSuite = noisecipher.ChaChaPoly
	default:
		return config, fmt.Errorf("unknown cipher %d", cipherID)
	}
	return config, nil
}

// Dial connects to relay relayIndex and authenticates it, within 10 s. ctx does
// not affect the returned connection. A nil dial selects TCP through the
// environment's HTTP proxy, if any. In js/wasm, dial is ignored.
func Dial(ctx context.Context, network *roster.Network, relayIndex int, dial DialFunc) (Conn, error) {
	if relayIndex < 0 || relayIndex >= len(network.Relays) {
		return nil, fmt.Errorf("relayIndex %d out of range [0, %d)", relayIndex, len(network.Relays))
	}
	config, err := newNoiseConfig(network.ID, platformCipher)
	if err != nil {
		return nil, err
	}
	conn, err := dialRelay(ctx, &network.Relays[relayIndex], config, dial)
	if err != nil {
		return nil, fmt.Errorf("connect to relay %d: %w", relayIndex, err)
	}
	return conn, nil
}

func dialRelay(ctx context.Context, relay *roster.Member, config noise.Config, dial DialFunc) (*encryptedConn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	state, hello, err := beginHandshake(config, relay.LinkKey)
	if err != nil {
		return nil, err
	}
	target, err := url.Parse(relay.LightURL)
	if err != nil {
		return nil, err
	}
	query := target.Query()
	query.Set(helloParameter, hex.EncodeToString(hello))
	target.RawQuery = query.Encode()
	socket, err := dialSocket(ctx, target.String(), dial)
	if err != nil {
		return nil, err
	}
	conn := &encryptedConn{socket: socket, remoteAddress: relay.LightURL, maxReadSize: MaxDownlinkSize, maxWriteSize: MaxUplinkSize}
	stop := context.AfterFunc(ctx, socket.close)
	err = conn.readAnswer(state)
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		socket.close()
		return nil, fmt.Errorf("handshake: %w", err)
	}
	return conn, nil
}

func beginHandshake(config noise.Config, linkKey [32]byte) (state *noise.HandshakeState, hello []byte, err error) {
	config.Initiator, config.PeerStatic = true, linkKey[:]
	if state, err = noise.NewHandshakeState(config); err != nil {
		return nil, nil, err
	}
	preamble := config.Prologue[len(protocolLabel):][:preambleSize]
	hello, _, _, err = state.WriteMessage(slices.Clone(preamble), nil)
	return state, hello, err
}

func (c *encryptedConn) readAnswer(state *noise.HandshakeState) (err error) {
	defer c.received.release()
	if err := c.socket.readMessage(&c.received, answerSize); err != nil {
		return err
	}
	if len(c.received.data) == 0 {
		return errors.New("refused; the relay has another key, network ID or protocol version")
	}
	_, c.sendCipher, c.receiveCipher, err = state.ReadMessage(nil, c.received.data)
	return err
}
