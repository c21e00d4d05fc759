package producer

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/server/service/servicetest"
)

func postBlock(t *testing.T, server *servicetest.MemoryServer, body io.Reader, length int64) {
	t.Helper()
	request, err := http.NewRequest(http.MethodPost, "http://127.0.0.1/v1/blocks", body)
	if err != nil {
		t.Fatal(err)
	}
	request.ContentLength = length
	response, err := server.Client.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if content, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusOK {
		t.Errorf("reply is %d %s, expected status 200", response.StatusCode, content)
	}
}

func startStalledUpload(server *servicetest.MemoryServer) {
	const format = "POST /v1/blocks HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: %d\r\n\r\n"
	server.SendText(fmt.Sprintf(format, testMaxBlockSize))
	synctest.Wait()
}

func TestStalledUploadsDoNotBlockOthers(t *testing.T) {
	const stalledCount = 8
	runProducerTest(t, Options{MaxPendingBytes: stalledCount * testMaxBlockSize}, func(t *testing.T, f *fixture) {
		server := servicetest.NewMemoryServer(t, f.producer.runtime.Mux)
		for range stalledCount {
			startStalledUpload(server)
		}
		postBlock(t, server, strings.NewReader("x"), 1)
		time.Sleep(time.Minute) // The remaining stalled uploads time out.
		f.requireIdle()
	})
}

func TestSlowUploadSucceeds(t *testing.T) {
	runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
		const bytesPerSecond = 1_000_000 / 8
		f.Network.MaxBlockSize = 8 << 20
		body := servicetest.NewSlowReader(strings.NewReader(strings.Repeat("x", 8<<20)), bytesPerSecond)
		postBlock(t, servicetest.NewMemoryServer(t, f.producer.runtime.Mux), body, 8<<20)
	})
}
