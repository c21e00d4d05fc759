package release

import (
	"io/fs"
	"regexp"
	"strings"
	"testing"
)

// readSources returns the concatenated Go files of a package, without its tests.
func readSources(t *testing.T, directory string) (sources string) {
	names, err := fs.Glob(repository, directory+"/*.go")
	requireNoError(t, err)
	for _, name := range names {
		if !strings.HasSuffix(name, "_test.go") {
			sources += readFile(t, repository, name)
		}
	}
	return sources
}

func TestOperationsPageQuotesOnlyTheSamplersReasons(t *testing.T) {
	page := readFile(t, repository, "docs/operations.md")
	_, table, found := strings.Cut(page, "| Reason | Cause |\n")
	if !found {
		t.Fatal("docs/operations.md has no table of reasons")
	}
	table, _, _ = strings.Cut(table, "\n\n")
	listed := regexp.MustCompile(`(?m)^\| (.*?) \|`).FindAllStringSubmatch(table, -1)
	quoted := regexp.MustCompile("`unknown`: \"(.*?)\"").FindAllStringSubmatch(page, -1)
	sources := readSources(t, "internal/sampler")
	for _, reason := range append(listed, quoted...) {
		if !strings.Contains(sources, `"`+reason[1]) {
			t.Errorf("no reason of package sampler starts with %q", reason[1])
		}
	}
}
