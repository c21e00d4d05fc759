package gateway

import (
	"fmt"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/retrieval/retrievaltest"
	"github.com/baltra/dasnet/internal/server/service"
)

// countingWriter counts the bytes that the socket accepts until a write blocks for half a second.
type countingWriter struct {
	http.ResponseWriter
	byteCount int
}

func (w *countingWriter) Write(data []byte) (int, error) {
	_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(time.Second / 2))
	count, err := w.ResponseWriter.Write(data)
	w.byteCount += count
	return count, err
}

func TestProgressOfAReplyFollowsTheClientInsteadOfTheSendBuffer(t *testing.T) {
	const maxByteCount = 512 << 10
	cluster := retrievaltest.NewCluster(t, 6)
	path := formatPath(t, cluster, cluster.AddBlock(1, make([]byte, 2*maxByteCount)))
	server, err := service.NewHTTPServer("127.0.0.1:0")
	requireNoError(t, err)
	server.TruncateRequestTargets(routePrefix, len(path))
	reads, byteCounts := newTestHandler(t, cluster, HandlerConfig{}), make(chan int, 1)
	server.Mux.HandleFunc(Route, func(writer http.ResponseWriter, request *http.Request) {
		counter := &countingWriter{ResponseWriter: writer}
		reads.ServeHTTP(counter, request)
		byteCounts <- counter.byteCount
	})
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	group.Go(func() { _ = server.Run(t.Context()) })

	conn, err := net.Dial("tcp", server.Address())
	requireNoError(t, err)
	defer conn.Close()
	requireNoError(t, conn.(*net.TCPConn).SetReadBuffer(service.ProgressUnit))
	_, err = fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: gateway\r\n\r\n", path)
	requireNoError(t, err)
	if count := <-byteCounts; count == 0 || count > maxByteCount {
		t.Errorf("%d bytes count as progress although the client read none, expected 1 to %d", count, maxByteCount)
	}
}
