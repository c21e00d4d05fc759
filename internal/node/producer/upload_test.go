package producer_test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/node/producer"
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
	runCustomTest(t, setup{options: producer.Options{MaxPendingBytes: stalledCount * testMaxBlockSize}}, func(t *testing.T, f *fixture) {
		server := servicetest.NewMemoryServer(t, f.runtime.Mux)
		for range stalledCount {
			startStalledUpload(server)
		}
		postBlock(t, server, strings.NewReader("x"), 1)
		time.Sleep(time.Minute) // The remaining stalled uploads time out.
		f.requireIdle()
	})
}

func TestSlowUploadSucceeds(t *testing.T) {
	runCustomTest(t, setup{configure: setMaxBlockSize(8 << 20)}, func(t *testing.T, f *fixture) {
		const bytesPerSecond = 1_000_000 / 8
		body := servicetest.NewSlowReader(strings.NewReader(strings.Repeat("x", 8<<20)), bytesPerSecond)
		postBlock(t, servicetest.NewMemoryServer(t, f.runtime.Mux), body, 8<<20)
	})
}

// pipeListener accepts one connection, and then fails.
type pipeListener struct{ conn net.Conn }

func (l *pipeListener) Accept() (conn net.Conn, err error) {
	if conn, l.conn = l.conn, nil; conn == nil {
		return nil, net.ErrClosed
	}
	return conn, nil
}

func (*pipeListener) Close() error   { return nil }
func (*pipeListener) Addr() net.Addr { return nil }

func TestClientThatSendsItsWholeBodyFirstGetsTheRefusal(t *testing.T) {
	runProducerTest(t, func(t *testing.T, f *fixture) {
		for path, expectedStatus := range map[string]int{
			"/put": http.StatusRequestEntityTooLarge, "/v1/blocks": http.StatusRequestEntityTooLarge, "/put/0x00": http.StatusBadRequest,
		} {
			clientConn, serverConn := net.Pipe()
			defer clientConn.Close()
			f.RequireNoError(clientConn.SetDeadline(time.Now().Add(time.Minute)))
			_ = f.runtime.NewServer(f.runtime.Mux).Serve(&pipeListener{serverConn})
			request := newRequest(http.MethodPost, path, bytes.NewReader(make([]byte, 8<<20)))
			f.RequireNoError(request.Write(clientConn))
			response, err := http.ReadResponse(bufio.NewReader(clientConn), request)
			f.RequireNoError(err)
			f.RequireNoError(response.Body.Close())
			if response.StatusCode != expectedStatus {
				t.Errorf("status of %s is %d, expected %d", path, response.StatusCode, expectedStatus)
			}
		}
	})
}
