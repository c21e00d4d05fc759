//go:build !js

package lightlink

import (
	"encoding/hex"
	"net/http"
	"time"

	"github.com/flynn/noise"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

// HandlerOptions holds the optional parameters of NewHandler.
type HandlerOptions struct {
	// IdleTimeout, unless it is 0, ends a Read once the light node has sent no message for that long.
	// Without it, a connection that a NAT has dropped holds its memory until the relay writes to it.
	IdleTimeout time.Duration
	// CountDrop, if set, receives a constant for each connection that the link itself refuses or ends.
	CountDrop func(reason string)
	// WaitForTurn, if set, precedes the public-key operations of each handshake. A result above 0 refuses the light node for that long.
	WaitForTurn func(remoteAddress string, isStandby bool) (retryDelay time.Duration)
}

type handler struct {
	HandlerOptions
	networkID [32]byte
	digest    roster.Digest
	linkKey   noise.DHKey
	serve     func(Conn)
}

// hello is a light node's first message.
type hello struct {
	preamble
	noiseMessage []byte
}

// NewHandler returns a relay's endpoint for light nodes. After each handshake
// it calls serve, and closes the connection when serve returns. serve runs on a
// new goroutine that outlives ServeHTTP, which frees the HTTP server's buffers;
// limit, close and await connections there. key must be a relay's key.
func NewHandler(network *roster.Network, key *roster.PrivateKey, serve func(Conn), options HandlerOptions) http.Handler {
	if options.CountDrop == nil {
		options.CountDrop = func(string) {}
	}
	return &handler{
		HandlerOptions: options,
		networkID:      network.ID,
		digest:         network.ComputeDigest(),
		linkKey:        noise.DHKey{Private: key.Link.Bytes(), Public: key.Link.PublicKey().Bytes()},
		serve:          serve,
	}
}

func (h *handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	query := request.URL.Query()
	hello, refusal := h.parseHello(query.Get(helloParameter))
	if hello == nil {
		h.CountDrop("client_mismatch")
		sendRefusal(writer, request, refusal)
		return
	}
	if h.WaitForTurn != nil {
		if retryDelay := h.WaitForTurn(request.RemoteAddr, query.Has(standbyParameter)); retryDelay > 0 {
			h.CountDrop("handshake_rate")
			sendRefusal(writer, request, []byte{statusBusy, byte(min(retryDelay, maxRetryDelay) / time.Second)})
			return
		}
	}
	socket, response, err := acceptSocket(writer, request)
	if err != nil {
		h.CountDrop("client_protocol_error")
		return
	}
	socket.countDrop = h.CountDrop
	conn := &encryptedConn{
		socket:        socket,
		countDrop:     h.CountDrop,
		remoteAddress: request.RemoteAddr,
		maxReadSize:   MaxUplinkSize,
		maxWriteSize:  MaxDownlinkSize,
	}
	answer, err := h.answerHello(conn, hello)
	if err != nil {
		h.CountDrop("client_mismatch")
		answer = []byte{statusInvalidHello}
	}
	if socket.writeMessageAfter(response, answer) != nil || err != nil || socket.stream.startTimeout(h.IdleTimeout) != nil {
		socket.close()
		return
	}
	go func() {
		defer socket.close()
		h.serve(conn)
	}()
}

// parseHello compares the version and the network file, with no public-key operation. It returns
// either the hello, or nil and the answer that refuses it.
func (h *handler) parseHello(encoded string) (parsed *hello, refusal []byte) {
	data, err := hex.DecodeString(encoded)
	if err != nil || len(data) == 0 {
		return nil, []byte{statusInvalidHello}
	}
	if data[0] != protocolVersion {
		return nil, []byte{statusVersionMismatch, protocolVersion}
	}
	reader := wire.NewReader(data[1:])
	parsed = new(hello)
	parsed.cipherID = reader.ReadUint8()
	parsed.digest = roster.ReadDigest(reader)
	parsed.noiseMessage = reader.ReadRemaining()
	if reader.Err() != nil || len(parsed.noiseMessage) != noiseMessageSize {
		return nil, []byte{statusInvalidHello}
	}
	if h.digest.Compare(parsed.digest, "the light node") != nil {
		return nil, h.digest.Append([]byte{statusNetworkMismatch})
	}
	return parsed, nil
}

// answerHello verifies hello and sets the ciphers of conn.
func (h *handler) answerHello(conn *encryptedConn, hello *hello) (answer []byte, err error) {
	config, err := hello.newNoiseConfig(h.networkID)
	if err != nil {
		return nil, err
	}
	config.StaticKeypair = h.linkKey
	state, err := noise.NewHandshakeState(config)
	if err != nil {
		return nil, err
	}
	if _, _, _, err := state.ReadMessage(nil, hello.noiseMessage); err != nil {
		return nil, err
	}
	answer, conn.receiveCipher, conn.sendCipher, err = state.WriteMessage([]byte{statusAccepted}, nil)
	return answer, err
}

// sendRefusal answers in a WebSocket message, because a browser hides the response to a failed upgrade.
func sendRefusal(writer http.ResponseWriter, request *http.Request, answer []byte) {
	socket, response, err := acceptSocket(writer, request)
	if err == nil {
		_ = socket.writeMessageAfter(response, answer)
		socket.close()
	}
}
