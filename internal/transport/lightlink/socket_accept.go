//go:build !js

package lightlink

import (
	"bufio"
	"bytes"
	"net"
	"net/http"

	"github.com/gobwas/ws"
)

// acceptSocket takes over the connection of request. The caller sends response, the HTTP answer,
// in the same packet as its first message. On error, the HTTP answer has been sent.
func acceptSocket(writer http.ResponseWriter, request *http.Request) (_ *nativeSocket, response []byte, _ error) {
	upgrade := &upgradeWriter{ResponseWriter: writer}
	// Any origin may connect: the link uses no cookies or other ambient authority.
	conn, _, _, err := ws.UpgradeHTTP(request, upgrade)
	if conn == nil {
		return nil, nil, err
	}
	socket := &nativeSocket{stream: stream{conn: conn}, side: ws.StateServerSide}
	socket.input = bufio.NewReaderSize(&socket.stream, readBufferSize)
	if err != nil {
		_, _ = socket.stream.Write(upgrade.response.Bytes())
		socket.close()
		return nil, nil, err
	}
	return socket, upgrade.response.Bytes(), nil
}

// upgradeWriter collects what the WebSocket library writes after it hijacks the connection.
type upgradeWriter struct {
	http.ResponseWriter
	response bytes.Buffer
}

func (w *upgradeWriter) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	conn, buffers, err := http.NewResponseController(w.ResponseWriter).Hijack()
	if err == nil {
		buffers.Writer.Reset(&w.response)
	}
	return conn, buffers, err
}
