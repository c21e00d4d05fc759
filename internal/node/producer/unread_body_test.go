package producer

import (
	"bufio"
	"bytes"
	"net"
	"net/http"
	"testing"
	"time"
)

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
	runProducerTest(t, Options{}, func(t *testing.T, f *fixture) {
		for path, expectedStatus := range map[string]int{
			"/put": http.StatusRequestEntityTooLarge, "/v1/blocks": http.StatusRequestEntityTooLarge, "/put/0x00": http.StatusBadRequest,
		} {
			clientConn, serverConn := net.Pipe()
			defer clientConn.Close()
			f.requireNoError(clientConn.SetDeadline(time.Now().Add(time.Minute)))
			_ = f.producer.runtime.NewServer(f.producer.runtime.Mux).Serve(&pipeListener{serverConn})
			request := newRequest(http.MethodPost, path, bytes.NewReader(make([]byte, 8<<20)))
			f.requireNoError(request.Write(clientConn))
			response, err := http.ReadResponse(bufio.NewReader(clientConn), request)
			f.requireNoError(err)
			f.requireNoError(response.Body.Close())
			if response.StatusCode != expectedStatus {
				t.Errorf("status of %s is %d, expected %d", path, response.StatusCode, expectedStatus)
			}
		}
	})
}
