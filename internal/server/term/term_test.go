package term

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/protocol/roster/rostertest"
	"github.com/baltra/dasnet/internal/server/service"
	"github.com/baltra/dasnet/internal/server/service/servicetest"
	"github.com/baltra/dasnet/internal/square"
	"github.com/baltra/dasnet/internal/transport/transporttest"
)

var producerID = roster.NodeID{Role: roster.RoleProducer}

func TestAllocationKeepsAdmittedHeadersAndLeavesOtherHeightsUnused(t *testing.T) {
	previous := Record{Term: 3, Spans: []Span{{1, 1}, {3, unusedTerm}, {4, 3}}}
	next := Record{Term: 5, Spans: previous.Allocate(5, 2, 8, map[uint64][]uint64{2: {1}, 3: {1}, 4: {1, 3}, 5: {3}, 7: {3, 4}, 8: {2}})}
	if expected := []Span{{2, 1}, {3, unusedTerm}, {4, 3}, {6, unusedTerm}, {7, 4}, {8, unusedTerm}, {9, 5}}; !slices.Equal(next.Spans, expected) {
		t.Errorf("spans are %v, expected %v", next.Spans, expected)
	}
	for _, test := range []struct {
		height, term uint64
		expected     bool
	}{{1, 0, true}, {2, 1, true}, {3, 1, false}, {4, 1, false}, {5, 3, true}, {6, 3, false}, {9, 4, false}, {1 << 40, 5, true}, {3, 6, true}} {
		if actual := (State{Allocation: next}).Admits(test.height, test.term); actual != test.expected {
			t.Errorf("Admits(height %d, term %d) = %t, expected %t", test.height, test.term, actual, test.expected)
		}
	}
	if (State{Claim: Record{Term: 6}, Allocation: next}).Admits(9, 5) {
		t.Error("a header of term 5 is admitted between the promise of term 6 and its allocation")
	}
}

func TestLyingServersCannotMakeAKeyExpire(t *testing.T) {
	network, keys := rostertest.NewNetwork(t, 6, 6)
	signed := header.Sign(network, keys[producerID], 1, square.Commitment{BlockLength: 1})
	learned := newHistory(network, nil, nil)
	reportAge := func(node roster.NodeID, age time.Duration) time.Duration {
		entry := reportEntry{ReportedHeader{signed, age, true}, getHashFingerprint(signed.Hash())}
		requireNoError(t, learned.addReport(node, report{entries: []reportEntry{entry, entry, entry}}))
		return learned.listHeaders()[0].Age
	}
	storage := network.ListNodes(roster.RoleStorage)
	reportAge(storage[0], time.Second)
	for _, liar := range slices.Concat(storage[1:3], network.ListNodes(roster.RoleRelay)) {
		if age := reportAge(liar, time.Hour); age != time.Second {
			t.Fatalf("age is %s after the report of %v, expected 1s", age, liar)
		}
	}
	if age := reportAge(storage[3], time.Hour); age != time.Hour {
		t.Errorf("age is %s after 3 storage nodes have reported 1h", age)
	}
	signed.Height++
	forged := reportEntry{ReportedHeader{Header: signed}, getHashFingerprint(signed.Hash())}
	if learned.addReport(storage[4], report{entries: []reportEntry{forged}}) == nil || learned.hasReported(storage[4]) {
		t.Error("a report with a forged header counts")
	}
}

// testServer is storage node 0, whose handlers a test calls directly.
type testServer struct {
	*Server
	keys      map[roster.NodeID]*roster.PrivateKey
	isCurrent bool
}

func newTestServer(t *testing.T) *testServer {
	network, keys := rostertest.NewNetwork(t, 6, 6)
	s := &testServer{keys: keys, isCurrent: true}
	s.restart(t, servicetest.NewRuntime(t, transporttest.NewHub(network), network, keys[roster.NodeID{Role: roster.RoleStorage}], t.TempDir()))
	return s
}

