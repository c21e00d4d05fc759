package term

import (
	"cmp"
	"flag"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/baltra/dasnet/internal/protocol/roster"
)

// This file checks the argument of docs/durability.md on 3 storage nodes and 3 relays.
//
// The holder of term 1 has signed one header. One or two other processes, with empty disks and any producer's key, run elections. Each message
// to one server is a step, and any step may be delayed forever, which covers pauses, partitions and crashes.
// Server 0 of each role may restart with an empty disk at any step, any number of times. Two things are one step: a server's
// catch-up, and the moment that the two rounds of witness.Quorum prove. With hasOneRound the header's mixed quorum needs no such moment.

var runsFullModel = flag.Bool("full-model", false, "also explore every state of two elections without a disk loss, and of one witness round, which takes 8 minutes and 5 GiB")

const (
	roleSize    = 3
	serverCount = 2 * roleSize
	storageMask = serverSet(1<<roleSize - 1)
	headerTerm  = 1

	actionAnswer = "server answers candidate"
)

type serverSet uint8

func (s serverSet) has(index int) bool { return s>>index&1 != 0 }
func (s serverSet) countStorage() int  { return bits.OnesCount8(uint8(s & storageMask)) }
func (s serverSet) countRelays() int   { return bits.OnesCount8(uint8(s &^ storageMask)) }

// modelRules are the protocol's parameters. The tests weaken one at a time.
type modelRules struct {
	storageWitnessCount, mixedStorageCount, mixedRelayCount int
	startStorageCount, startRelayCount, currentCount        int

	skipsSecondRound, skipsFence, skipsCatchUp, ignoresAllocations bool
	// hasOneRound witnesses the header by unchanged servers. ignoresCatchUps lets only a restart change one.
	hasOneRound, ignoresCatchUps bool
	// electsAfterWitnesses keeps the candidates silent until the header is witnessed.
	electsAfterWitnesses bool
	// skipsRelayGate lets the votes of half of the relays make a block available, without witnesses.
	skipsRelayGate bool
	keepsDisks     bool
	// sealsEpoch makes the candidate a producer of the next epoch, which stores no allocation. skipsClaim lets its reports carry the claim alone.
	sealsEpoch, skipsClaim bool
	// terms has the term that each candidate claims.
	terms []uint8
}

func newModelRules(terms ...uint8) modelRules {
	return modelRules{
		storageWitnessCount: 3, mixedStorageCount: 2, mixedRelayCount: 2, startStorageCount: 3, startRelayCount: 3, currentCount: 2, terms: terms,
	}
}

// isTermShared reports whether the candidates claim the same term. Only then does it matter to whom a server granted it.
func (r modelRules) isTermShared() bool { return len(r.terms) == 2 && r.terms[0] == r.terms[1] }

func (r modelRules) isMixedQuorum(s serverSet) bool {
	return s.countStorage() >= r.mixedStorageCount && s.countRelays() >= r.mixedRelayCount
}

func (r modelRules) isStartQuorum(s, current serverSet) bool {
	hasCurrent := max((s&current).countStorage(), (s&current).countRelays()) >= r.currentCount
	return s.countStorage() >= r.startStorageCount || s.countStorage() >= r.mixedStorageCount && s.countRelays() >= r.startRelayCount ||
		hasCurrent && r.isMixedQuorum(s)
}

// answer is what a collector of a quorum has from one server.
type answer uint8

const (
	noAnswer answer = iota
	answeredBeforeRestart
	answeredInThisRun

	// With hasOneRound, a header's answer is one of these or noAnswer.
	changedBeforeAnswer = answeredBeforeRestart
	answeredUnchanged   = answeredInThisRun
)

type modelServer struct {
	// allocation and granted are 1 + the index of a candidate, or 0.
	promised, allocation, granted  uint8
	hasHeader, isCurrent, hasVoted bool
	headerAnswer                   answer
	answers                        [2]answer // to the current phase of each candidate
}

type phase uint8

const (
	phaseClaim phase = iota
	phaseReport
	phaseAllocate
	phaseActive
)

type modelCandidate struct {
	phase phase
	// During phaseReport, keepsHeader means that the header was reported. Afterwards, that the allocation admits it.
	keepsHeader bool
	allocation  uint8 // the latest reported one
}

type modelState struct {
	servers     [serverCount]modelServer
	candidates  [2]modelCandidate
	isWitnessed bool
}

