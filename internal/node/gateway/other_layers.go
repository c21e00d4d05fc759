package gateway

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strconv"
	"strings"
	"time"
)

const (
	// maxForwardedSize bounds a forwarded commitment in bytes, so that its URL fits the limit of a request head.
	maxForwardedSize = 3 << 10
	forwardTimeout   = 2 * time.Minute

	keccakType, genericType = 0x00, 0x01
	keccakSize              = 1 + 32
	ownLayerByte            = 0x64
)

// Layer names another data availability layer: "keccak", or the layer byte of its generic commitments, such as "0x0c".
type Layer string

const keccakLayer Layer = "keccak"

// OtherLayers decides the replies to commitments of other layers. Nothing in the network file shows whether
// the rollup has used one, so with the zero value they get status 503.
type OtherLayers struct {
	// Servers holds the Alt-DA server of each layer. Its replies are not verified.
	Servers map[Layer]*url.URL
	// IsDiscarded states that the rollup has used no layer besides dasnet and those of Servers.
	IsDiscarded bool
}

// AddServer parses "LAYER=URL". Its errors omit the URL, which may contain a password.
func (o *OtherLayers) AddServer(text string) error {
	name, address, _ := strings.Cut(text, "=")
	layer := keccakLayer
	if Layer(name) != keccakLayer {
		layerByte, err := strconv.ParseUint(strings.TrimPrefix(name, "0x"), 16, 8)
		var isOther bool
		if layer, isOther = findOtherLayer([]byte{genericType, byte(layerByte), 0}); err != nil || !isOther || !strings.HasPrefix(name, "0x") {
			return fmt.Errorf("expected LAYER=URL, where LAYER is keccak, 0xff, or 0x00 to 0x7e except dasnet's %#x", ownLayerByte)
		}
	}
	server, err := url.Parse(address)
	if err != nil || server.Scheme != "http" && server.Scheme != "https" || server.Host == "" {
		return fmt.Errorf("the URL of layer %s is not http://HOST or https://HOST", layer)
	}
	if o.Servers[layer] != nil {
		return fmt.Errorf("layer %s has two servers", layer)
	}
	if o.Servers == nil {
		o.Servers = map[Layer]*url.URL{}
	}
	o.Servers[layer] = server
	return nil
}

// findOtherLayer reports whether commitment can belong to another layer. The OP Stack
// restricts layer bytes to [0, 127), and its reference server uses 0xff.
func findOtherLayer(commitment []byte) (layer Layer, isOther bool) {
	if len(commitment) == keccakSize && commitment[0] == keccakType {
		return keccakLayer, true
	}
	if len(commitment) <= 2 || commitment[0] != genericType {
		return "", false
	}
	layerByte := commitment[1]
	return Layer(fmt.Sprintf("0x%02x", layerByte)), layerByte != ownLayerByte && (layerByte < 127 || layerByte == 0xff)
}

// forwardRequest passes the reply of layer's server to the client. It writes nothing if it returns an error.
func (h *handler) forwardRequest(writer http.ResponseWriter, request *http.Request, layer Layer, commitmentSize int) (err error) {
	server := h.OtherLayers.Servers[layer]
	switch {
	case server == nil:
		return fmt.Errorf("the commitment belongs to layer %s; use a gateway with --forward-layer %[1]s=URL, "+
			"or with --discard-other-layers if the rollup has never used that layer", layer)
	case commitmentSize > maxForwardedSize:
		return fmt.Errorf("the commitment of layer %s exceeds the forwarding limit of %d bytes", layer, maxForwardedSize)
	case !h.forwardedRequests.TryAcquire(1):
		return errTooManyReads
	}
	defer h.forwardedRequests.Release(1)
	ctx, cancel := context.WithTimeout(request.Context(), forwardTimeout)
	defer cancel()
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(forwardTimeout + time.Second))
	proxy := httputil.ReverseProxy{
		Rewrite: func(forwarded *httputil.ProxyRequest) {
			forwarded.SetURL(server)
			forwarded.Out.Header = http.Header{}
			if server.User != nil {
				password, _ := server.User.Password()
				forwarded.Out.SetBasicAuth(server.User.Username(), password)
			}
		},
		ModifyResponse: func(response *http.Response) error {
			if response.StatusCode != http.StatusOK {
				return fmt.Errorf("status %d", response.StatusCode)
			}
			response.Header = http.Header{"Content-Length": response.Header["Content-Length"]}
			setBlockHeaders(response.Header)
			return nil
		},
		ErrorHandler: func(_ http.ResponseWriter, _ *http.Request, cause error) {
			err = fmt.Errorf("the server of layer %s failed: %w", layer, cause)
		},
		ErrorLog: h.proxyErrorLog,
	}
	proxy.ServeHTTP(writer, request.WithContext(ctx))
	return err
}
