//go:build !js

package lightlink

import (
	"encoding/hex"
	"net/http"

	"github.com/flynn/noise"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

type handler struct {
	networkID [32]byte
	linkKey   noise.DHKey
	serve     func(Conn)
}

// NewHandler returns a relay's endpoint for light nodes. After each handshake
// it calls serve, and closes the connection when serve returns. serve runs on a
// new goroutine that outlives ServeHTTP, which frees the HTTP server's buffers;
// limit, close and await connections there. key must be a relay's key.
func NewHandler(network *roster.Network, key *roster.PrivateKey, serve func(Conn)) http.Handler {
	return &handler{
		networkID: network.ID,
		linkKey:   noise.DHKey{Private: key.Link.Bytes(), Public: key.Link.PublicKey().Bytes()},
		serve:     serve,
	}
}

func (h *handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	socket, err := acceptSocket(writer, request)
	if err != nil {
		return // acceptSocket has sent the HTTP error.
	}
	conn := &encryptedConn{socket: socket, remoteAddress: request.RemoteAddr, maxReadSize: MaxUplinkSize, maxWriteSize: MaxDownlinkSize}
	answer, refusal := h.answerHello(conn, request.URL.Query().Get(helloParameter))
	if err := socket.writeMessage(answer); err != nil || refusal != nil {
		socket.close()
		return
	}
	go func() {
		defer socket.close()
		h.serve(conn)
	}()
}

// answerHello sets the ciphers of conn. On error, the answer is empty.
func (h *handler) answerHello(conn *encryptedConn, encodedHello string) (answer []byte, err error) {
	hello, err := hex.DecodeString(encodedHello)
	if err != nil {
		return nil, err
	}
	state, err := h.readHello(hello)
	if err != nil {
		return nil, err
	}
	answer, conn.receiveCipher, conn.sendCipher, err = state.WriteMessage(nil, nil)
	return answer, err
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
