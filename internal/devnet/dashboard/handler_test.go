package dashboard

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/history/historytest"
	"github.com/baltra/dasnet/internal/devnet/report"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/square"
)

// testHeader has the smallest square: 32 x 32 cells, one row per shard.
var testHeader = header.Header{Height: 1, Commitment: square.Commitment{BlockLength: 1}}

// newTestHandler returns a handler in which light node i samples column i.
func newTestHandler(tally *report.Tally, nodes ...Node) *Handler {
	return NewHandler(Sources{
		Tally:     tally,
		ListNodes: func() []Node { return nodes },
		FindHeader: func(_ context.Context, hash header.Hash) (header.Header, error) {
			if hash != testHeader.Hash() {
				return header.Header{}, errors.New("not found")
			}
			return testHeader, nil
		},
		ListCellIndices: func(light history.LightID, _ header.Header) (indices [square.ShardCount]int) {
			for shardIndex := range indices {
				indices[shardIndex] = int(light)
			}
			return indices
		},
		FindWithheldCells: func(header.Header) func(int, int) bool {
			return func(rowIndex, columnIndex int) bool { return rowIndex == 0 && columnIndex < 2 }
		},
		FindDefect: func(header.Header) (*Defect, error) { return nil, nil },
	})
}

// startNode serves reply on route, and 404 elsewhere.
func startNode(t *testing.T, role, route string, reply any) Node {
	mux := http.NewServeMux()
	mux.HandleFunc(route, func(writer http.ResponseWriter, _ *http.Request) { service.WriteJSON(writer, http.StatusOK, reply) })
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return Node{Role: role, HTTP: server.Listener.Addr().String()}
}

func sendRequest(handler http.Handler, url string) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	handler.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, url, nil))
	return recorder
}

func getJSON[T any](t *testing.T, handler http.Handler, route string) (reply T) {
	t.Helper()
	recorder := sendRequest(handler, "http://localhost"+route)
	if err := json.Unmarshal(recorder.Body.Bytes(), &reply); err != nil {
		t.Fatalf("%s returned %q: %v", route, recorder.Body, err)
	}
	return reply
}

func TestSquareCombinesSampledWithheldAndRecoveredCells(t *testing.T) {
	hash := testHeader.Hash().String()
	newBitmap := func(firstByte byte) []byte { return append([]byte{firstByte}, make([]byte, 127)...) }
	storage := startNode(t, history.RoleStorage, "/v1/recoveries/"+hash, recoveryReply{State: "rebuilt", Bitmap: newBitmap(0b0100)})
	malformed := startNode(t, history.RoleStorage, "/v1/recoveries/"+hash, recoveryReply{State: "standby", Bitmap: []byte{0xff}})
	tally := report.NewTally()
	handler := newTestHandler(tally, storage, malformed)

	expected := append([]byte{flagWithheld, flagWithheld, flagRecovered}, make([]byte, 32*32-3)...)
	for _, light := range []history.LightID{1, 2} {
		tally.Add(history.VerdictBatch{Header: history.Hash(testHeader.Hash()), Lights: []history.LightID{light}, Times: []history.Time{1}})
		for row := range 32 {
			expected[32*row+int(light)] |= flagSampled
		}
		reply := getJSON[squareReply](t, handler, "/api/squares/"+hash)
		if reply.Width != 32 || !reflect.DeepEqual(reply.Cells, expected) || !reflect.DeepEqual(reply.Recoveries, map[string]int{"rebuilt": 1, "standby": 1}) {
			t.Fatalf("after light node %d: reply %+v, expected cells %v", light, reply, expected)
		}
	}
}

func TestNodeHealthFollowsReadiness(t *testing.T) {
	ready := startNode(t, history.RoleRelay, "/readyz", "")
	notReady := startNode(t, history.RoleRelay, "/healthz", "")
	failing := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer failing.Close()
	down := Node{Role: history.RoleRelay, HTTP: failing.Listener.Addr().String()}
	expected := []nodeHealth{{ready, healthReady}, {notReady, healthCatchingUp}, {down, healthDown}}
	if actual := getJSON[[]nodeHealth](t, newTestHandler(report.NewTally(), ready, notReady, down), "/api/nodes"); !reflect.DeepEqual(actual, expected) {
		t.Errorf("nodes = %+v, expected %+v", actual, expected)
	}
}

