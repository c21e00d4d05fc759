package producer_test

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/node/producer"
	"github.com/baltra/dasnet/internal/node/producer/blocklog"
	"github.com/baltra/dasnet/internal/protocol/altda"
	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
	"github.com/baltra/dasnet/internal/server/term"
)

func TestBlocksOfEachSizeAreCertifiedAndReadBack(t *testing.T) {
	runCustomTest(t, setup{hasVotingRelays: true}, func(t *testing.T, f *fixture) {
		for _, length := range []int{1, uploadChunkSize, uploadChunkSize + 1, testMaxBlockSize} {
			data := retrievaltest.GenerateData(1, length)
			// The second body has no Content-Length.
			for path, body := range map[string]io.Reader{"/put": bytes.NewReader(data), "/put/?unknown=1": iotest.HalfReader(bytes.NewReader(data))} {
				commitment := f.sendRequest(newRequest(http.MethodPost, path, body), http.StatusOK).recorder.Body.Bytes()
				actual := f.sendRequest(newRequest(http.MethodGet, fmt.Sprintf("/get/0x%x", commitment), nil), http.StatusOK).recorder.Body.Bytes()
				if commitment[0] != 1 || commitment[1] >= 127 || !bytes.Equal(actual, data) {
					t.Errorf("POST %s of %d bytes returned commitment %x, which refers to %d other bytes", path, length, commitment, len(actual))
				}
			}
		}
		f.requireIdle()
	})
}

func TestBadInputConsumesNoHeight(t *testing.T) {
	runProducerTest(t, func(_ *testing.T, f *fixture) {
		oversized := strings.Repeat("x", testMaxBlockSize+1)
		for body, expectedStatus := range map[io.Reader]int{
			strings.NewReader(""):                        http.StatusBadRequest,
			io.MultiReader():                             http.StatusBadRequest,
			strings.NewReader(oversized):                 http.StatusRequestEntityTooLarge,
			io.MultiReader(strings.NewReader(oversized)): http.StatusRequestEntityTooLarge,
			io.MultiReader(strings.NewReader("truncated"), iotest.ErrReader(io.ErrUnexpectedEOF)): http.StatusBadRequest,
		} {
			f.sendRequest(newRequest(http.MethodPost, "/v1/blocks", body), expectedStatus)
		}
		f.sendRequest(newRequest(http.MethodPost, "/put/0x00ab", strings.NewReader("precomputed")), http.StatusBadRequest)
		f.submitData("valid", http.StatusOK, 1)
		f.requireIdle()
	})
}

func TestCountersOfAlertsStartAtZero(t *testing.T) {
	runProducerTest(t, func(t *testing.T, f *fixture) {
		metrics := f.sendRequest(newRequest(http.MethodGet, "/metrics", nil), http.StatusOK).recorder.Body.String()
		for _, sample := range []string{
			`dasnet_dropped_total{reason="api_disk"} 0`, `dasnet_gateway_invalid_commitments_total 0`,
		} {
			if !strings.Contains(metrics, sample) {
				t.Errorf("/metrics lacks %s", sample)
			}
		}
	})
}

func TestTokenIsRequiredOnEveryAPIRoute(t *testing.T) {
	runCustomTest(t, setup{options: producer.Options{Token: "secret"}}, func(_ *testing.T, f *fixture) {
		for path, method := range map[string]string{"/v1/blocks": http.MethodPost, "/put": http.MethodPost, "/put/": http.MethodPost, "/v1/blocks/1": http.MethodGet, "/get/0x01": http.MethodGet} {
			f.sendRequest(newRequest(method, path, nil), http.StatusUnauthorized)
		}
		for authorization, expectedStatus := range map[string]int{
			"Bearer secret": http.StatusOK, "bearer secret": http.StatusOK, "Basic OnNlY3JldA==": http.StatusOK,
			"Bearer secre": http.StatusUnauthorized, "Bearer ": http.StatusUnauthorized, "secret": http.StatusUnauthorized,
		} {
			request := newSubmission("block")
			request.Host = "producer.example"
			request.Header.Set("Authorization", authorization)
			f.sendRequest(request, expectedStatus)
		}
	})
}

