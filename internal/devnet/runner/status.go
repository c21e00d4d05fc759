package runner

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"time"

	"github.com/baltra/dasnet/internal/base/timing"
	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/plan"
	"github.com/baltra/dasnet/internal/devnet/scenario"
	"github.com/baltra/dasnet/internal/server/service"
)

// The read-only routes of a host's status port.
const (
	routeClock       = "/v1/clock"
	routeStart       = "/v1/start"
	routeBlocks      = "/v1/blocks"
	routeConnections = "/v1/connections"
)

const (
	requestTimeout = 5 * time.Second
	// Hosts poll another host at most every minPollInterval, and all together at most every pollIntervalPerHost.
	minPollInterval     = 250 * time.Millisecond
	pollIntervalPerHost = 5 * time.Millisecond
	maxProbeInterval    = time.Minute
	// readerHostTimeout ends the wait for a reader host that neither answers nor refuses connections.
	readerHostTimeout = time.Minute
	// The status port accepts minStatusConnectionCount connections, plus statusConnectionsPerHost for each host.
	minStatusConnectionCount = 1024
	statusConnectionsPerHost = 4
)

// httpClient ignores proxy settings, because every peer belongs to the devnet.
var httpClient = &http.Client{Transport: &http.Transport{}}

func fetchRoute(ctx context.Context, address, route string, timeout time.Duration, readBody func(io.Reader) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+route, nil)
	if err != nil {
		return err
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s: %s", request.URL, response.Status)
	}
	return readBody(response.Body)
}

func fetchJSON[Reply any](ctx context.Context, address, route string) (reply Reply, err error) {
	err = fetchRoute(ctx, address, route, requestTimeout, func(body io.Reader) error { return json.NewDecoder(body).Decode(&reply) })
	return reply, err
}

func fetchStatus[Reply any](ctx context.Context, runPlan *plan.Plan, hostName, route string) (reply Reply, err error) {
	host, err := runPlan.FindHost(hostName)
	if err != nil {
		return reply, err
	}
	return fetchJSON[Reply](ctx, plan.JoinAddress(host.Address, host.StatusPort), route)
}

func newJSONHandler(getReply func() (any, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		reply, err := getReply()
		if err != nil {
			http.Error(writer, err.Error(), http.StatusInternalServerError)
			return
		}
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(reply) // It fails only if the client disconnected.
	}
}

// startStatusServer serves the routes that other hosts read and, on a local devnet, the live page.
func (r *runner) startStatusServer() (stop func(), err error) {
	maxConnectionCount := minStatusConnectionCount + statusConnectionsPerHost*len(r.Plan.Hosts)
	listener, err := service.Listen(r.host.GetListenAddress(r.host.StatusPort), maxConnectionCount, func(string) {})
	if err != nil {
		return nil, fmt.Errorf("serve the status of host %s: %w", r.HostName, err)
	}
	mux := http.NewServeMux()
	mux.Handle("GET "+routeClock, newJSONHandler(func() (any, error) { return history.Now(), nil }))
	agreedStart := r.Start.Time
	mux.Handle("GET "+routeStart, newJSONHandler(func() (any, error) { return agreedStart, nil }))
	mux.Handle("GET "+routeBlocks, newJSONHandler(func() (any, error) { return r.listBlocks(), nil }))
	mux.Handle("GET "+routeConnections, newJSONHandler(func() (any, error) { return scenario.LoadConnections(r.HistoryDirectory) }))
	if !r.Plan.IsDistributed() && r.host.IsLoopback() {
		r.page = r.newDashboard()
		r.page.SetStarting(true)
		mux.Handle("GET /", r.page)
		r.console.Printf("live page: http://%s/", listener.Addr())
	}
	server := service.NewServer(mux, slog.Default())
	return startTasks(context.Background(), func(ctx context.Context) { r.recordFailure(service.RunHTTPServer(ctx, server, listener)) }), nil
}

func (r *runner) getPollInterval() time.Duration {
	return max(minPollInterval, time.Duration(len(r.Plan.Hosts))*pollIntervalPerHost)
}

// probeClock records round trips to the reader host, from which dasnet check
// bounds the clock error. Most precede the load, when round trips are shortest.
func (r *runner) probeClock(ctx context.Context) {
	for interval := r.getPollInterval(); !r.isReaderHost() && timing.Sleep(ctx, interval/2+rand.N(interval)); {
		// The second round trip excludes the connection set-up of the first.
		if r.recordClockProbe(ctx) {
			r.recordClockProbe(ctx)
			interval = min(2*interval, maxProbeInterval)
		}
	}
}

func (r *runner) recordClockProbe(ctx context.Context) (isAnswered bool) {
	sent := history.Now()
	peerTime, err := fetchStatus[int64](ctx, r.Plan, r.Plan.ReaderHost, routeClock)
	if err == nil {
		r.recorder.Record(history.ClockProbe{Sent: sent, PeerHost: r.Plan.ReaderHost, PeerUnixMicro: peerTime})
	}
	return err == nil
}

// waitForReaderHost keeps this host's nodes up for the final rebuilds and reads,
// until the reader host has closed its status port or begun another run on it.
func (r *runner) waitForReaderHost(ctx context.Context) {
	lastReply := time.Now()
	plan.Poll(ctx, r.getPollInterval(), func() bool {
		readerStart, err := fetchStatus[time.Time](ctx, r.Plan, r.Plan.ReaderHost, routeStart)
		if err == nil {
			lastReply = time.Now()
			return !readerStart.Equal(r.Start.Time)
		}
		// A server with many idle connections closes some, so only a failed dial shows that it has ended.
		operation, isNetworkError := errors.AsType[*net.OpError](err)
		isRefused := isNetworkError && operation.Op == "dial" && !operation.Timeout()
		return isRefused || time.Since(lastReply) > readerHostTimeout
	})
}
