//go:build !js

package lightlink

import (
	"encoding/binary"
	"encoding/hex"
	"math"
	"net/http"
	"strconv"
	"time"

	"github.com/flynn/noise"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

// AdmitFunc returns 0 to admit a connection, or the time after which the light node may dial
// again. That time is rounded up to seconds and limited to MaxRetryAfter. remoteAddress must
// never be logged. Calls are concurrent. An admitted handshake can still fail, so an AdmitFunc
// must not reserve anything that only serve releases.
type AdmitFunc func(remoteAddress string) (retryAfter time.Duration)

// HandlerOption configures NewHandler.
type HandlerOption func(*handler)

// WithAdmission calls admit for each light node with a matching network file, before the
// upgrade and any public-key operation. Dial reports a refusal as a *BusyError.
func WithAdmission(admit AdmitFunc) HandlerOption {
	return func(h *handler) { h.admit = admit }
}

type handler struct {
	networkID [32]byte
	digest    roster.Digest
	linkKey   noise.DHKey
	admit     AdmitFunc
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
func NewHandler(
	network *roster.Network, key *roster.PrivateKey, serve func(Conn), options ...HandlerOption,
) http.Handler {
	h := &handler{
		networkID: network.ID,
		digest:    network.ComputeDigest(),
		linkKey:   noise.DHKey{Private: key.Link.Bytes(), Public: key.Link.PublicKey().Bytes()},
		admit:     func(string) time.Duration { return 0 },
		serve:     serve,
	}
	for _, applyOption := range options {
		applyOption(h)
	}
	return h
}

func (h *handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	hello, refusal := h.parseHello(request.URL.Query().Get(helloParameter))
	if hello == nil {
		sendRefusal(writer, request, refusal)
		return
	}
	if retryAfter := h.admit(request.RemoteAddr); retryAfter > 0 {
		sendRetryTime(writer, request, retryAfter)
		return
	}
	socket, response, err := acceptSocket(writer, request)
	if err != nil {
		return
	}
	conn := &encryptedConn{
		socket:        socket,
		remoteAddress: request.RemoteAddr,
		maxReadSize:   MaxUplinkSize,
		maxWriteSize:  MaxDownlinkSize,
	}
	answer, err := h.answerHello(conn, hello)
	if err != nil {
		answer = []byte{statusInvalidHello}
	}
	if socket.writeMessageAfter(response, answer) != nil || err != nil {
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
	if err != nil || len(data) == 0 || data[0] != protocolVersion {
		return nil, []byte{}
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

func sendRetryTime(writer http.ResponseWriter, request *http.Request, retryAfter time.Duration) {
	seconds := int(math.Ceil(min(retryAfter, MaxRetryAfter).Seconds()))
	if isBrowser := request.Header.Get("Origin") != ""; isBrowser {
		sendRefusal(writer, request, binary.BigEndian.AppendUint32([]byte{statusBusy}, uint32(seconds)))
		return
	}
	writer.Header().Set("Retry-After", strconv.Itoa(seconds))
	writer.Header().Set("Connection", "close")
	writer.WriteHeader(http.StatusServiceUnavailable)
}