func packBits(values ...bool) (packed uint64) {
	for _, value := range values {
		if packed <<= 1; value {
			packed |= 1
		}
	}
	return packed
}

func (s modelServer) pack() uint64 {
	packed := packBits(s.hasHeader, s.isCurrent, s.hasVoted)
	for _, value := range []uint8{s.promised, s.allocation, s.granted, uint8(s.headerAnswer), uint8(s.answers[0]), uint8(s.answers[1])} {
		packed = packed<<2 | uint64(value)
	}
	return packed
}

// pack ignores the order of the two servers of a role that keep their disks.
func (s *modelState) pack() (packed [2]uint64) {
	for role := range packed {
		servers, candidate := s.servers[role*roleSize:], s.candidates[role]
		first, second := servers[1].pack(), servers[2].pack()
		packed[role] = servers[0].pack()<<45 | min(first, second)<<30 | max(first, second)<<15 |
			uint64(candidate.phase)<<4 | uint64(candidate.allocation)<<2 | packBits(candidate.keepsHeader, s.isWitnessed)
	}
	return packed
}

func (s *modelState) selectServers(isSelected func(modelServer) bool) (selected serverSet) {
	for index, server := range s.servers {
		if isSelected(server) {
			selected |= 1 << index
		}
	}
	return selected
}

type model struct {
	modelRules
	// records holds each candidate's allocation, by whether it admits the header. Element 0 is that of headerTerm.
	records [3][2]Record
}

func newModel(rules modelRules) *model {
	m := &model{modelRules: rules}
	m.records[0][0] = Record{Term: headerTerm, Spans: []Span{{1, headerTerm}}}
	for index, term := range rules.terms {
		for keeps, terms := range []map[uint64][]uint64{nil, {1: {headerTerm}}} {
			m.records[index+1][keeps] = Record{Term: uint64(term), Spans: Record{}.Allocate(uint64(term), 1, 1, terms)}
		}
	}
	return m
}

func (m *model) getAllocation(s *modelState, allocation uint8) Record {
	if allocation == 0 {
		return m.records[0][0]
	}
	return m.records[allocation][packBits(s.candidates[allocation-1].keepsHeader)]
}

func (m *model) selectLaterAllocation(s *modelState, left, right uint8) uint8 {
	if m.getAllocation(s, right).IsAfter(m.getAllocation(s, left)) {
		return right
	}
	return left
}

func (m *model) admitsHeader(s *modelState, server modelServer) bool {
	return m.skipsFence || State{Record{Term: uint64(server.promised)}, m.getAllocation(s, server.allocation)}.Admits(1, headerTerm)
}

// isStored reports whether the answers form a witness quorum now.
func (m *model) isStored(s *modelState, getAnswer func(modelServer) answer, countsVotes bool) bool {
	answered := s.selectServers(func(server modelServer) bool { return getAnswer(server) != noAnswer })
	holders := s.selectServers(func(server modelServer) bool { return getAnswer(server) == answeredInThisRun })
	if m.skipsSecondRound {
		holders = answered
	}
	if countsVotes && m.hasOneRound {
		answered = holders
	}
	if countsVotes {
		answered |= s.selectServers(func(server modelServer) bool { return server.hasVoted })
	}
	return answered.countStorage() >= m.storageWitnessCount || m.isMixedQuorum(holders)
}

// step names a transition, for the trace of a violation.
type step struct {
	action        string
	actor, detail int
}

// visitSuccessors calls visit for each state that one step leads to. A complete quorum takes effect before any other
// step, because further answers would only add promises and copies of the header.
func (m *model) visitSuccessors(s modelState, visit func(modelState, step)) {
	if len(m.terms) == 1 && s.candidates[0].keepsHeader {
		return // No violation can follow.
	}
	if !s.isWitnessed && m.isStored(&s, func(server modelServer) answer { return server.headerAnswer }, true) {
		s.isWitnessed = true
		for index := range s.servers {
			s.servers[index].headerAnswer = noAnswer
		}
		visit(s, step{"the header is witnessed", 0, 0})
		return
	}
	for index := range m.terms {
		if m.visitNextPhase(s, index, visit) {
			return
		}
	}
	if m.hasOneRound && !s.isWitnessed {
		next := s
		for index := range next.servers {
			next.servers[index].headerAnswer = noAnswer
		}
		visit(next, step{"a round for the header begins", 0, 0})
	}
	for index, server := range s.servers {
		// Only storage nodes must be current to answer.
		if server.isCurrent || index >= roleSize || m.skipsCatchUp {
			m.visitAnswers(s, index, visit)
		}
		if index%roleSize == 0 && !m.keepsDisks {
			m.visitRestarts(s, index, visit)
		}
	}
}