func TestBlocksRouteListsOnlyRecentBlocks(t *testing.T) {
	builder := historytest.NewBuilder(3)
	for range recentBlockCount + 1 {
		builder.SubmitHonest(0, 1)
	}
	tally := report.NewTally()
	tally.Add(builder.Load(t).Events...)
	reply := getJSON[blocksReply](t, newTestHandler(tally), "/api/blocks")
	if first := reply.Blocks[0]; len(reply.Blocks) != recentBlockCount || first.Height != 2 || first.Available != 2 || reply.Run.LightCount != 3 {
		t.Errorf("%d blocks, first %+v, run %+v", len(reply.Blocks), first, reply.Run)
	}
}

func TestRoutesServeThePageAndRefuseBadRequests(t *testing.T) {
	handler := newTestHandler(report.NewTally())
	for _, test := range []struct {
		url         string
		statusCode  int
		contentType string
	}{
		{"http://127.0.0.1:8000/", http.StatusOK, "text/html"},
		{"http://[::1]:8000/main.js", http.StatusOK, "javascript"},
		{"http://localhost/absent.js", http.StatusNotFound, "text/plain"},
		{"http://localhost/api/squares/xyz", http.StatusBadRequest, "text/plain"},
		{"http://localhost/api/squares/" + header.Hash{1}.String(), http.StatusNotFound, "text/plain"},
		{"http://rebound.example/api/blocks", http.StatusForbidden, "text/plain"},
	} {
		recorder := sendRequest(handler, test.url)
		if contentType := recorder.Header().Get("Content-Type"); recorder.Code != test.statusCode || !strings.Contains(contentType, test.contentType) {
			t.Errorf("%s: status %d with %s, expected %d with %s", test.url, recorder.Code, contentType, test.statusCode, test.contentType)
		}
	}
}

func TestStartingNodeIsNotDown(t *testing.T) {
	failing := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer failing.Close()
	handler := newTestHandler(report.NewTally(), Node{Role: history.RoleRelay, HTTP: failing.Listener.Addr().String()})
	handler.SetStarting(true)
	if nodes := getJSON[[]nodeHealth](t, handler, "/api/nodes"); nodes[0].Health != healthCatchingUp {
		t.Errorf("a node that has not started is %q, expected %q", nodes[0].Health, healthCatchingUp)
	}
}

func TestFiguresShowBlocksThatHaveNoHeader(t *testing.T) {
	now, tally := history.Now(), report.NewTally()
	tally.Add(history.Presence{Time: now.Add(-time.Hour), Online: true, Lights: []history.LightID{0}})
	for sequence, age := range []time.Duration{3 * time.Minute, 2 * time.Minute, time.Minute, -time.Minute} {
		tally.Add(history.Submission{Sequence: sequence, Scheduled: now.Add(-age), Behavior: history.BehaviorHonest, Expected: history.ExpectAvailable})
	}
	hash, verdictTime := history.Hash{1}, now.Add(-179*time.Second)
	tally.Add(history.Submission{Height: 1, Header: hash},
		history.Hop{Time: verdictTime, Node: history.Node{Role: history.RoleRelay}, Stage: "exit", Height: 1},
		history.VerdictBatch{Height: 1, Header: hash, Status: history.StatusAvailable, Lights: []history.LightID{0}, Times: []history.Time{verdictTime.Add(time.Second)}})
	handler := newTestHandler(tally)
	reply := getJSON[blocksReply](t, handler, "/api/blocks")
	if latest := reply.Latest; latest.Sequence != 2 || latest.Unknown != 1 || reply.OverdueCount != 2 || reply.OverdueAge < 120_000 || reply.OverdueAge >= 180_000 {
		t.Errorf("the figures describe %v, with %d blocks overdue for %v; expected the third block, and 2 for 2 minutes", latest.Block, reply.OverdueCount, reply.OverdueAge)
	}
	phases := getJSON[[]report.Phase](t, handler, "/api/phases/"+hash.String())
	if len(phases) != 2 || phases[0].Stage != "exit" || phases[0].Half != 1000 || phases[1].Last != 2000 || !handler.TakeViewed() {
		t.Errorf("the phases are %+v, expected an exit after 1 s and a verdict after 2 s", phases)
	}
}
