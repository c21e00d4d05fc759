//go:build !js

package lightlink

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/flynn/noise"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/roster"
)

// HandlerOptions holds the optional parameters of a Handler.
type HandlerOptions struct {
	// IdleTimeout, unless it is 0, ends a Read once the light node has sent no message for that long.
	// Without it, a connection that a NAT has dropped holds its memory until the relay writes to it.
	IdleTimeout time.Duration
	// CountDrop, if set, receives a constant for each connection that the link itself refuses or ends.
	CountDrop func(reason string)
	// WaitForTurn, if set, precedes the public-key operations of each handshake. A result above 0 refuses the light node for that long.
	WaitForTurn func(remoteAddress string, isStandby bool) (retryDelay time.Duration)
	// SendsGreeting is set if each epoch's serve function writes at once. The answer to the hello then
	// waits for its first Write or Read, so that both share one packet.
	SendsGreeting bool
	// ListLinks, if set, returns the encoded links that follow afterEpoch, in order. The handler does not modify them.
	ListLinks func(afterEpoch uint32) [][]byte
	// AcceptLink, if set, verifies and adds an encoded link that a light node offers. It must not retain it.
	AcceptLink func(encoded []byte) error
	// GetLatestEpoch, if set, returns the latest known epoch. A Handler that serves none reports it, so that light nodes offer the later links.
	GetLatestEpoch func() uint32
}

// maxOfferCount bounds the offered links that a Handler reads at once.
const maxOfferCount = 4

// Handler is a relay's endpoint for light nodes. It serves any number of epochs, and the digest in a hello selects one.
type Handler struct {
	options    HandlerOptions
	offerCount atomic.Int32

	mutex     sync.RWMutex
	endpoints []*endpoint // In ascending order of epoch.
}

// endpoint is the relay in one epoch.
type endpoint struct {
	network *roster.Network
	digest  roster.Digest
	linkKey noise.DHKey
	serve   func(Conn)
	// handleOpen is that of the connections whose hello names this epoch.
	handleOpen func(*session, []byte)
}

// hello is a light node's first message.
type hello struct {
	preamble
	noiseMessage []byte
	endpoint     *endpoint
}

// NewEmptyHandler returns a Handler without an epoch.
func NewEmptyHandler(options HandlerOptions) *Handler {
	if options.CountDrop == nil {
		options.CountDrop = func(string) {}
	}
	return &Handler{options: options}
}

// NewHandler returns a Handler with one epoch; see AddEpoch.
func NewHandler(network *roster.Network, key *roster.PrivateKey, serve func(Conn), options HandlerOptions) *Handler {
	h := NewEmptyHandler(options)
	h.AddEpoch(network, key, serve)
	return h
}

// AddEpoch accepts the light nodes of network until removeEpoch is called. For each session
// it calls serve, and closes the session when serve returns. serve runs on a
// new goroutine that outlives ServeHTTP, which frees the HTTP server's buffers;
// limit, close and await connections there. key must be a relay's key.
func (h *Handler) AddEpoch(network *roster.Network, key *roster.PrivateKey, serve func(Conn)) (removeEpoch func()) {
	added := &endpoint{
		network: network, digest: network.ComputeDigest(), serve: serve,
		linkKey: noise.DHKey{Private: key.Link.Bytes(), Public: key.Link.PublicKey().Bytes()},
	}
	added.handleOpen = func(opened *session, digest []byte) { h.handleOpen(added.linkKey.Public, opened, digest) }
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.endpoints = append(h.endpoints, added)
	slices.SortFunc(h.endpoints, func(a, b *endpoint) int { return cmp.Compare(a.network.Epoch, b.network.Epoch) })
	return func() {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.endpoints = slices.DeleteFunc(h.endpoints, func(e *endpoint) bool { return e == added })
	}
}

// findEndpoint returns the endpoint with digest, or nil and the answer that refuses the light node.
func (h *Handler) findEndpoint(digest roster.Digest) (found *endpoint, refusal []byte) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	for _, e := range h.endpoints {
		if e.digest.Compare(digest, "the light node") == nil {
			return e, nil
		}
	}
	if len(h.endpoints) == 0 {
		var latestEpoch uint32
		if h.options.GetLatestEpoch != nil {
			latestEpoch = h.options.GetLatestEpoch()
		}
		return nil, binary.BigEndian.AppendUint32([]byte{statusNoEpoch}, latestEpoch)
	}
	return nil, h.endpoints[len(h.endpoints)-1].digest.Append([]byte{statusNetworkMismatch})
}

// waitForTurn returns the answer that refuses a light node for which the relay has no time, or nil.
func (h *Handler) waitForTurn(remoteAddress string, isStandby bool) (refusal []byte) {
	if h.options.WaitForTurn == nil {
		return nil
	}
	retryDelay := h.options.WaitForTurn(remoteAddress, isStandby)
	if retryDelay <= 0 {
		return nil
	}
	h.options.CountDrop("handshake_rate")
	return []byte{statusBusy, byte(min(retryDelay, maxRetryDelay) / time.Second)}
}

