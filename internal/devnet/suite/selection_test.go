package suite

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/baltra/dasnet/internal/devnet/scenario"
)

func listNames(t *testing.T, selection Selection) (names []string) {
	t.Helper()
	entries, err := selection.listEntries()
	if err != nil {
		t.Fatal(err)
	}
	for _, e := range entries {
		names = append(names, e.name)
	}
	return names
}

func TestShardsHoldEveryBuiltInScenarioOnce(t *testing.T) {
	var names []string
	for index := range 3 {
		shard := listNames(t, Selection{Shard: fmt.Sprintf("%d/3", index+1)})
		if len(shard) == 0 {
			t.Errorf("shard %d is empty", index+1)
		}
		names = append(names, shard...)
	}
	slices.Sort(names)
	if expected := slices.Sorted(slices.Values(scenario.ListBuiltInNames())); !slices.Equal(names, expected) {
		t.Errorf("the shards hold %q, expected %q", names, expected)
	}
}

func TestPatternsSelectEachScenarioOnceWithTheLongestFirst(t *testing.T) {
	names := listNames(t, Selection{Patterns: []string{"withhold", "with*", "soak"}, SkipPatterns: []string{"withhold-*"}})
	if expected := []string{"soak", "withhold"}; !slices.Equal(names, expected) {
		t.Errorf("selected %q, expected %q", names, expected)
	}
}

func TestInvalidSelectionIsRefused(t *testing.T) {
	patterns := []string{"soak", "withhold"}
	for expected, selection := range map[string]Selection{
		`"sok" is neither a file`:    {Patterns: []string{"sok"}},
		`skip pattern "sok" matches`: {Patterns: patterns, SkipPatterns: []string{"sok"}},
		"every selected scenario":    {Patterns: patterns, SkipPatterns: []string{"*"}},
		`invalid shard "0/2"`:        {Patterns: patterns, Shard: "0/2"},
		`invalid shard "1/3"`:        {Patterns: patterns, Shard: "1/3"},
		`invalid shard "2"`:          {Patterns: patterns, Shard: "2"},
	} {
		if _, err := selection.listEntries(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%+v: error is %v, expected it to contain %q", selection, err, expected)
		}
	}
}
