package release

import (
	"io/fs"
	"path"
	"regexp"
	"strings"
	"testing"
)

var (
	metricNamePattern      = regexp.MustCompile(`\bdasnet_[a-z][a-z0-9_]*[a-z]\b`)
	histogramSuffixPattern = regexp.MustCompile(`_(sum|count|bucket)$`)
	// dropTablePattern matches the rows of a table that explains reasons of dasnet_dropped_total.
	dropTablePattern  = regexp.MustCompile(`\| (?:Reason|Sign) \| Meaning \|.*\n((?:\|.*\n)+)`)
	dropReasonPattern = regexp.MustCompile("`([a-z]+(?:_[a-z]+)+)`")
)

// readTrees returns the content of each selected file in or below roots, by path.
func readTrees(t *testing.T, isSelected func(name string) bool, roots ...string) map[string]string {
	contents := make(map[string]string)
	for _, root := range roots {
		requireNoError(t, fs.WalkDir(repository, root, func(name string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() && isSelected(name) {
				contents[name] = readFile(t, repository, name)
			}
			return err
		}))
	}
	return contents
}

// listStringLiterals returns the lowercase identifiers that occur as strings in the programs' sources.
func listStringLiterals(t *testing.T) map[string]bool {
	isSource := func(name string) bool { return path.Ext(name) == ".go" && !strings.HasSuffix(name, "_test.go") }
	literalPattern := regexp.MustCompile(`"([a-z][a-z0-9_]*)"`)
	literals := make(map[string]bool)
	for _, source := range readTrees(t, isSource, "internal") {
		for _, match := range literalPattern.FindAllStringSubmatch(source, -1) {
			literals[match[1]] = true
		}
	}
	return literals
}

func TestDocumentsAlertsAndDashboardNameOnlyExistingMetrics(t *testing.T) {
	literals, nameCount := listStringLiterals(t), 0
	for file, content := range readTrees(t, func(string) bool { return true }, "README.md", "docs", "deploy") {
		for _, name := range metricNamePattern.FindAllString(content, -1) {
			nameCount++
			if !literals[name] && !literals[histogramSuffixPattern.ReplaceAllString(name, "")] {
				t.Errorf("%s names metric %s, which no package registers", file, name)
			}
		}
	}
	if nameCount == 0 {
		t.Error("found no metric name")
	}
}

func TestOperationsPageExplainsOnlyExistingDropReasons(t *testing.T) {
	literals, reasonCount := listStringLiterals(t), 0
	for _, table := range dropTablePattern.FindAllStringSubmatch(readFile(t, repository, "docs/operations.md"), -1) {
		for row := range strings.Lines(table[1]) {
			for _, match := range dropReasonPattern.FindAllStringSubmatch(strings.Split(row, "|")[1], -1) {
				reasonCount++
				// The producer adds the prefix to the reasons of its API errors.
				if reason := match[1]; !literals[reason] && !literals[strings.TrimPrefix(reason, "api_")] {
					t.Errorf("docs/operations.md explains reason %s, which no package counts", reason)
				}
			}
		}
	}
	if reasonCount == 0 {
		t.Error("docs/operations.md has no table of drop reasons")
	}
}
