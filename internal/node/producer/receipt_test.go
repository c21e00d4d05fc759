package producer

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/base/wire"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
	"github.com/baltra/dasnet/internal/square"
)

func (f *fixture) submitWithKey(data, key string, expectedStatus int, expectedHeight uint64) {
	f.t.Helper()
	request := newSubmission(data)
	request.Header.Set("Idempotency-Key", key)
	if result := f.sendRequest(request, expectedStatus); result.Height != expectedHeight {
		f.t.Errorf("block %q with key %q has height %d, expected %d", data, key, result.Height, expectedHeight)
	}
}

func TestQuotedAndBareKeysAreTheSameKey(t *testing.T) {
	runProducerTest(t, Options{}, func(_ *testing.T, f *fixture) {
		for index, spellings := range [][]string{{`a`, `"a"`}, {`"b\"\\"`, `b"\`}, {`"c`}, {`"\c"`}, {`c`}} {
			for _, key := range spellings {
				f.submitWithKey("block", key, http.StatusOK, uint64(index+1))
			}
		}
		f.submitWithKey("block", `""`, http.StatusBadRequest, 0)
	})
}

func TestStoredKeyThatIncludesItsQuotesStillMatches(t *testing.T) {
	runProducerTest(t, Options{}, func(_ *testing.T, f *fixture) {
		f.submitWithKey("block", `"\"a\""`, http.StatusOK, 1) // stores the digest that commit af5d448 stored for "a"
		f.submitWithKey("block", `"a"`, http.StatusOK, 1)
	})
}

func TestUndeliveredReceiptSurvivesRestart(t *testing.T) {
	runProducerTest(t, Options{}, func(_ *testing.T, f *fixture) {
		f.dropsBlocks.Store(true)
		f.submitData("block", http.StatusServiceUnavailable, 1)
		f.dropsBlocks.Store(false)
		for _, expectedHeight := range []uint64{1, 2} {
			time.Sleep(2 * maxRetryDelay)
			f.restartProducer(f.copyDisk())
			f.submitData("block", http.StatusOK, expectedHeight)
		}
	})
}

// disconnectingSender ends the client's request at the moment of the certificate.
type disconnectingSender struct {
	*fixture
	disconnectClient func()
}

func (s disconnectingSender) Disperse(signed header.Header, extended *square.Square, attempt int) {
	s.disconnectClient()
	s.fixture.Disperse(signed, extended, attempt)
}

func TestReceiptForDisconnectedClientIsNotDelivered(t *testing.T) {
	runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
		ctx, cancel := context.WithCancel(t.Context())
		f.producer.sender = disconnectingSender{f, cancel}
		f.producer.runtime.Mux.ServeHTTP(httptest.NewRecorder(), newSubmission("block").WithContext(ctx))
		f.submitData("block", http.StatusOK, 1)
	})
}

func TestIdempotencyKeyReturnsFirstReceiptAfterCrash(t *testing.T) {
	for name, crashDelay := range map[string]time.Duration{"BeforeReceiptFile": 0, "AfterReceiptFile": time.Second} {
		t.Run(name, func(t *testing.T) {
			runProducerTest(t, Options{}, func(_ *testing.T, f *fixture) {
				for range 2 {
					f.submitWithKey("block", "first", http.StatusOK, 1)
					f.submitWithKey("block", "second", http.StatusOK, 2)
					f.submitWithKey("block", "first", http.StatusOK, 1)
					f.submitWithKey("other block", "first", http.StatusUnprocessableEntity, 0)
					time.Sleep(crashDelay)
					f.restartProducer(f.copyDisk())
				}
			})
		})
	}
}

func TestInvalidIdempotencyKeyIsRefused(t *testing.T) {
	runProducerTest(t, Options{}, func(_ *testing.T, f *fixture) {
		f.submitWithKey("block", "", http.StatusBadRequest, 0)
		f.submitWithKey("block", strings.Repeat("k", maxKeyLength+1), http.StatusBadRequest, 0)
	})
}

func TestReceiptsExpire(t *testing.T) {
	runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
		f.Network.Retention = time.Minute
		f.restartProducer(f.copyDisk())
		f.submitWithKey("block", "first", http.StatusOK, 1)
		f.submitWithKey("block", "second", http.StatusOK, 2)
		time.Sleep(f.Network.Retention / 2)
		if files, err := os.ReadDir(f.producer.store.receiptDirectory); len(files) != 1 {
			t.Errorf("receipt files are %v with error %v, expected only the highest", files, err)
		}
		f.submitWithKey("block", "second", http.StatusOK, 3)
	})
}

func FuzzDecodeReceipt(f *testing.F) {
	valid := receipt{header: retrievaltest.NewCluster(f, 6).AddBlock(1, []byte("block")), keys: []keyDigest{{1}}}
	encoded := valid.encode()
	f.Add(encoded[:len(encoded)-wire.ChecksumSize])
	f.Fuzz(func(t *testing.T, fields []byte) {
		content := wire.AppendChecksum(fields)
		if decoded, err := decodeReceipt(content); err == nil && !bytes.Equal(decoded.encode(), content) {
			t.Fatalf("%x encodes to %x", content, decoded.encode())
		}
	})
}
