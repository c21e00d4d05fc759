package gateway

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
)

var (
	celestiaPath = "/get/0x010c" + strings.Repeat("ab", 40)
	keccakPath   = "/get/0x00" + strings.Repeat("ab", 32)
)

func TestCommitmentOfAnotherLayerIsNotDiscardedByDefault(t *testing.T) {
	cluster := retrievaltest.NewCluster(t, 6)
	h := newTestHandler(t, cluster, HandlerConfig{})
	for _, get := range []getFunc{newClientWithHash(h), newGateway(t, cluster, HandlerConfig{})} {
		get.requireReply(t, formatPath(t, cluster, cluster.AddBlock(1, []byte("block"))), http.StatusOK, "block")
		for _, path := range []string{celestiaPath, keccakPath, "/get/0x0100" + strings.Repeat("ab", 5000), "/get/0x01ff" + strings.Repeat("ab", 32)} {
			get.requireReply(t, path, http.StatusServiceUnavailable, "")
		}
		for _, pathOfNoLayer := range []string{"/get/0x01", "/get/0x010c", keccakPath + "00", "/get/0x020cab", "/get/0x01abab"} {
			get.requireReply(t, pathOfNoLayer, http.StatusOK, "")
		}
	}
}

func TestCommitmentsOfOtherLayersAreForwardedOrDiscardedOnRequest(t *testing.T) {
	cluster := retrievaltest.NewCluster(t, 6)
	upstream := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		user, password, _ := request.BasicAuth()
		if request.URL.Path != "/base"+celestiaPath {
			http.NotFound(writer, request)
			return
		}
		fmt.Fprint(writer, user, ":", password, " ", request.URL.RawQuery)
	}))
	defer upstream.Close()
	config := HandlerConfig{OtherLayers: OtherLayers{IsDiscarded: true}}
	requireNoError(t, config.OtherLayers.AddServer("0x0C=http://user:secret@"+upstream.Listener.Addr().String()+"/base/"))
	baseURL := startHTTPGateway(t, cluster, config)
	requireHTTPReply(t, baseURL+celestiaPath+"?l1_inclusion_block_number=5", http.StatusOK, "user:secret l1_inclusion_block_number=5")
	requireHTTPReply(t, baseURL+celestiaPath+"00", http.StatusServiceUnavailable, "")
	requireHTTPReply(t, baseURL+celestiaPath+strings.Repeat("ab", 1<<20), http.StatusServiceUnavailable, "")
	requireHTTPReply(t, baseURL+keccakPath, http.StatusOK, "")
	upstream.Close()
	requireHTTPReply(t, baseURL+celestiaPath, http.StatusServiceUnavailable, "")

	for _, text := range []string{"", "0x0c=http://host", "0x64=http://host", "0xab=http://host", "12=http://host", "keccak=host", "0x100=http://host"} {
		if config.OtherLayers.AddServer(text) == nil {
			t.Errorf("AddServer accepted %q", text)
		}
	}
}
