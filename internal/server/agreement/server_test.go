package agreement

import (
	"bytes"
	"context"
	"math"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/baltra/dasnet/internal/protocol/epoch"
	"github.com/baltra/dasnet/internal/protocol/epoch/epochtest"
	"github.com/baltra/dasnet/internal/protocol/header"
	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/server/service/servicetest"
	"github.com/baltra/dasnet/internal/transport/transporttest"
)

const highestHeight, leadHeights = 100, 10

var coordinator = roster.NodeID{Role: roster.RoleStorage, Index: 1}

// fixture is storage node 0, to which a test sends requests as another node.
type fixture struct {
	*epochtest.Fixture
	t         *testing.T
	directory string
	proposal  *epoch.Proposal
	server    *Server
	isCurrent bool
}

func runServerTest(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{Fixture: epochtest.New(t, 6, 6), t: t, directory: t.TempDir(), isCurrent: true}
		f.proposal = f.Propose(t, epochtest.Edit{LeadHeights: leadHeights})
		f.restartServer()
		test(t, f)
	})
}

func (f *fixture) restartServer() {
	if f.server != nil {
		f.server.runtime.Close()
	}
	root := f.Chain.Root()
	runtime := servicetest.NewRuntime(f.t, transporttest.NewHub(root), root, f.GetKey(root.Storage[0]), f.directory)
	var err error
	if f.server, err = NewServer(runtime, Ledger{
		IsCurrent: func() bool { return f.isCurrent }, GetHighestHeight: func() uint64 { return highestHeight }, GetHeightLimit: func() uint64 { return 0 },
	}); err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) certify(s statement) certified {
	root, result := f.Chain.Root(), certified{statement: s}
	aggregator := header.NewStatementAggregator(root, s.encodePreimage(root))
	for index, member := range root.Storage[:root.Quorum()] {
		result.certificate, _ = aggregator.Add(index, header.SignStatement(f.GetKey(member), s.encodePreimage(root)))
	}
	return result
}

func (f *fixture) newPreparation(round, firstHeight uint64) request {
	hash := f.proposal.ApprovedHash()
	return request{statement{phasePrepare, ballot{round, hash, firstHeight}}, f.certify(statement{phaseEndorse, ballot{proposalHash: hash}})}
}

// expectResult requires a vote for r if expectedText is empty, and otherwise an error with that text.
func (f *fixture) expectResult(from roster.NodeID, r request, expectedText string) {
	f.t.Helper()
	_, err := f.server.serveVote(context.Background(), from, encodeRequest(r, f.proposal))
	if (err == nil) != (expectedText == "") || err != nil && !strings.Contains(err.Error(), expectedText) {
		f.t.Errorf("the request for %+v gets the error %v, expected %q", r.statement, err, expectedText)
	}
}

func TestInvalidRequestsSetNoFence(t *testing.T) {
	runServerTest(t, func(t *testing.T, f *fixture) {
		valid := f.newPreparation(1, highestHeight+leadHeights)
		f.expectResult(roster.NodeID{Role: roster.RoleProducer}, valid, "not a storage node")
		f.expectResult(roster.NodeID{Role: roster.RoleRelay}, valid, "not a storage node")
		forged := valid
		forged.basis.certificate = f.certify(statement{phase: phaseEndorse}).certificate
		f.expectResult(coordinator, forged, "invalid")
		for _, skipped := range []phase{phaseCommit, phaseSign} {
			f.expectResult(coordinator, request{statement{skipped, valid.ballot}, valid.basis}, "does not follow")
		}
		f.expectResult(coordinator, f.newPreparation(math.MaxUint64, valid.firstHeight), "exceeds the limit")
		f.expectResult(coordinator, f.newPreparation(1, highestHeight), "does not exceed")
		f.expectResult(coordinator, f.newPreparation(1, highestHeight+1), "out of range")
		f.expectResult(coordinator, f.newPreparation(1, header.MaxHeight), "out of range")
		f.isCurrent = false
		f.expectResult(coordinator, valid, "start quorum")
		if !f.server.Admits(header.MaxHeight) {
			t.Error("a refused request has set a fence")
		}
	})
}

