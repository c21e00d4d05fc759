package producer

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
)

func TestProducerWithoutLinksToAStorageQuorumIsNotReady(t *testing.T) {
	runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
		f.SetFault(retrievaltest.FaultCrashed, f.Storage[:3]...)
		time.Sleep(time.Second)
		if body := f.sendRequest(newRequest(http.MethodGet, "/readyz", nil), http.StatusServiceUnavailable).recorder.Body.String(); !strings.Contains(body, "storage-2") {
			t.Errorf("/readyz reports %q, expected it to name storage-2", body)
		}
		if message := f.submitData("block", http.StatusServiceUnavailable, 1).Error; strings.Contains(message, "no height was assigned") {
			t.Errorf("the error for height 1 is %q", message)
		}
		f.SetFault(retrievaltest.FaultNone, f.Storage[2])
		time.Sleep(time.Second)
		f.sendRequest(newRequest(http.MethodGet, "/readyz", nil), http.StatusOK)
	})
}