// serveLinks sends the links that follow the epoch in encoded, and an empty message.
func (h *Handler) serveLinks(writer http.ResponseWriter, request *http.Request, encoded string) {
	epoch, err := strconv.ParseUint(encoded, 10, 32)
	if err != nil {
		h.options.CountDrop("client_protocol_error")
		http.Error(writer, linksParameter+" is not an epoch", http.StatusBadRequest)
		return
	}
	var links [][]byte
	if h.options.ListLinks != nil {
		links = h.options.ListLinks(uint32(epoch))
	}
	if len(links) > 0 && h.waitForTurn(request.RemoteAddr, false) != nil {
		http.Error(writer, "the relay is busy", http.StatusServiceUnavailable)
		return
	}
	sendMessages(writer, request, slices.Concat(links[:min(len(links), MaxLinkCount)], [][]byte{nil})...)
}

// serveOffer reads one link, and answers with an empty message if it is valid.
func (h *Handler) serveOffer(writer http.ResponseWriter, request *http.Request) {
	defer h.offerCount.Add(-1)
	if h.offerCount.Add(1) > maxOfferCount || h.options.AcceptLink == nil {
		http.Error(writer, "the relay is busy", http.StatusServiceUnavailable)
		return
	}
	socket, response, err := acceptSocket(writer, request)
	if err != nil {
		return
	}
	defer socket.close()
	defer time.AfterFunc(linksTimeout, socket.close).Stop()
	var received messageBuffer
	defer received.release()
	if _, err = socket.stream.Write(response); err == nil && socket.readMessage(&received, MaxDownlinkSize) == nil && h.options.AcceptLink(received.data) == nil {
		_ = socket.writeMessage(make([]byte, maxHeaderSize)) // Without it, the light node only stops offering.
	}
}

func (h *Handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	query := request.URL.Query()
	if query.Has(offerParameter) {
		h.serveOffer(writer, request)
		return
	}
	if query.Has(linksParameter) {
		h.serveLinks(writer, request, query.Get(linksParameter))
		return
	}
	hello, refusal := h.parseHello(query.Get(helloParameter))
	if hello == nil {
		h.options.CountDrop("client_mismatch")
		sendMessages(writer, request, refusal)
		return
	}
	if refusal := h.waitForTurn(request.RemoteAddr, query.Has(standbyParameter)); refusal != nil {
		sendMessages(writer, request, refusal)
		return
	}
	socket, response, err := acceptSocket(writer, request)
	if err != nil {
		h.options.CountDrop("client_protocol_error")
		return
	}
	socket.countDrop = h.options.CountDrop
	conn := &encryptedConn{
		socket:        socket,
		countDrop:     h.options.CountDrop,
		remoteAddress: request.RemoteAddr,
		maxReadSize:   MaxUplinkSize,
		maxWriteSize:  MaxDownlinkSize,
	}
	answer, err := answerHello(conn, hello)
	if err != nil {
		h.options.CountDrop("client_mismatch")
		answer = []byte{statusInvalidHello}
	}
	socket.queueMessageAfter(response, answer)
	if err != nil || !h.options.SendsGreeting {
		err = cmp.Or(socket.stream.flushPending(), err)
	}
	if err != nil || socket.stream.startTimeout(h.options.IdleTimeout) != nil {
		socket.close()
		return
	}
	first := newFirstSession(conn, hello.endpoint.handleOpen)
	first.servedCount++
	go h.serveSession(first, hello.endpoint)
}

// handleOpen starts a further session on a connection that has authenticated linkKey. It requires the mutex of opened.
func (h *Handler) handleOpen(linkKey []byte, opened *session, encodedDigest []byte) {
	reader := wire.NewReader(encodedDigest)
	target, _ := h.findEndpoint(roster.ReadDigest(reader))
	if reader.Finish() != nil || target == nil || !bytes.Equal(target.linkKey.Public, linkKey) || int(opened.servedCount) >= h.countEpochs(linkKey) {
		h.options.CountDrop("client_mismatch")
		go opened.Close()
		return
	}
	opened.servedCount++
	go h.serveSession(opened, target)
}

func (h *Handler) countEpochs(linkKey []byte) (count int) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	for _, e := range h.endpoints {
		if bytes.Equal(e.linkKey.Public, linkKey) {
			count++
		}
	}
	return count
}

// serveSession gives each further session a turn like a handshake, because its greeting and its quotas are those of a new connection.
func (h *Handler) serveSession(s *session, target *endpoint) {
	defer s.Close()
	if s.id == 0 || h.waitForTurn(s.RemoteAddress(), true) == nil && s.writeMessage(controlID, []byte{operationAccept, s.id}) == nil {
		target.serve(s)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.servedCount--
}

// parseHello compares the version and the network file, with no public-key operation. It returns
// either the hello, or nil and the answer that refuses it.
func (h *Handler) parseHello(encoded string) (parsed *hello, refusal []byte) {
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
	if parsed.endpoint, refusal = h.findEndpoint(parsed.digest); refusal != nil {
		return nil, refusal
	}
	return parsed, nil
}

// answerHello verifies hello and sets the ciphers of conn.
func answerHello(conn *encryptedConn, hello *hello) (answer []byte, err error) {
	config, err := hello.newNoiseConfig(hello.endpoint.network.ID)
	if err != nil {
		return nil, err
	}
	config.StaticKeypair = hello.endpoint.linkKey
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

// sendMessages answers in WebSocket messages, because a browser hides the response to a failed upgrade. It closes the connection.
func sendMessages(writer http.ResponseWriter, request *http.Request, messages ...[]byte) {
	socket, response, err := acceptSocket(writer, request)
	if err != nil {
		return
	}
	defer socket.close()
	for _, message := range messages {
		if socket.queueMessageAfter(response, message); socket.stream.flushPending() != nil {
			return
		}
		response = nil
	}
}
