package producer

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
)

func TestRestartedProducerSkipsAnInvalidCommitment(t *testing.T) {
	runProducerTest(t, Options{}, func(_ *testing.T, f *fixture) {
		const networkIDOffset = 4
		commitment := f.sendRequest(newRequest(http.MethodPost, "/put", strings.NewReader("block")), http.StatusOK).recorder.Body.Bytes()
		f.sendRequest(newRequest(http.MethodGet, fmt.Sprintf("/get/0x%x", commitment), nil), http.StatusOK)
		f.restartProducer(f.copyDisk())
		commitment[networkIDOffset] ^= 1
		f.sendRequest(newRequest(http.MethodGet, fmt.Sprintf("/get/0x%x", commitment), nil), http.StatusOK)
	})
}
