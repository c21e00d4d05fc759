// Package knownissuetest marks tests of open bugs as expected to fail. docs/known-issues.md lists each such test.
package knownissuetest

import "testing"

// ExpectFailure inverts the result of the check of an open bug. violation describes the broken promise, and is nil
// if the promise held. A nil violation fails the test, so that a fix also removes the marker and the README's entry.
// Errors of the test's setup must not be passed as violation: they fail the test in the usual way.
func ExpectFailure(t testing.TB, violation error) {
	t.Helper()
	if violation == nil {
		t.Errorf("%s is expected to fail but passed: assert the promise directly and remove it from docs/known-issues.md", t.Name())
		return
	}
	t.Logf("expected failure: %v", violation)
}
