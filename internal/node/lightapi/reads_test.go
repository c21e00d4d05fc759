package lightapi

import (
	"context"
	"encoding/base64"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/baltra/dasnet/internal/node/relay/relaytest"
	"github.com/baltra/dasnet/internal/protocol/altda"
	"github.com/baltra/dasnet/internal/protocol/header/headertest"
	"github.com/baltra/dasnet/internal/protocol/rangeproof"
	"github.com/baltra/dasnet/internal/transport/transporttest"
	"github.com/baltra/dasnet/light"
)

func TestReadRoutesReturnOnlyVerifiedBytesOfAvailableBlocks(t *testing.T) {
	relaytest.RunTest(t, func(t *testing.T, c *relaytest.Cluster) {
		const offset, length = 70, 200
		block, listener := c.CertifyBlock(1), transporttest.NewListener()
		blockLength := block.Header.Commitment.BlockLength
		// It proves the first byte, refuses offset 72 and the ranges beyond the end, and answers all others with one proof.
		gateway := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			proof := rangeproof.Proof{Header: block.Header, Offset: offset, Length: length}
			switch requestedOffset, _ := strconv.Atoi(request.FormValue("offset")); {
			case requestedOffset == 0:
				proof.Offset, proof.Length = 0, 1
			case requestedOffset == 72 || requestedOffset+length > blockLength:
				http.Error(writer, "outside the block", http.StatusBadRequest)
				return
			}
			var err error
			if proof.Cells, err = rangeproof.ProveWithRoots(block.Square.Geometry(), block.Square.RootList(), block.Square.Block(), proof.Offset, proof.Length); err != nil {
				t.Error(err)
			}
			_, _ = writer.Write(proof.Encode())
		})}
		go func() { _ = gateway.Serve(listener) }()
		defer gateway.Close()
		node := c.StartLightNode(light.Config{Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			if address == "gateway.test:80" {
				return listener.Dial(ctx, network, address)
			}
			return c.Dial(ctx, network, address)
		}})
		mux := http.NewServeMux()
		registerRoutes(mux, node, "http://gateway.test")
		requireReply := func(path string, statusCode int, expected string) {
			recorder := httptest.NewRecorder()
			mux.ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, path, nil))
			if body := recorder.Body.String(); recorder.Code != statusCode || !strings.Contains(body, expected) || strings.Contains(body, `"data"`) != (statusCode == 200) {
				t.Errorf("POST %.80s = %d %s, expected %d with %s", path, recorder.Code, body, statusCode, expected)
			}
		}
		included := fmt.Sprintf(`"offset":70,"length":200,"data":%q`, base64.StdEncoding.EncodeToString(block.Square.Block()[offset:][:length]))
		commitment := altda.EncodeRange(block.Header, headertest.CertifyJoint(t, c.Network, c.Keys, block.Hash), offset, length)
		requireReply("/v1/ranges/1?offset=70&length=200", 200, included)
		requireReply("/v1/ranges/1?offset=70&length=200&header_hash="+block.Hash.String(), 200, `"status":"available"`)
		requireReply(fmt.Sprintf("/v1/commitments/0x%x", commitment), 200, included)
		requireReply(fmt.Sprintf("/v1/commitments/0x%x", commitment[:len(commitment)-1]), 422, `"status":"unknown"`)
		requireReply("/v1/commitments/0xzz", 400, "hexadecimal")
		requireReply("/v1/ranges/1?offset=71&length=200", 502, "proof is invalid")
		requireReply("/v1/ranges/1?offset=72&length=200", 502, "answered 400")
		requireReply(fmt.Sprintf("/v1/ranges/1?offset=%d&length=200", blockLength-199), 400, fmt.Sprintf("outside the block of %d bytes", blockLength))
		requireReply("/v1/ranges/1?offset=70&length=200&header_hash="+strings.Repeat("0", 64), 400, "header_hash is zero")
		requireReply("/v1/ranges/1", 400, "length")
		requireReply("/v1/ranges/1?length=0", 400, "is empty")
		requireReply("/v1/ranges/1?length=1&gateway=x", 400, "unknown query parameter")

		var waiting sync.WaitGroup
		for range maxReadCount {
			waiting.Go(func() { requireReply("/v1/ranges/9?length=1", 503, `"status":"unknown"`) })
		}
		synctest.Wait()
		requireReply("/v1/ranges/1?offset=70&length=200", 503, "overloaded")
		waiting.Wait()

		mux = http.NewServeMux()
		registerRoutes(mux, node, "")
		requireReply("/v1/ranges/1?length=1", 501, "--gateway")
	})
}
