package lightapi

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"

	"github.com/baltra/dasnet/internal/base/netsource"
	"github.com/baltra/dasnet/internal/server/service"
)

const maxModeRequestSize = 1 << 10

// requireLocalClient protects the routes that make the node skip blocks or reconnect, because the API has no
// authentication and may be exposed for its metrics. Checking Host as well defeats DNS rebinding.
func requireLocalClient(handler http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if !netsource.IsLoopbackHost(request.RemoteAddr) || !netsource.IsLoopbackHost(request.Host) {
			service.WriteError(writer, http.StatusForbidden, errors.New("this route serves only clients on loopback"))
			return
		}
		handler(writer, request)
	}
}

func (a api) setMode(writer http.ResponseWriter, request *http.Request) {
	var fields map[string]*bool
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxModeRequestSize))
	if err != nil || json.Unmarshal(body, &fields) != nil || len(fields) != 1 || fields["on_demand"] == nil {
		err = errors.New(`invalid body, expected {"on_demand": true} or {"on_demand": false}`)
		service.WriteError(writer, http.StatusBadRequest, err)
		return
	}
	a.node.SetOnDemand(*fields["on_demand"])
	a.serveStatus(writer, request)
}

func (a api) skipBacklog(writer http.ResponseWriter, request *http.Request) {
	a.node.SkipBacklog()
	a.serveStatus(writer, request)
}

func (a api) notifyNetworkChange(writer http.ResponseWriter, request *http.Request) {
	a.node.NotifyNetworkChange()
	a.serveStatus(writer, request)
}
