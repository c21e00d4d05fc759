package term

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/baltra/dasnet/internal/protocol/roster"
	"github.com/baltra/dasnet/internal/transport"
)

const (
	// pingTimeout is how long a storage node waits for a producer's answer.
	pingTimeout = 2 * time.Second
	// surveyTimeout is below twice pingTimeout, so a delay that affects all servers ends a survey without a vacancy.
	surveyTimeout    = pingTimeout + time.Second
	surveySampleSize = 3
	// A sample that finds no active producer precedes the full survey by minVacancyDuration,
	// plus vacancyStep for each lower index but that of the incumbent, so that producers rarely claim at the same time.
	minVacancyDuration = time.Second
	vacancyStep        = 400 * time.Millisecond
)

// Vacancy is the evidence that no other producer was active at a time when Term was the latest promised one.
type Vacancy struct{ Term uint64 }

// IncumbentError reports that another producer is active.
type IncumbentError struct{ Incumbent roster.NodeID }

func (e *IncumbentError) Error() string { return fmt.Sprintf("%s is active", e.Incumbent) }

// serveSurvey reports whether this server reaches an active producer other than the caller.
func (s *Server) serveSurvey(ctx context.Context, from roster.NodeID, payload []byte) ([]byte, error) {
	request, err := decodeStatusRequest(payload)
	if err != nil {
		return nil, err
	}
	if from.Role != roster.RoleProducer {
		return nil, fmt.Errorf("survey from %s, which is not a producer", from)
	}
	if err := s.checkCurrent(); err != nil {
		return nil, err
	}
	// The state is read before the pings, so they reach the claimant of any term in it after its claim.
	reply := surveyReply{state: s.file.getState().omitKnown(request.known)}
	ctx, cancel := context.WithTimeout(ctx, pingTimeout)
	defer cancel()
	var pings sync.WaitGroup
	var found sync.Once
	for _, producer := range s.runtime.Network.ListNodes(roster.RoleProducer) {
		if producer == from {
			continue
		}
		pings.Go(func() {
			// A busy producer is running, and cannot say whether it is active.
			if err := sendPing(ctx, s.runtime.Mesh, producer); transport.HasCode(err, codeActive) || errors.Is(err, transport.ErrBusy) {
				found.Do(func() { reply.incumbent = producer })
				cancel()
			}
		})
	}
	pings.Wait()
	return reply.encode(), nil
}

// FindVacancy returns the argument of the next Elect once n - f storage nodes reach no other active producer.
// An active producer reaches n - f of them too, so it is not superseded. The error is then an *IncumbentError.
// incumbent is that of the previous call, or zero. The result is nil on a network with one producer.
func (c *Candidate) FindVacancy(ctx context.Context, incumbent roster.NodeID) (*Vacancy, error) {
	network := c.runtime.Network
	if len(network.Producers) == 1 {
		return nil, nil
	}
	rank := c.runtime.Self.Index
	if incumbent.Role == roster.RoleProducer && incumbent.Index < rank {
		rank--
	}
	sampleCtx, cancel := context.WithTimeout(ctx, minVacancyDuration+time.Duration(rank)*vacancyStep)
	defer cancel()
	const sampleMajority = surveySampleSize/2 + 1
	if sample := c.runSurvey(sampleCtx, c.sampleServers(roster.RoleStorage, surveySampleSize), sampleMajority, sampleMajority); sample.activeCount >= sampleMajority {
		return nil, &IncumbentError{sample.incumbent}
	}
	<-sampleCtx.Done()
	result := c.runSurvey(ctx, network.ListNodes(roster.RoleStorage), network.Quorum(), network.StorageFaultCount()+1)
	switch {
	case len(result.vacant) >= network.Quorum():
		return &Vacancy{result.term}, nil
	case result.activeCount > 0:
		return nil, &IncumbentError{result.incumbent}
	}
	return nil, fmt.Errorf("cannot tell whether another producer is active: %w", network.CheckCount(roster.RoleStorage, network.Quorum(), result.vacant.Has))
}

type surveyResult struct {
	// vacant holds the servers that reach no active producer, and term is the latest that they or the caller knew before.
	vacant      roster.NodeSet
	term        uint64
	activeCount int
	incumbent   roster.NodeID
}

// runSurvey asks servers until vacantCount of them reach no active producer, or activeCount of them reach one.
func (c *Candidate) runSurvey(ctx context.Context, servers []roster.NodeID, vacantCount, activeCount int) surveyResult {
	ctx, cancel := context.WithTimeout(transport.WithSilentCancel(ctx), surveyTimeout)
	defer cancel()
	known := c.file.getState()
	result, payload := surveyResult{vacant: roster.NodeSet{}, term: known.GetPromisedTerm()}, statusRequest{known: known.Allocation}.encode()
	var mutex sync.Mutex
	var requests sync.WaitGroup
	for _, server := range servers {
		requests.Go(func() {
			content, err := c.runtime.Mesh.Request(ctx, server, KindSurvey, payload, maxSurveyReplySize)
			if err != nil {
				return
			}
			reply, err := decodeSurveyReply(content)
			if err != nil || c.file.mergeRecords(reply.state.Claim, reply.state.Allocation) != nil {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			if reply.incumbent.Role == roster.RoleProducer {
				result.activeCount, result.incumbent = result.activeCount+1, reply.incumbent
			} else { // Only a verified record raises the merged state.
				result.vacant[server] = true
				result.term = max(result.term, min(reply.state.GetPromisedTerm(), c.file.getState().GetPromisedTerm()))
			}
			if len(result.vacant) >= vacantCount || result.activeCount >= activeCount {
				cancel()
			}
		})
	}
	requests.Wait()
	return result
}
