package producer

import (
	"bytes"
	"encoding/binary"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/baltra/dasnet/internal/protocol/altda"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
)

func TestPutWithoutRelaysFailsWithAnEmptyBodyAndItsRetryJoins(t *testing.T) {
	runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
		relays := f.Network.ListNodes(roster.RoleRelay)
		for _, fault := range []retrievaltest.Fault{retrievaltest.FaultCrashed, retrievaltest.FaultPaused} {
			f.SetFault(fault, relays...)
			reply := f.sendRequest(newRequest(http.MethodPost, "/put", strings.NewReader("batch")), http.StatusServiceUnavailable).recorder
			if reason := reply.Header().Get("Dasnet-Error"); reply.Body.Len() > 0 || !strings.Contains(reason, "3 of 6 relays") {
				t.Errorf("%s relays: body is %q and reason is %q, expected only a reason that names the relays", fault, reply.Body, reason)
			}
		}
		f.SetFault(retrievaltest.FaultCorrupt, relays[1:]...)
		f.SetFault(retrievaltest.FaultNone, relays[0])
		commitment := f.sendRequest(newRequest(http.MethodPost, "/put", strings.NewReader("batch")), http.StatusOK).recorder.Body.Bytes()
		if certified, err := altda.Verify(f.Network, commitment); err != nil || certified.Height != 1 {
			t.Errorf("commitment has height %d and error %v, expected height 1", certified.Height, err)
		}
	})
}

func TestPutRefusesAFrameThatOPNodeWouldDrop(t *testing.T) {
	encodeFrame := func(dataLength int) []byte {
		return append(binary.BigEndian.AppendUint32(make([]byte, 1+16+2), uint32(dataLength)), make([]byte, dataLength+1)...)
	}
	runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
		f.Network.MaxBlockSize = 2 << 20
		sendFrame := func(path string, frame []byte, expectedStatus int) {
			request := newRequest(http.MethodPost, path, iotest.HalfReader(io.MultiReader(bytes.NewReader(frame[:20]), bytes.NewReader(frame[20:]))))
			request.ContentLength = int64(len(frame))
			f.sendRequest(request, expectedStatus)
		}
		oversized, small := encodeFrame(1_000_001), encodeFrame(3)
		for _, input := range [][]byte{oversized, slices.Concat(oversized, small[1:]), slices.Concat(small, oversized[1:])} {
			sendFrame("/put", input, http.StatusRequestEntityTooLarge)
			chunked := newRequest(http.MethodPost, "/put", iotest.DataErrReader(bytes.NewReader(input)))
			chunked.ContentLength = -1
			f.sendRequest(chunked, http.StatusRequestEntityTooLarge)
		}
		f.submitData("no height was assigned", http.StatusOK, 1)
		sendFrame("/put", encodeFrame(1_000_000), http.StatusOK)
		sendFrame("/put", append(encodeFrame(1_000_001), "not a frame"...), http.StatusOK)
		sendFrame("/put", slices.Concat(encodeFrame(1_000_000), small[1:]), http.StatusOK)
		sendFrame("/put", oversized[:len(oversized)-1], http.StatusOK)
		sendFrame("/put", slices.Concat([]byte{1}, oversized[1:]), http.StatusOK)
		sendFrame("/v1/blocks", encodeFrame(1_000_001), http.StatusOK)
	})
}