func (m *model) visitAnswers(s modelState, index int, visit func(modelState, step)) {
	server := s.servers[index]
	if m.admitsHeader(&s, server) && !s.isWitnessed {
		next := s
		next.servers[index].hasHeader, next.servers[index].headerAnswer = true, answeredInThisRun
		if m.hasOneRound && server.headerAnswer == changedBeforeAnswer {
			next.servers[index].headerAnswer = changedBeforeAnswer
		}
		visit(next, step{"server witnesses the header", index, 0})
	}
	if m.admitsHeader(&s, server) && (index < roleSize || m.skipsRelayGate) {
		next := s
		next.servers[index].hasHeader, next.servers[index].hasVoted = true, true
		visit(next, step{"server votes", index, 0})
	}
	if m.electsAfterWitnesses && !s.isWitnessed {
		return
	}
	for candidateIndex, term := range m.terms {
		next, id := s, uint8(candidateIndex+1)
		updated, candidate := &next.servers[index], &next.candidates[candidateIndex]
		switch {
		case candidate.phase >= phaseAllocate && !m.sealsEpoch && term >= server.promised:
			updated.promised, updated.allocation = term, m.selectLaterAllocation(&s, server.allocation, id)
		case candidate.phase < phaseAllocate && (term > server.promised || term == server.promised && (server.granted == id || !m.isTermShared())):
			if updated.promised = term; m.isTermShared() {
				updated.granted = id
			}
		default:
			continue
		}
		if candidate.phase == phaseReport {
			candidate.keepsHeader = candidate.keepsHeader || server.hasHeader
			candidate.allocation = m.selectLaterAllocation(&s, candidate.allocation, server.allocation)
		}
		if candidate.phase == phaseReport {
			updated.answers[candidateIndex] = answeredBeforeRestart // A report outlasts a restart.
		} else if candidate.phase != phaseActive {
			updated.answers[candidateIndex] = answeredInThisRun
		}
		visit(next, step{actionAnswer, index, candidateIndex})
	}
}

func (m *model) visitRestarts(s modelState, index int, visit func(modelState, step)) {
	server, next := s.servers[index], s
	next.servers[index] = modelServer{
		promised: headerTerm, hasVoted: server.hasVoted, headerAnswer: min(server.headerAnswer, answeredBeforeRestart),
		answers: [2]answer{min(server.answers[0], answeredBeforeRestart), min(server.answers[1], answeredBeforeRestart)},
	}
	if m.hasOneRound && !s.isWitnessed {
		next.servers[index].headerAnswer = max(server.headerAnswer, changedBeforeAnswer)
	}
	visit(next, step{"server restarts with an empty disk", index, 0})
	current := s.selectServers(func(server modelServer) bool { return server.isCurrent })
	for peers := serverSet(0); peers < 1<<serverCount && !server.isCurrent; peers++ {
		if !peers.has(index) || !m.isStartQuorum(peers, current) {
			continue
		}
		next = s
		updated := &next.servers[index]
		for peerIndex, peer := range s.servers {
			if peers.has(peerIndex) {
				updated.promised, updated.hasHeader = max(updated.promised, peer.promised), updated.hasHeader || peer.hasHeader
				updated.allocation = m.selectLaterAllocation(&s, updated.allocation, peer.allocation)
				if m.hasOneRound && !m.ignoresCatchUps && !s.isWitnessed {
					next.servers[peerIndex].headerAnswer = max(peer.headerAnswer, changedBeforeAnswer)
				}
			}
		}
		updated.isCurrent = true
		visit(next, step{"server catches up from the set", index, int(peers)})
	}
}

