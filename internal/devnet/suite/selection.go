package suite

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/baltra/dasnet/internal/devnet/scenario"
)

// Selection names the scenarios of a suite.
type Selection struct {
	// Patterns holds names of built-in scenarios, patterns of such names (see path.Match) and paths of
	// scenario files. If it is empty, every built-in scenario is selected.
	Patterns []string
	// SkipPatterns removes scenarios by name.
	SkipPatterns []string
	// Shard is empty, or "I/N" for part I of N parts of about equal duration.
	Shard string
}

// entry is a selected scenario.
type entry struct {
	name, nameOrPath string
	// duration is that of the timeline.
	duration time.Duration
}

// listEntries returns the longest scenario first, so that parallel runs end at about the same time.
func (s Selection) listEntries() ([]entry, error) {
	entries, err := loadEntries(s.Patterns)
	if err != nil {
		return nil, err
	}
	all := slices.Clone(entries)
	for _, pattern := range s.SkipPatterns {
		isSkipped := func(e entry) bool { return matchesPattern(pattern, e.name) }
		if !slices.ContainsFunc(all, isSkipped) {
			return nil, fmt.Errorf("skip pattern %q matches no selected scenario", pattern)
		}
		entries = slices.DeleteFunc(entries, isSkipped)
	}
	if len(entries) == 0 {
		return nil, errors.New("every selected scenario is skipped")
	}
	slices.SortFunc(entries, func(a, b entry) int { return cmp.Or(cmp.Compare(b.duration, a.duration), cmp.Compare(a.name, b.name)) })
	return selectShard(entries, cmp.Or(s.Shard, "1/1"))
}

// matchesPattern reports false for a malformed pattern.
func matchesPattern(pattern, name string) bool {
	isMatch, _ := path.Match(pattern, name)
	return isMatch
}

// expandPatterns keeps a pattern that matches no built-in scenario, as the path of a file.
func expandPatterns(patterns []string) (namesOrPaths []string) {
	if len(patterns) == 0 {
		return scenario.ListBuiltInNames()
	}
	for _, pattern := range patterns {
		matches := slices.DeleteFunc(scenario.ListAllNames(), func(name string) bool { return !matchesPattern(pattern, name) })
		if len(matches) == 0 {
			matches = []string{pattern}
		}
		namesOrPaths = append(namesOrPaths, matches...)
	}
	slices.Sort(namesOrPaths)
	return slices.Compact(namesOrPaths)
}

func loadEntries(patterns []string) (entries []entry, _ error) {
	for _, nameOrPath := range expandPatterns(patterns) {
		source, err := scenario.Load(nameOrPath)
		if err != nil {
			return nil, err
		}
		timeline, err := source.Compile("")
		if err != nil {
			return nil, fmt.Errorf("scenario %s: %w", nameOrPath, err)
		}
		name := scenario.GetBaseName(nameOrPath)
		if slices.ContainsFunc(entries, func(e entry) bool { return e.name == name }) {
			return nil, fmt.Errorf("two selected scenarios have the name %q", name)
		}
		entries = append(entries, entry{name, nameOrPath, time.Duration(timeline.End)})
	}
	return entries, nil
}

// selectShard gives each of entries, in order, to the shard that is the shortest so far.
func selectShard(entries []entry, shard string) (selected []entry, _ error) {
	const startupDuration = 10 * time.Second
	numberText, countText, _ := strings.Cut(shard, "/")
	number, numberErr := strconv.Atoi(numberText)
	shardCount, countErr := strconv.Atoi(countText)
	if numberErr != nil || countErr != nil || number < 1 || number > shardCount || shardCount > len(entries) {
		return nil, fmt.Errorf("invalid shard %q, expected I/N with 1 <= I <= N <= %d", shard, len(entries))
	}
	durations := make([]time.Duration, shardCount)
	for _, e := range entries {
		shardIndex := slices.Index(durations, slices.Min(durations))
		durations[shardIndex] += startupDuration + e.duration
		if shardIndex == number-1 {
			selected = append(selected, e)
		}
	}
	return selected, nil
}
