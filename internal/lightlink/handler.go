//go:build !js

package lightlink

import (
	"net/http"
	"time"

	"github.com/flynn/noise"

	"github.com/baltra/dasnet/internal/roster"
	"github.com/baltra/dasnet/internal/wire"
)

// maxPendingHandshakes bounds the upgraded connections that serve has not seen yet.
const maxPendingHandshakes = 8192

type handler struct {
	networkID      [32]byte
	linkKey        noise.DHKey
	serve          func(Conn)
	handshakeSlots chan struct{}
}

// NewHandler returns a relay's endpoint for light nodes. After each handshake
// it calls serve, and closes the connection when serve returns. serve runs on a
// new goroutine that outlives ServeHTTP, which frees the HTTP server's buffers;
// limit, close and await connections there. key must be a relay's key.
func NewHandler(network *roster.Network, key *roster.PrivateKey, serve func(Conn)) http.Handler {
	return &handler{
		networkID:      network.ID,
		linkKey:        noise.DHKey{Private: key.Link.Bytes(), Public: key.Link.PublicKey().Bytes()},
		serve:          serve,
		handshakeSlots: make(chan struct{}, maxPendingHandshakes),
	}
}

func (h *handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	select {
	case h.handshakeSlots <- struct{}{}:
		defer func() { <-h.handshakeSlots }()
	default:
		http.Error(writer, "too many pending handshakes", http.StatusServiceUnavailable)
		return
	}
	socket, err := acceptSocket(writer, request)
	if err != nil {
		return // acceptSocket has sent the HTTP error.
	}
	conn := &encryptedConn{socket: socket, remoteAddress: request.RemoteAddr, maxReadSize: MaxUplinkSize, maxWriteSize: MaxDownlinkSize}
	timeout := time.AfterFunc(handshakeTimeout, socket.close)
	err = h.answerHandshake(conn)
	if !timeout.Stop() || err != nil {
		socket.close()
		return
	}
	go func() {
		defer socket.close()
		h.serve(conn)
	}()
}

func (h *handler) answerHandshake(conn *encryptedConn) error {
	defer conn.received.release()
	if err := conn.socket.readMessage(&conn.received, maxHandshakeMessageSize); err != nil {
		return err
	}
	state, err := h.readHello(conn.received.data)
	if err != nil {
		return err
	}
	var answer []byte
	if answer, conn.receiveCipher, conn.sendCipher, err = state.WriteMessage(nil, nil); err != nil {
		return err
	}
	return conn.socket.writeMessage(answer)
}

// readHello verifies a light node's first message.
func (h *handler) readHello(hello []byte) (*noise.HandshakeState, error) {
	reader := wire.NewReader(hello)
	reader.ExpectVersion(protocolVersion)
	config, err := newNoiseConfig(h.networkID, reader.ReadUint8())
	if reader.Fail(err); reader.Err() != nil {
		return nil, reader.Err()
	}
	config.StaticKeypair = h.linkKey
	state, err := noise.NewHandshakeState(config)
	if err != nil {
		return nil, err
	}
	_, _, _, err = state.ReadMessage(nil, reader.ReadRemaining())
	return state, err
}