func TestCrossOriginRequestsAreRefused(t *testing.T) {
	runProducerTest(t, func(_ *testing.T, f *fixture) {
		for field, expectedStatus := range map[[2]string]int{
			{"Origin", "https://other.example"}: http.StatusForbidden,
			{"Origin", "http://127.0.0.1:8080"}: http.StatusForbidden,
			{"Origin", "null"}:                  http.StatusForbidden,
			{"Sec-Fetch-Site", "cross-site"}:    http.StatusForbidden,
			{"Sec-Fetch-Site", "same-site"}:     http.StatusForbidden,
			{"Origin", "http://127.0.0.1"}:      http.StatusOK,
		} {
			request := newSubmission("block")
			request.Header.Set(field[0], field[1])
			f.sendRequest(request, expectedStatus)
		}
		rebound := newSubmission("block")
		rebound.Host = "rebound.example"
		f.sendRequest(rebound, http.StatusForbidden)
	})
}

func TestStatusReportsWhenTheBlockWasSubmitted(t *testing.T) {
	runProducerTest(t, func(t *testing.T, f *fixture) {
		expected := fmt.Sprintf(`"submitted_at":%q`, time.Now().UTC().Format(time.RFC3339Nano))
		f.submitData("block", http.StatusOK, 1)
		body := f.sendRequest(newRequest(http.MethodGet, "/v1/blocks/1", nil), http.StatusOK).recorder.Body.String()
		if !strings.Contains(body, expected) {
			t.Errorf("status = %s, expected %s", body, expected)
		}
	})
}