func (m *model) visitNextPhase(s modelState, index int, visit func(modelState, step)) (isComplete bool) {
	getAnswer := func(server modelServer) answer { return server.answers[index] }
	next, candidate := s, s.candidates[index]
	next.candidates[index].phase++
	for serverIndex := range next.servers {
		next.servers[serverIndex].answers[index] = noAnswer
	}
	switch candidate.phase {
	case phaseClaim, phaseAllocate:
		isSkipped := candidate.phase == phaseClaim && m.skipsClaim || candidate.phase == phaseAllocate && m.sealsEpoch
		if isComplete = isSkipped || m.isStored(&s, getAnswer, false); isComplete {
			visit(next, step{"candidate finishes its phase", index, int(candidate.phase)})
		}
	case phaseReport:
		if isComplete = m.isStartQuorum(s.selectServers(func(server modelServer) bool { return getAnswer(server) != noAnswer }), storageMask); !isComplete {
			break
		}
		isAdmitted := m.ignoresAllocations || m.getAllocation(&s, candidate.allocation).Admits(1, headerTerm)
		// Gossip, or its own disk, may have given it a header that no server has stored.
		for _, isKnown := range []bool{candidate.keepsHeader, true} {
			next.candidates[index] = modelCandidate{phase: phaseAllocate, keepsHeader: isKnown && isAdmitted}
			visit(next, step{"candidate allocates, keeping the header", index, int(packBits(isKnown && isAdmitted))})
		}
	case phaseActive:
	}
	return isComplete
}

// findViolation returns "" for a safe state. An active candidate that has dropped the header may reuse its height and its key.
func (m *model) findViolation(s *modelState) string {
	// Any two votes may be published as a certificate, by a malicious aggregator, at any time.
	// Only the witnesses stand between it and a receipt or a joint certificate.
	voters := s.selectServers(func(server modelServer) bool { return server.hasVoted })
	isAccepted := voters.countStorage() >= 2 && (s.isWitnessed || m.skipsRelayGate && voters.countRelays() >= 2)
	first, second := s.candidates[0], s.candidates[1]
	switch {
	case isAccepted && slices.Contains(s.candidates[:], modelCandidate{phase: phaseActive}):
		return "a term has dropped a header that may have a receipt or a verdict"
	case m.isTermShared() && min(first.phase, second.phase) >= phaseAllocate:
		return "two processes hold one term"
	case first == modelCandidate{phase: phaseActive} && second == modelCandidate{phase: phaseActive, keepsHeader: true}:
		return "a term has revived a header that an earlier one dropped"
	}
	return ""
}

func getInitialState() (s modelState) {
	for index := range s.servers {
		s.servers[index] = modelServer{promised: headerTerm, isCurrent: true}
	}
	return s
}

// exploreStates visits every reachable state, depth first.
func (m *model) exploreStates() (stateCount int, violation string) {
	visited := map[[2]uint64]struct{}{}
	var trace []step
	var visit func(modelState, step)
	visit = func(s modelState, taken step) {
		if _, found := visited[s.pack()]; found || violation != "" {
			return
		}
		visited[s.pack()], trace = struct{}{}, append(trace, taken)
		if found := m.findViolation(&s); found != "" {
			violation = formatViolation(found, trace[1:])
		}
		m.visitSuccessors(s, visit)
		trace = trace[:len(trace)-1]
	}
	visit(getInitialState(), step{})
	return len(visited), violation
}

// sampleRuns follows random steps. Each run leaves out some kinds of step, or partitions would be too rare.
func (m *model) sampleRuns(runCount int) (violation string) {
	random := rand.New(rand.NewPCG(1, 2))
	for range runCount {
		s, trace, weights := getInitialState(), []step(nil), map[step]float64{}
		secondStart := random.IntN(40) // The second candidate is silent before this step.
		for stepIndex := range 80 {
			best, bestStep, bestScore := s, step{}, 0.0
			m.visitSuccessors(s, func(next modelState, taken step) {
				if stepIndex < secondStart && taken.action == actionAnswer && taken.detail == 1 {
					return
				}
				if weights[taken] == 0 {
					weights[taken] = []float64{0.05, 1, 1}[random.IntN(3)]
				}
				if score := weights[taken] * random.Float64(); next != s && score > bestScore {
					best, bestStep, bestScore = next, taken, score
				}
			})
			s, trace = best, append(trace, bestStep)
			if found := m.findViolation(&s); found != "" {
				return formatViolation(found, trace)
			}
		}
	}
	return ""
}

func formatViolation(violation string, trace []step) string {
	lines := []string{violation}
	for _, taken := range trace {
		lines = append(lines, fmt.Sprint(taken))
	}
	return strings.Join(lines, "\n")
}

