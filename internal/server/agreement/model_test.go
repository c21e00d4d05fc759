package agreement

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/header"
)

// The model has 6 storage nodes, so a certificate has 4 votes, and any two share 2 nodes.
const modelNodeCount, modelQuorum = 6, 4

// grantFunc is state.grant, or a variant that lacks one of its rules.
type grantFunc = func(s state, r request, highestHeight uint64) (state, error)

// model is a network in which any request that follows from an existing certificate may reach any node at any time.
// Node 0 is malicious and votes for everything.
type model struct {
	random *rand.Rand
	grant  grantFunc

	states         [modelNodeCount]state
	highestHeights [modelNodeCount]uint64
	requests       []request
	certificates   []certified
	votes          map[statement]map[int]bool
	blockVotes     map[uint64]map[int]bool
}

func newModel(seed uint64, grant grantFunc) *model {
	m := &model{random: rand.New(rand.NewPCG(seed, 0)), grant: grant, votes: map[statement]map[int]bool{}, blockVotes: map[uint64]map[int]bool{}}
	for index := range byte(2) {
		m.certificates = append(m.certificates, certified{statement: statement{phaseEndorse, ballot{proposalHash: header.Hash{index + 1}}}})
	}
	return m
}

// addVote reports whether the vote of node completes a quorum.
func addVote[Subject comparable](votes map[Subject]map[int]bool, subject Subject, node int) bool {
	if votes[subject] == nil {
		votes[subject] = map[int]bool{0: true}
	}
	isNew := !votes[subject][node]
	votes[subject][node] = true
	return isNew && len(votes[subject]) == modelQuorum
}

func (m *model) deliverRequest(r request, node int) {
	next, err := m.grant(m.states[node], r, m.highestHeights[node])
	if m.states[node] = next; err == nil && addVote(m.votes, r.statement, node) {
		m.certificates = append(m.certificates, certified{statement: r.statement})
	}
}

func (m *model) runStep() {
	node := 1 + m.random.IntN(modelNodeCount-1)
	switch choice := m.random.IntN(100); {
	case choice < 20 || len(m.requests) == 0:
		basis := m.certificates[m.random.IntN(len(m.certificates))]
		next := request{statement{basis.phase + 1, basis.ballot}, basis}
		if basis.phase == phaseEndorse {
			next.round, next.firstHeight = 1+m.random.Uint64N(4), 2+m.random.Uint64N(3)
		} else if basis.phase == phasePrepare && m.random.IntN(3) == 0 {
			next.phase, next.round = phasePrepare, 1+m.random.Uint64N(4)
		}
		if next.checkBasis() == nil {
			m.requests = append(m.requests, next)
		}
	case choice < 24:
		if height := 1 + m.random.Uint64N(4); m.states[node].admits(height) {
			m.highestHeights[node] = max(m.highestHeights[node], height)
			addVote(m.blockVotes, height, node)
		}
	case choice < 26: // A restart.
		m.states[node].granted = ballot{}
	case choice < 28:
		m.states[node] = m.states[node].merge(m.states[m.random.IntN(modelNodeCount)])
	default: // Recent requests are likelier, so that they get quorums.
		m.deliverRequest(m.requests[len(m.requests)-1-m.random.IntN(1+m.random.IntN(min(len(m.requests), 1<<m.random.IntN(5))))], node)
	}
}

// checkSafety returns an error if two ballots are decided, or a block is certified at a decided first height or above.
func (m *model) checkSafety() error {
	var decided *ballot
	for _, c := range m.certificates {
		if c.phase < phaseCommit {
			continue
		}
		if decided != nil && !decided.hasValueOf(c.ballot) {
			return fmt.Errorf("both %v and %v are decided", *decided, c.ballot)
		}
		decided = &c.ballot
	}
	for height, voters := range m.blockVotes {
		if decided != nil && height >= decided.firstHeight && len(voters) >= modelQuorum {
			return fmt.Errorf("height %d is certified, and the decided first height is %d", height, decided.firstHeight)
		}
	}
	return nil
}

// finishAgreement lets an honest coordinator work undisturbed with the honest nodes but one, and reports whether it gets the link.
func (m *model) finishAgreement() bool {
	const coordinator, nodeCount = 1, modelQuorum + 1
	m.states[coordinator] = m.states[coordinator].addCertified(m.certificates[0])
	for node := 1; node < nodeCount; node++ {
		m.states[coordinator] = m.states[coordinator].merge(m.states[node])
	}
	for next := m.states[coordinator].getNextRequest(10); ; next = (request{statement{next.phase + 1, next.ballot}, certified{statement: next.statement}}) {
		for node := 1; node < nodeCount; node++ {
			var err error
			if m.states[node], err = m.grant(m.states[node], next, m.highestHeights[node]); err != nil || next.checkBasis() != nil {
				return false
			}
		}
		if addVote(m.votes, next.statement, 1); next.phase == phaseSign {
			return true
		}
		m.certificates = append(m.certificates, certified{statement: next.statement})
	}
}

// runModel returns the first violation in random runs, and the number of runs that decided before their end.
func runModel(grant grantFunc) (decidedCount int, _ error) {
	for seed := range uint64(10_000) {
		m := newModel(seed, grant)
		for range 50 + 50*(seed%6) {
			m.runStep()
		}
		if last := m.certificates[len(m.certificates)-1]; last.phase >= phaseCommit {
			decidedCount++
		}
		if err := m.checkSafety(); err != nil {
			return decidedCount, fmt.Errorf("seed %d: %w", seed, err)
		}
		if !m.finishAgreement() {
			return decidedCount, fmt.Errorf("seed %d: an undisturbed coordinator gets no link", seed)
		}
		if err := m.checkSafety(); err != nil {
			return decidedCount, fmt.Errorf("seed %d, after the last round: %w", seed, err)
		}
	}
	return decidedCount, nil
}

func TestAnyScheduleDecidesOneLinkAboveEveryBlock(t *testing.T) {
	decidedCount, err := runModel(state.grant)
	if err != nil || decidedCount < 500 {
		t.Errorf("%d runs decided by themselves, with the error %v", decidedCount, err)
	}
}

func TestModelFindsAViolationWithoutEachRule(t *testing.T) {
	// withState hides a part of the state from the rules, and restores it afterwards.
	withState := func(hiddenPhase phase, hide func(*state)) grantFunc {
		return func(s state, r request, highestHeight uint64) (state, error) {
			hidden := s
			if r.phase == hiddenPhase {
				hide(&hidden)
			}
			next, err := hidden.grant(r, highestHeight)
			return next.merge(s), err
		}
	}
	for rule, grant := range map[string]grantFunc{
		"one ballot per round":        withState(phasePrepare, func(s *state) { s.round = 0 }),
		"the lock":                    withState(phasePrepare, func(s *state) { s.best = certified{} }),
		"no commitment after a round": withState(phaseCommit, func(s *state) { s.round = 0 }),
		"the known height":            func(s state, r request, _ uint64) (state, error) { return s.grant(r, 0) },
		"the fence": func(s state, r request, highestHeight uint64) (state, error) {
			next, err := s.grant(r, highestHeight)
			next.fence = 0
			return next, err
		},
	} {
		t.Run(rule, func(t *testing.T) {
			t.Parallel()
			_, err := runModel(grant)
			if t.Log(err); err == nil {
				t.Error("the model finds no violation")
			}
		})
	}
}
