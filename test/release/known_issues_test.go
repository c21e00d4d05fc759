package release

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// listExpectedFailures returns the names of the tests in the file at path that call knownissuetest.ExpectFailure.
func listExpectedFailures(path string) (names []string, err error) {
	file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
	if err != nil {
		return nil, err
	}
	for _, declaration := range file.Decls {
		function, isFunction := declaration.(*ast.FuncDecl)
		for node := range ast.Preorder(declaration) {
			if selector, isSelector := node.(*ast.SelectorExpr); isFunction && isSelector && selector.Sel.Name == "ExpectFailure" {
				names = append(names, function.Name.Name)
			}
		}
	}
	return names, nil
}

func TestKnownIssuesNameExactlyTheTestsThatAreExpectedToFail(t *testing.T) {
	var expected []string
	err := filepath.WalkDir("../..", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		names, err := listExpectedFailures(path)
		expected = append(expected, names...)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	page, err := os.ReadFile("../../docs/known-issues.md")
	if err != nil {
		t.Fatal(err)
	}
	listed := regexp.MustCompile(`\bTest[A-Z]\w+`).FindAllString(string(page), -1)
	for _, name := range expected {
		if !slices.Contains(listed, name) {
			t.Errorf("%s is expected to fail, but docs/known-issues.md omits it", name)
		}
	}
	for _, name := range listed {
		if !slices.Contains(expected, name) {
			t.Errorf("docs/known-issues.md names %s, which does not call ExpectFailure", name)
		}
	}
}
