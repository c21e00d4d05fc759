package term

import (
	"fmt"
	"slices"
	"testing"
)

// This file checks that a producer which can work keeps its term, on 3 storage nodes and 2 standbys.
// The model of model_test.go covers the receipts: its candidates may claim at any time, as if every survey found a vacancy.
//
// The incumbent holds term 1 and reaches a fixed set of the storage nodes. The standbys reach all of them. Each surveys
// once and claims once. Reading the state, the pings and each claim are separate steps, and any step may be delayed forever.

type vacancyRules struct {
	vacantCount int
	// claimsLatestTerm ignores Vacancy.Term, pingsFirst reads the state after the pings, and hidesClaim answers pings only with a term.
	claimsLatestTerm, pingsFirst, hidesClaim bool
}

const vacancyModelQuorum = 2

type vacancyAnswer struct {
	stepCount, term uint8
	isVacant        bool
}

type vacancyStandby struct {
	answers [roleSize]vacancyAnswer
	claim   uint8 // 0 before the claim
	grants  serverSet
}

type vacancyState struct {
	reached  serverSet // by the incumbent
	promised [roleSize]uint8
	standbys [2]vacancyStandby
}

func (s vacancyState) isIncumbentActive() bool { return s.reached.countStorage() >= vacancyModelQuorum }

func (s vacancyStandby) holdsTerm() bool { return s.grants.countStorage() >= vacancyModelQuorum }

func (r vacancyRules) listSuccessors(s vacancyState) (successors []vacancyState) {
	for index, standby := range s.standbys {
		var vacantTerms []uint8
		for server, answer := range standby.answers {
			next := s
			updated, other := &next.standbys[index], s.standbys[1-index]
			switch {
			case standby.claim > s.promised[server]:
				next.promised[server], updated.grants = standby.claim, standby.grants|1<<server
			case standby.claim > 0:
				continue
			case answer.stepCount == 2:
				if answer.isVacant {
					vacantTerms = append(vacantTerms, answer.term)
				}
				continue
			case (answer.stepCount == 0) != r.pingsFirst:
				updated.answers[server].term = s.promised[server]
				updated.answers[server].stepCount++
			default:
				isOtherActive := other.holdsTerm() || other.claim > 0 && !r.hidesClaim
				updated.answers[server].isVacant = !isOtherActive && (!s.reached.has(server) || !s.isIncumbentActive())
				updated.answers[server].stepCount++
			}
			successors = append(successors, next)
		}
		if len(vacantTerms) >= r.vacantCount {
			if r.claimsLatestTerm {
				vacantTerms = s.promised[:]
			}
			next := s
			next.standbys[index] = vacancyStandby{claim: slices.Max(vacantTerms) + 1}
			successors = append(successors, next)
		}
	}
	return successors
}

// findViolation needs only one later promise: that server tells the holder, which then ends its term.
func (s vacancyState) findViolation() string {
	latest := slices.Max(s.promised[:])
	if s.isIncumbentActive() && latest > 1 {
		return "an active incumbent is superseded"
	}
	if slices.ContainsFunc(s.standbys[:], func(standby vacancyStandby) bool { return standby.holdsTerm() && latest > standby.claim }) {
		return "a standby supersedes the one that has just taken over"
	}
	return ""
}

func (r vacancyRules) exploreStates() (stateCount, takeoverCount int, violation string) {
	var pending []vacancyState
	for reached := range storageMask + 1 {
		pending = append(pending, vacancyState{reached: reached, promised: [roleSize]uint8{1, 1, 1}})
	}
	visited := map[vacancyState]bool{}
	for len(pending) > 0 {
		s := pending[len(pending)-1]
		if pending = pending[:len(pending)-1]; visited[s] {
			continue
		}
		if visited[s] = true; s.findViolation() != "" {
			return len(visited), takeoverCount, fmt.Sprintf("%s: %+v", s.findViolation(), s)
		}
		if slices.ContainsFunc(s.standbys[:], vacancyStandby.holdsTerm) {
			takeoverCount++
		}
		pending = append(pending, r.listSuccessors(s)...)
	}
	return len(visited), takeoverCount, ""
}

func TestModelOfSurveysSupersedesNoActiveProducer(t *testing.T) {
	stateCount, takeoverCount, violation := vacancyRules{vacantCount: vacancyModelQuorum}.exploreStates()
	if t.Logf("%d states", stateCount); violation != "" || takeoverCount == 0 {
		t.Errorf("violation %q and %d states with a takeover, expected none and some", violation, takeoverCount)
	}
}

func TestModelOfSurveysFindsTheViolationOfEachWeakenedRule(t *testing.T) {
	for _, rules := range []vacancyRules{
		{vacantCount: vacancyModelQuorum - 1},
		{vacantCount: vacancyModelQuorum, claimsLatestTerm: true},
		{vacantCount: vacancyModelQuorum, pingsFirst: true},
		{vacantCount: vacancyModelQuorum, hidesClaim: true},
	} {
		if stateCount, _, violation := rules.exploreStates(); violation == "" {
			t.Errorf("rules %+v: none of %d states has a violation", rules, stateCount)
		}
	}
}
