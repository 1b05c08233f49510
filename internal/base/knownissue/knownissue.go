// Package knownissue marks tests that are expected to fail. Their names start
// with TestKnownIssue, and each has a line under "Known issues" in the README.
package knownissue

import "testing"

// ExpectFailure reports that a scenario has shown the bug in description. It fails
// the test if the result was correct, so that a fix also removes the known issue.
func ExpectFailure(t testing.TB, isCorrect bool, description string) {
	t.Helper()
	if isCorrect {
		t.Fatalf("unexpected pass; make this a regression test and remove the known issue: %s", description)
	}
	t.Logf("expected failure: %s", description)
}
