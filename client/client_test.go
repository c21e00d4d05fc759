package client_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/baltra/dasnet/client"
)

func loadNetwork() *client.Network { return requireValue(client.LoadNetwork(networkFile)) }

func newSubmitter(token string) *client.Submitter {
	return requireValue(client.NewSubmitter(producerURL, client.SubmitterOptions{Token: token}))
}

func submitBlock(data string) client.Receipt {
	return requireValue(newSubmitter(producerToken).Submit(context.Background(), []byte(data)))
}

func TestRefusalIsSubmitError(t *testing.T) {
	for expectedStatus, test := range map[int]struct {
		token  string
		length int64
	}{
		http.StatusBadRequest:            {producerToken, 0},
		http.StatusRequestEntityTooLarge: {producerToken, 16 * maxBlockSize},
		http.StatusUnauthorized:          {"wrong", maxBlockSize},
	} {
		for _, declaredLength := range []int64{test.length, -1} {
			body := io.MultiReader(bytes.NewReader(make([]byte, test.length)))
			_, err := newSubmitter(test.token).SubmitStream(t.Context(), body, declaredLength)
			if refusal, isRefusal := errors.AsType[*client.SubmitError](err); !isRefusal || refusal.StatusCode != expectedStatus {
				t.Errorf("declaredLength %d: error is %v, expected status %d", declaredLength, err, expectedStatus)
			}
		}
	}
}

func TestNewSubmitterValidatesURL(t *testing.T) {
	for url, isValid := range map[string]bool{"127.0.0.1:1": true, "https://localhost/prefix/": true, "": false, "ftp://localhost": false, "http://[": false} {
		if _, err := client.NewSubmitter(url, client.SubmitterOptions{}); (err == nil) != isValid {
			t.Errorf("URL %q: error is %v, isValid is %t", url, err, isValid)
		}
	}
}

func TestReaderFindsHeadAndNothingAboveIt(t *testing.T) {
	receipt := submitBlock("head")
	reader := client.NewReader(loadNetwork(), client.ReaderOptions{})
	defer reader.Close()
	if head, err := reader.GetHead(t.Context()); head.Header != receipt.Header || err != nil {
		t.Errorf("head is height %d with error %v, expected height %d", head.Header.Height, err, receipt.Height)
	}
	for height, expected := range map[uint64]error{0: client.ErrNotFound, receipt.Height: nil, receipt.Height + 1: client.ErrNotFound} {
		if _, err := reader.GetByHeight(t.Context(), height); !errors.Is(err, expected) {
			t.Errorf("height %d: error is %v, expected %v", height, err, expected)
		}
	}
}

func TestReaderAsksOnlyConfiguredNodes(t *testing.T) {
	receipt := submitBlock("block")
	reader := client.NewReader(loadNetwork(), client.ReaderOptions{Nodes: []client.NodeID{{Role: client.RoleRelay}}})
	defer reader.Close()
	if _, err := reader.GetByHash(t.Context(), receipt.HeaderHash); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("error is %v, expected ErrUnavailable because the relay is down", err)
	}
}

func FuzzParseCertifiedHeader(f *testing.F) {
	network := loadNetwork()
	reader := client.NewReader(network, client.ReaderOptions{})
	defer reader.Close()
	valid := requireValue(reader.FindByHash(f.Context(), submitBlock("block").HeaderHash)).Encode()
	for index := 0; index < len(valid); index += 4 {
		f.Add(uint16(len(valid)), append(make([]byte, index), 1))
		f.Add(uint16(len(valid)-index), []byte{})
	}
	// The keys differ in each process, so an input is a difference from valid.
	f.Fuzz(func(t *testing.T, length uint16, difference []byte) {
		encoded := make([]byte, length)
		copy(encoded, valid)
		for index := range min(len(encoded), len(difference)) {
			encoded[index] ^= difference[index]
		}
		if _, err := client.ParseCertifiedHeader(network, encoded); (err == nil) != bytes.Equal(encoded, valid) {
			t.Fatalf("error is %v for %x; the only valid input is %x", err, encoded, valid)
		}
	})
}

// fixedReply is an HTTP transport that answers every request with one response.
type fixedReply struct{ *httptest.ResponseRecorder }

func (r fixedReply) RoundTrip(*http.Request) (*http.Response, error) { return r.Result(), nil }

func FuzzSubmitReply(f *testing.F) {
	f.Add(uint16(http.StatusOK), `{"height":7,"header_hash":"`+strings.Repeat("ab", 32)+`"}`)
	f.Add(uint16(http.StatusOK), `{"height":7}`)
	f.Add(uint16(http.StatusOK), "<html>")
	f.Add(uint16(http.StatusServiceUnavailable), `{"height":7,"error":"timeout"}`)
	f.Fuzz(func(t *testing.T, status uint16, body string) {
		reply := fixedReply{&httptest.ResponseRecorder{Code: max(int(status), 1), Body: bytes.NewBufferString(body)}}
		submitter := requireValue(client.NewSubmitter(producerURL, client.SubmitterOptions{HTTPClient: &http.Client{Transport: reply}}))
		receipt, err := submitter.Submit(t.Context(), []byte("block"))
		if err == nil && (status != http.StatusOK || receipt.Height == 0 || receipt.HeaderHash == client.Hash{}) {
			t.Fatalf("reply %d %q was accepted as a receipt", status, body)
		}
	})
}