func TestQuotedAndBareKeysAreTheSameKey(t *testing.T) {
	runProducerTest(t, func(_ *testing.T, f *fixture) {
		for index, spellings := range [][]string{{`a`, `"a"`}, {`"b\"\\"`, `b"\`}, {`"c`}, {`"\c"`}, {`c`}} {
			for _, key := range spellings {
				f.submitWithKey("block", key, http.StatusOK, uint64(index+1))
			}
		}
		f.submitWithKey("block", `""`, http.StatusBadRequest, 0)
	})
}

func TestStoredKeyThatIncludesItsQuotesStillMatches(t *testing.T) {
	runProducerTest(t, func(_ *testing.T, f *fixture) {
		f.submitWithKey("block", `"\"a\""`, http.StatusOK, 1) // stores the digest that commit af5d448 stored for "a"
		f.submitWithKey("block", `"a"`, http.StatusOK, 1)
	})
}

func TestInvalidIdempotencyKeyIsRefused(t *testing.T) {
	runProducerTest(t, func(_ *testing.T, f *fixture) {
		f.submitWithKey("block", "", http.StatusBadRequest, 0)
		f.submitWithKey("block", strings.Repeat("k", 256), http.StatusBadRequest, 0)
	})
}

func TestPutRefusesAFrameThatOPNodeWouldDrop(t *testing.T) {
	encodeFrame := func(dataLength int) []byte {
		return append(binary.BigEndian.AppendUint32(make([]byte, 1+16+2), uint32(dataLength)), make([]byte, dataLength+1)...)
	}
	runCustomTest(t, setup{hasVotingRelays: true, configure: setMaxBlockSize(2 << 20)}, func(_ *testing.T, f *fixture) {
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

func TestRestartedProducerSkipsAnInvalidCommitment(t *testing.T) {
	runCustomTest(t, setup{hasVotingRelays: true}, func(_ *testing.T, f *fixture) {
		const networkIDOffset = 4
		commitment := f.sendRequest(newRequest(http.MethodPost, "/put", strings.NewReader("block")), http.StatusOK).recorder.Body.Bytes()
		f.sendRequest(newRequest(http.MethodGet, fmt.Sprintf("/get/0x%x", commitment), nil), http.StatusOK)
		f.restartProducer(f.copyDisk())
		commitment[networkIDOffset] ^= 1
		f.sendRequest(newRequest(http.MethodGet, fmt.Sprintf("/get/0x%x", commitment), nil), http.StatusOK)
	})
}

func TestPutWithoutRelaysFailsWithAnEmptyBodyAndItsRetryJoins(t *testing.T) {
	runCustomTest(t, setup{hasVotingRelays: true}, func(t *testing.T, f *fixture) {
		f.StopNodes(f.Relays...)
		reply := f.sendRequest(newRequest(http.MethodPost, "/put", strings.NewReader("batch")), http.StatusServiceUnavailable).recorder
		if reason := reply.Header().Get("Dasnet-Error"); reply.Body.Len() > 0 || !strings.Contains(reason, "3 of 6 relays") {
			t.Errorf("body is %q and reason is %q, expected only a reason that names the relays", reply.Body, reason)
		}
		f.startServers(f.Relays...)
		time.Sleep(10 * time.Second)
		commitment := f.sendRequest(newRequest(http.MethodPost, "/put", strings.NewReader("batch")), http.StatusOK).recorder.Body.Bytes()
		if certified, err := altda.Verify(epoch.NewTracker(f.Network).Get(), commitment); err != nil || certified.Height != 1 {
			t.Errorf("commitment has height %d and error %v, expected height 1", certified.Height, err)
		}
	})
}

func TestHeaderOfAReceiptNamesItsTermAndItsKey(t *testing.T) {
	runProducerTest(t, func(t *testing.T, f *fixture) {
		f.restartProducer(f.copyDisk())
		f.waitUntilProducerIsReady()
		receipt := f.submitWithKey("block", "key", http.StatusOK, 1)
		encoded, _ := hex.DecodeString(receipt.recorder.Header().Get("Dasnet-Header"))
		signed, err := header.Decode(encoded)
		if err != nil || signed.Verify(f.Network) != nil || signed.Hash() != receipt.Hash || signed.Term != 2 || signed.KeyDigest != header.HashKey("key") {
			t.Errorf("header is %+v with error %v, expected the receipt's, with term 2 and the key's digest", signed, err)
		}
	})
}

func TestRefusalNamesTheMembersThatTheProducerWaitsFor(t *testing.T) {
	runProducerTest(t, func(t *testing.T, f *fixture) {
		const eitherRole = "1 more of the storage nodes storage-4, storage-5, or for 1 more of the relay nodes relay-0, relay-1, relay-2"
		stopped := slices.Concat(f.Storage[4:], f.Relays[:3])
		f.StopNodes(stopped...)
		refusal := f.submitData("unwitnessed", http.StatusServiceUnavailable, 1)
		if f.requireErrorText(refusal, eitherRole); refusal.recorder.Header().Get("Dasnet-Header") != "" {
			t.Error("the reply has the signature of an uncertified header")
		}
		f.restartProducer(f.copyDisk())
		f.requireErrorText(f.submitData("during the start", http.StatusServiceUnavailable, 0), eitherRole)
		f.startServers(stopped...)
		f.waitUntilProducerIsReady()
		f.submitData("unwitnessed", http.StatusOK, 1)
		f.StopNodes(f.Storage[:3]...)
		f.requireErrorText(f.submitData("uncertified", http.StatusServiceUnavailable, 2), "1 more of the storage nodes storage-0, storage-1, storage-2")
		if body := f.sendRequest(newRequest(http.MethodGet, "/readyz", nil), http.StatusServiceUnavailable).recorder.Body.String(); !strings.Contains(body, "storage-2") {
			t.Errorf("/readyz reports %q, expected it to name storage-2", body)
		}
		f.startServers(f.Storage[2])
		f.waitUntilProducerIsReady()
	})
}

func TestStartNamesInvalidConfiguration(t *testing.T) {
	runProducerTest(t, func(t *testing.T, f *fixture) {
		f.submitData("first", http.StatusOK, 1)
		for _, name := range []string{blocklog.LastHeightName, term.FileName} {
			newerDisk := f.copyDisk()
			f.RequireNoError(os.WriteFile(filepath.Join(newerDisk, name), wire.AppendChecksum([]byte{2}), 0o600))
			if err := f.startProcess(newerDisk); err == nil || !strings.Contains(err.Error(), name+" (run the version") {
				t.Errorf("error is %v, expected it to name %q", err, name)
			}
		}
		for expected, options := range map[string]producer.Options{"certify timeout": {CertifyTimeout: -1}, "pending limit": {MaxPendingBytes: testMaxBlockSize - 1}} {
			f.setup.options = options
			if err := f.startProcess(t.TempDir()); err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("error is %v, expected it to name %q", err, expected)
			}
		}
		otherEpoch := *f.Network
		otherEpoch.Epoch++
		f.Network, f.setup.options = &otherEpoch, producer.Options{}
		rostertest.RequireMismatch(t, f.startProcess(f.copyDisk()), "epoch")
	})
}