func (s *testServer) restart(t *testing.T, runtime *service.Runtime) {
	var err error
	s.Server, err = NewServer(runtime, Ledger{IsCurrent: func() bool { return s.isCurrent }, GetGeneration: func() uint64 { return 0 }})
	requireNoError(t, err)
}

func (s *testServer) store(record Record) error {
	return s.storeRecord(producerID, record.Sign(s.runtime.Network, s.keys[producerID]))
}

func TestServerGrantsEachTermToOneProcess(t *testing.T) {
	s := newTestServer(t)
	allocation := Record{Term: 2, Revision: 1, Spans: []Span{{1, 2}}}
	for index, step := range []struct {
		record               Record
		isRestart, isGranted bool
	}{
		{Record{Term: 2, ProcessID: 1}, false, true},
		{Record{Term: 2, ProcessID: 1}, false, true},
		{Record{Term: 2, ProcessID: 2}, false, false},
		{Record{Term: 1, ProcessID: 2}, false, false},
		{Record{Term: 2, ProcessID: 2}, true, false},
		{allocation, false, true},
		{Record{Term: 3, ProcessID: 2}, false, true},
		{allocation, true, false},
	} {
		if step.isRestart {
			s.restart(t, s.runtime)
		}
		if err := s.store(step.record); (err == nil) != step.isGranted {
			t.Errorf("step %d: error is %v, expected isGranted = %t", index, err, step.isGranted)
		}
	}
}

func TestServerPromisesOnlyASignedTermWhileItIsCurrentAndCanWrite(t *testing.T) {
	s := newTestServer(t)
	claim := Record{Term: 1}.Sign(s.runtime.Network, s.keys[producerID])
	forged := claim
	forged.Term = 1 << 60
	if s.storeRecord(producerID, forged) == nil || s.storeRecord(roster.NodeID{Role: roster.RoleRelay}, claim) == nil || s.file.getState().GetPromisedTerm() != 0 {
		t.Error("the server took a forged claim, or one from a relay")
	}
	if s.isCurrent = false; !errors.Is(s.store(claim), errNotCurrent) {
		t.Error("a storage node that is not current has promised a term")
	}
	s.isCurrent = true
	requireNoError(t, os.Mkdir(s.file.path, 0o700)) // No file can replace a directory.
	if !errors.Is(s.store(claim), errWrite) {
		t.Error("the server has promised a term that is not on its disk")
	}
	requireNoError(t, os.Remove(s.file.path))
	requireNoError(t, s.store(claim))
}

func FuzzDecodeMessages(f *testing.F) {
	state := State{Record{Term: 2}, Record{Term: 1, Revision: 1, Spans: []Span{{1, 1}}}}
	entry := reportEntry{ReportedHeader: ReportedHeader{header.Header{Height: 1, Commitment: square.Commitment{BlockLength: 1}}, time.Second, true}}
	f.Add(encodeRecord(state.Allocation))
	f.Add(statusRequest{}.encode())
	f.Add(status{7, state}.encode())
	f.Add(reportRequest{claim: state.Claim, fingerprints: []fingerprint{1}}.encode())
	f.Add(report{state, 1, []reportEntry{entry, {fingerprint: 1}}, []Reservation{{Height: 1, Time: time.UnixMilli(1)}}}.encode())
	f.Add(surveyReply{producerID, state}.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		requireRoundTrip(t, data, decodeRecord, encodeRecord)
		requireRoundTrip(t, data, decodeStatusRequest, statusRequest.encode)
		requireRoundTrip(t, data, decodeStatus, status.encode)
		requireRoundTrip(t, data, decodeReportRequest, reportRequest.encode)
		requireRoundTrip(t, data, decodeSurveyReply, surveyReply.encode)
		_, _ = decodeReport(data) // A header of height 0 is encoded as absent.
	})
}

func requireRoundTrip[Message any](t *testing.T, data []byte, decode func([]byte) (Message, error), encode func(Message) []byte) {
	if message, err := decode(data); err == nil && !bytes.Equal(encode(message), data) {
		t.Fatalf("%x encodes to %x", data, encode(message))
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
