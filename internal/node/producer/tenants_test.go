package producer_test

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/node/producer"
	"github.com/baltra/dasnet/internal/protocol/altda"
	"github.com/baltra/dasnet/internal/server/service/servicetest"
)

const exampleTenants = `
[[tenant]]
name = "limited"
tokens = ["limited-token"]
namespaces = ["frames", "extra"]
bytes_per_second = 100
burst_size = 2000

[[tenant]]
name = "free"
tokens = ["old-token", "new-token"]
namespaces = ["free"]
`

// runTenantTest starts a producer with exampleTenants and the operator's token "operator-token".
func runTenantTest(t *testing.T, test func(*testing.T, *fixture)) {
	directory := t.TempDir()
	options := producer.Options{CertifyTimeout: producer.DefaultCertifyTimeout, TokenFile: filepath.Join(directory, "token"), TenantsFile: filepath.Join(directory, "tenants.toml")}
	writeFile(t, options.TokenFile, "operator-token")
	writeFile(t, options.TenantsFile, exampleTenants)
	runCustomTest(t, setup{configure: setBlobLimits, options: options, hasVotingRelays: true}, test)
}

func writeFile(t *testing.T, path, content string) {
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
}

func (f *fixture) sendWithToken(token string, request *http.Request, expectedStatus int) reply {
	f.t.Helper()
	request.Header.Set("Authorization", "Bearer "+token)
	return f.sendRequest(request, expectedStatus)
}

func TestTenantSubmitsOnlyBlobsOfItsNamespaces(t *testing.T) {
	runTenantTest(t, func(_ *testing.T, f *fixture) {
		f.sendWithToken("limited-token", newBlobRequest("extra", "blob", ""), http.StatusOK)
		f.requireErrorText(f.sendWithToken("limited-token", newBlobRequest("free", "blob", ""), http.StatusForbidden), `"frames" "extra"`)
		f.requireErrorText(f.sendWithToken("old-token", newSubmission("block"), http.StatusForbidden), "/v1/blobs/free")
		f.sendWithToken("operator-token", newBlobRequest("free", "blob", ""), http.StatusOK)
		f.sendWithToken("operator-token", newSubmission("block"), http.StatusOK)
		f.sendWithToken("new-token", newRequest(http.MethodGet, "/v1/blocks/1/blobs/extra", nil), http.StatusOK)
		for _, token := range []string{"", "unknown"} {
			f.sendWithToken(token, newBlobRequest("free", "blob", ""), http.StatusUnauthorized)
			f.sendWithToken(token, newRequest(http.MethodGet, "/v1/blocks/1/blobs/extra", nil), http.StatusUnauthorized)
		}
		f.sendWithToken("old-token", newRequest(http.MethodPost, "/put", strings.NewReader(strings.Repeat("x", f.Network.MaxBlockSize))), http.StatusRequestEntityTooLarge)
	})
}

func TestQuotaCountsOnlyAddedBytes(t *testing.T) {
	runTenantTest(t, func(t *testing.T, f *fixture) {
		data := strings.Repeat("x", 1500)
		first := f.sendWithToken("limited-token", newBlobRequest("frames", data, "key"), http.StatusOK).getReceipt()
		refusal := f.sendWithToken("limited-token", newBlobRequest("extra", data, ""), http.StatusTooManyRequests)
		if f.requireErrorText(refusal, "100 bytes per second"); refusal.recorder.Header().Get("Retry-After") != "10" {
			t.Errorf("Retry-After is %q, expected 10", refusal.recorder.Header().Get("Retry-After"))
		}
		f.sendWithToken("limited-token", newRequest(http.MethodPost, "/v1/blobs/extra", io.MultiReader(strings.NewReader(data))), http.StatusTooManyRequests)
		f.requireReceipt(f.sendWithToken("limited-token", newBlobRequest("frames", data, "key"), http.StatusOK).getReceipt(), first)
		f.runtime.Reloader.Reload(f.runtime.Logger)
		f.sendWithToken("limited-token", newBlobRequest("extra", data, ""), http.StatusTooManyRequests)
		time.Sleep(10 * time.Second)
		truncated := newRequest(http.MethodPost, "/v1/blobs/extra", io.MultiReader())
		truncated.ContentLength = 1500
		f.sendWithToken("limited-token", truncated, http.StatusBadRequest)
		f.sendWithToken("limited-token", newBlobRequest("extra", data, ""), http.StatusOK)
		time.Sleep(20 * time.Second)
		f.sendWithToken("limited-token", newBlobRequest("extra", strings.Repeat(data, 3), ""), http.StatusOK) // above the burst
		time.Sleep(20 * time.Second)
		f.sendWithToken("limited-token", newBlobRequest("extra", "x", ""), http.StatusTooManyRequests)
		if acceptedBytes := servicetest.ReadMetric(t, f.runtime, "dasnet_producer_blob_bytes_total", "limited"); acceptedBytes != 5*1500 {
			t.Errorf("the tenant has %v accepted bytes, expected %d", acceptedBytes, 5*1500)
		}
		f.requireNoQueuedBytes()
	})
}

func TestFrameWaitsForTheQuotaAndGoesToTheFirstNamespace(t *testing.T) {
	runTenantTest(t, func(t *testing.T, f *fixture) {
		start := time.Now()
		var decoded altda.Commitment
		for range 2 {
			request := newRequest(http.MethodPost, "/put", strings.NewReader(strings.Repeat("x", 1500)))
			request.SetBasicAuth("", "limited-token")
			decoded, _ = altda.Decode(f.sendRequest(request, http.StatusOK).recorder.Body.Bytes())
		}
		list := f.sendWithToken("old-token", newRequest(http.MethodGet, "/v1/blocks/2/blobs/frames", nil), http.StatusOK).recorder.Body.String()
		if time.Since(start) < 10*time.Second || decoded.Header.Height != 2 || !strings.Contains(list, `"length":1500`) {
			t.Errorf("the second frame got height %d after %s, and its namespace has %.200s", decoded.Header.Height, time.Since(start), list)
		}
	})
}

func TestTokensReloadAndAnInvalidFileChangesNothing(t *testing.T) {
	runTenantTest(t, func(t *testing.T, f *fixture) {
		requireStatuses := func(expected map[string]int) {
			t.Helper()
			f.runtime.Reloader.Reload(f.runtime.Logger)
			for token, status := range expected {
				f.sendWithToken(token, newBlobRequest("free", "blob", "key"), status)
			}
		}
		options := f.setup.options
		writeFile(t, options.TenantsFile, strings.Replace(exampleTenants, "old-token", "third-token", 1))
		writeFile(t, options.TokenFile, "rotated-token")
		rotated := map[string]int{
			"old-token": http.StatusUnauthorized, "new-token": http.StatusOK, "third-token": http.StatusOK,
			"operator-token": http.StatusUnauthorized, "rotated-token": http.StatusOK,
		}
		requireStatuses(rotated)
		writeFile(t, options.TenantsFile, exampleTenants+"unknown = 1")
		requireStatuses(rotated)
		writeFile(t, options.TenantsFile, "")
		requireStatuses(map[string]int{"": http.StatusUnauthorized, "new-token": http.StatusUnauthorized, "rotated-token": http.StatusOK})
	})
}