func TestModelHasTheQuorumsOfTheRoster(t *testing.T) {
	rules, network := newModelRules(), &roster.Network{Storage: make([]roster.Member, roleSize), Relays: make([]roster.Member, roleSize)}
	toPredicate := func(s serverSet) func(roster.NodeID) bool {
		return func(node roster.NodeID) bool {
			return s.has(node.Index + roleSize*cmp.Compare(node.Role, roster.RoleStorage))
		}
	}
	for s := range serverSet(1 << serverCount) {
		if expected := network.HasWitnessQuorum(toPredicate(s)); expected != (s.countStorage() >= rules.storageWitnessCount || rules.isMixedQuorum(s)) {
			t.Errorf("servers %06b: the model differs from HasWitnessQuorum, which is %t", s, expected)
		}
		for current := range serverSet(1 << serverCount) {
			if err := network.CheckStartQuorum(toPredicate(s), toPredicate(current)); (err == nil) != rules.isStartQuorum(s, current) {
				t.Errorf("servers %06b with current %06b: the model differs from CheckStartQuorum, which returns %v", s, current, err)
			}
		}
	}
}

func TestModelIsSafeInEveryState(t *testing.T) {
	for _, terms := range [][]uint8{{2}, {2, 2}, {2, 3}} {
		t.Run(fmt.Sprintf("Terms%d", terms), func(t *testing.T) {
			t.Parallel()
			m := newModel(newModelRules(terms...))
			var violation string
			if len(terms) == 1 {
				var stateCount int
				stateCount, violation = m.exploreStates()
				t.Logf("%d states", stateCount)
			} else {
				violation = m.sampleRuns(2000)
			}
			if violation != "" {
				t.Error(violation)
			}
		})
	}
}

func TestModelOfASealIsSafeInEveryState(t *testing.T) {
	t.Parallel()
	rules := newModelRules(2)
	rules.sealsEpoch = true
	stateCount, violation := newModel(rules).exploreStates()
	if t.Logf("%d states", stateCount); violation != "" {
		t.Error(violation)
	}
}

func TestModelWithOneRoundOfUnchangedWitnessesIsSafe(t *testing.T) {
	t.Parallel()
	rules := newModelRules(2)
	rules.hasOneRound = true
	rules.electsAfterWitnesses = !*runsFullModel
	stateCount, violation := newModel(rules).exploreStates()
	if t.Logf("%d states", stateCount); violation != "" {
		t.Error(violation)
	}
}

func TestModelOfTwoElectionsIsSafeInEveryStateWithoutADiskLoss(t *testing.T) {
	if !*runsFullModel {
		t.Skip("needs -full-model")
	}
	rules := newModelRules(2, 3)
	rules.keepsDisks = true
	stateCount, violation := newModel(rules).exploreStates()
	if t.Logf("%d states", stateCount); violation != "" {
		t.Error(violation)
	}
}

func TestModelFindsTheViolationOfEachWeakenedRule(t *testing.T) {
	for name, weakenRule := range map[string]func(*modelRules){
		"StorageWitnessQuorumOneTooSmall": func(r *modelRules) { r.storageWitnessCount-- },
		"MixedQuorumOneStorageNodeShort":  func(r *modelRules) { r.mixedStorageCount-- },
		"MixedQuorumOneRelayShort":        func(r *modelRules) { r.mixedRelayCount-- },
		"StartQuorumOneStorageNodeShort":  func(r *modelRules) { r.startStorageCount-- },
		"StartQuorumOneRelayShort":        func(r *modelRules) { r.startRelayCount-- },
		"OneCurrentServerTooFew":          func(r *modelRules) { r.currentCount-- },
		"NoSecondRound":                   func(r *modelRules) { r.skipsSecondRound = true },
		"OneRoundIgnoresCatchUps":         func(r *modelRules) { r.hasOneRound, r.electsAfterWitnesses, r.ignoresCatchUps = true, true, true },
		"NoRelayGate":                     func(r *modelRules) { r.skipsRelayGate = true },
		"NoFence":                         func(r *modelRules) { r.skipsFence = true },
		"SealInOneRound":                  func(r *modelRules) { r.sealsEpoch, r.skipsClaim = true, true },
		"NoCatchUp":                       func(r *modelRules) { r.skipsCatchUp = true },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rules := newModelRules(2)
			weakenRule(&rules)
			if stateCount, violation := newModel(rules).exploreStates(); violation == "" {
				t.Errorf("none of %d states has a violation", stateCount)
			}
		})
	}
	t.Run("EarlierAllocationIsIgnored", func(t *testing.T) {
		rules := newModelRules(2, 3)
		rules.ignoresAllocations = true
		if newModel(rules).sampleRuns(2000) == "" {
			t.Error("no run has a violation")
		}
	})
}