func TestPromisesSurviveARestart(t *testing.T) {
	runServerTest(t, func(t *testing.T, f *fixture) {
		if _, isDecided := f.server.GetSuccessor(); !isDecided {
			t.Error("the server does not deny a link before any promise")
		}
		first := f.newPreparation(1, highestHeight+leadHeights)
		f.expectResult(coordinator, first, "")
		f.expectResult(coordinator, first, "")
		f.restartServer()
		f.expectResult(coordinator, f.newPreparation(1, first.firstHeight+1), "round 1 is promised")
		f.expectResult(coordinator, request{statement{phaseCommit, first.ballot}, f.certify(first.statement)}, "")
		f.restartServer()
		f.expectResult(coordinator, f.newPreparation(2, first.firstHeight+1), "locked in round 1")
		if _, isDecided := f.server.GetSuccessor(); isDecided || f.server.Admits(first.firstHeight) || !f.server.Admits(first.firstHeight-1) {
			t.Errorf("the fence is not at height %d, or the server denies a link", first.firstHeight)
		}
	})
}

func TestPromiseGetsNoVoteWithoutAWitnessQuorum(t *testing.T) {
	runServerTest(t, func(t *testing.T, f *fixture) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		go f.server.confirmPromises(ctx)
		preparation := f.newPreparation(1, highestHeight+leadHeights)
		for _, r := range []request{preparation, {statement{phaseCommit, preparation.ballot}, f.certify(preparation.statement)}} {
			if _, err := f.server.serveConfirmation(ctx, coordinator, r.appendTo([]byte{formatVersion})); err == nil {
				t.Errorf("phase %d is confirmed before its request", r.phase)
			}
			for range 2 {
				if vote, err := f.server.serveVote(ctx, coordinator, encodeRequest(r, f.proposal)); err != nil || len(vote) > 0 {
					t.Errorf("phase %d gets a vote of %d bytes and the error %v", r.phase, len(vote), err)
				}
				time.Sleep(phaseTimeout + time.Second)
			}
			if _, err := f.server.serveConfirmation(ctx, coordinator, r.appendTo([]byte{formatVersion})); err != nil {
				t.Errorf("phase %d is not confirmed: %v", r.phase, err)
			}
		}
	})
}

func TestFailedWriteGivesNoVote(t *testing.T) {
	runServerTest(t, func(t *testing.T, f *fixture) {
		if err := os.MkdirAll(f.server.getPath()+"/obstacle", 0o700); err != nil {
			t.Fatal(err)
		}
		valid := f.newPreparation(1, highestHeight+leadHeights)
		f.expectResult(coordinator, valid, errWrite.Error())
		f.expectResult(coordinator, valid, errWrite.Error())
		if err := os.RemoveAll(f.server.getPath()); err != nil {
			t.Fatal(err)
		}
		f.expectResult(coordinator, valid, "")
	})
}

func TestOneCoordinatorCannotPreemptTheOthersContinually(t *testing.T) {
	runServerTest(t, func(_ *testing.T, f *fixture) {
		for round := range uint64(roundBurst) {
			f.expectResult(coordinator, f.newPreparation(round+1, highestHeight+leadHeights), "")
		}
		next := f.newPreparation(roundBurst+1, highestHeight+leadHeights)
		f.expectResult(coordinator, next, "rate limit")
		f.expectResult(roster.NodeID{Role: roster.RoleStorage, Index: 2}, next, "")
	})
}

func FuzzDecodeMessages(f *testing.F) {
	basis := certified{statement{phasePrepare, ballot{1, header.Hash{1}, 2}}, []byte{4}}
	proposal := epochtest.New(f, 6, 6).Propose(f, epochtest.Edit{})
	f.Add(encodeRequest(request{statement{phaseCommit, basis.ballot}, basis}, proposal))
	f.Add(report{state: state{best: basis, round: 1, fence: 2}, proposal: proposal}.encode())
	f.Fuzz(func(t *testing.T, payload []byte) {
		if r, proposal, err := decodeRequest(payload); err == nil && !bytes.Equal(encodeRequest(r, proposal), payload) {
			t.Errorf("request %x encodes to other bytes", payload)
		}
		if decoded, err := decodeReport(payload); err == nil && !bytes.Equal(decoded.encode(), payload) {
			t.Errorf("report %x encodes to other bytes", payload)
		}
	})
}
