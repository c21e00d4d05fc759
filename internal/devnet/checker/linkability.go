package checker

import (
	"slices"

	"github.com/baltra/dasnet/internal/devnet/history"
	"github.com/baltra/dasnet/internal/devnet/report"
)

const (
	// The success rates that the trials of P5 must exclude.
	maxAskerAdvantage = 1.25
	maxPairRate       = 0.52
	// advantageSignificance is the probability that a run reports an advantage
	// for guessers that have none. It is divided among the run's experiments.
	advantageSignificance = 0.001
)

var questions = []history.Question{history.QuestionAsker, history.QuestionPair}

// checkLinkability validates P5. A guesser that fails proves nothing unless
// the same guesser succeeds in the control, so each question needs both.
func checkLinkability(in *input, found *finding) {
	results := poolLinkability(history.Select[history.Linkability](in.history), found)
	in.report.Linkability = results
	experimentCount, trialCount := 0, 0
	for _, result := range results {
		if result.Claim == history.ClaimUnlinkable {
			experimentCount, trialCount = experimentCount+1, trialCount+result.Trials
		}
	}
	for _, result := range results {
		checkGuesser(result, advantageSignificance/float64(max(1, experimentCount)), found)
	}
	for _, question := range questions {
		for _, claim := range []history.Claim{history.ClaimUnlinkable, history.ClaimControl} {
			if experimentCount > 0 && !slices.ContainsFunc(results, func(r report.Linkability) bool { return r.Question == question && r.Claim == claim }) {
				found.addViolation("question %q has no %s experiment", question, claim)
			}
		}
	}
	found.setEvidence(experimentCount > 0, "no linkability trials", "%d trials in %d experiments, besides the controls", trialCount, experimentCount)
}

func checkGuesser(result report.Linkability, significance float64, found *finding) {
	limit := maxPairRate
	if result.Question == history.QuestionAsker {
		limit = maxAskerAdvantage * result.Chance
	}
	sample := binomialSample{result.Trials, result.Successes}
	var problem string
	switch {
	case result.Claim == history.ClaimControl && result.LowerBound <= limit:
		problem = "the control guesser does not beat"
	case result.Claim == history.ClaimControl || result.Claim == history.ClaimMeasured:
		return
	case result.Claim == history.ClaimUnlinkable && sample.computeUpperTail(result.Chance) < significance:
		problem, limit = "a significant advantage over chance,", result.Chance
	case result.UpperBound >= limit:
		problem = "the trials do not exclude"
	default:
		return
	}
	found.addViolation("coalition %q, question %q: %d of %d guesses were right: %s %.4g%%",
		result.Coalition, result.Question, result.Successes, result.Trials, problem, 100*limit)
}

func isValidResult(event history.Linkability) bool {
	return event.Trials > 0 && event.Successes >= 0 && event.Successes <= event.Trials && event.Chance > 0 && event.Chance < 1 &&
		(event.Question == history.QuestionAsker || (event.Question == history.QuestionPair && event.Chance == 0.5)) &&
		slices.Contains([]history.Claim{history.ClaimUnlinkable, history.ClaimBounded, history.ClaimMeasured, history.ClaimControl}, event.Claim)
}

func poolLinkability(events []history.Linkability, found *finding) []report.Linkability {
	var results []report.Linkability
	for _, event := range events {
		if !isValidResult(event) {
			found.addViolation("malformed linkability result %+v", event)
			continue
		}
		index := slices.IndexFunc(results, func(r report.Linkability) bool {
			return r.Coalition == event.Coalition && r.Question == event.Question && r.Claim == event.Claim
		})
		if index < 0 {
			index, results = len(results), append(results, report.Linkability{Coalition: event.Coalition, Question: event.Question, Claim: event.Claim})
		}
		result := &results[index]
		result.Trials += event.Trials
		result.Successes += event.Successes
		result.Chance += (event.Chance - result.Chance) * (float64(event.Trials) / float64(result.Trials))
	}
	for index := range results {
		result := &results[index]
		sample := binomialSample{result.Trials, result.Successes}
		result.Rate, result.LowerBound, result.UpperBound = sample.computeRate(), sample.computeLowerBound(), sample.computeUpperBound()
	}
	return results
}
