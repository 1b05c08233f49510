package harness

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
)

const (
	failureExcerptLines = 6
	crashExcerptBytes   = 6 << 10
)

// crashPattern matches reports of the race detector and the runtime, and panics that net/http recovered.
var crashPattern = regexp.MustCompile(`(?m)^(WARNING: DATA RACE|panic: |fatal error: )|http2?: panic serving`)

// CheckLogs fails the test if a log of the fleet in fleetDirectory reports a data
// race or a panic. Start arranges this for the end of the test.
func CheckLogs(t testing.TB, fleetDirectory string) {
	t.Helper()
	logDirectory := filepath.Join(fleetDirectory, "logs")
	entries, err := os.ReadDir(logDirectory)
	if err != nil {
		t.Error(err)
	}
	for _, entry := range entries {
		content, err := os.ReadFile(filepath.Join(logDirectory, entry.Name()))
		if err != nil {
			t.Error(err)
		}
		if match := crashPattern.FindIndex(content); match != nil {
			t.Errorf("%s reports a data race or panic:\n%s", entry.Name(), content[match[0]:min(match[0]+crashExcerptBytes, len(content))])
		}
	}
}

func (f *Fleet) reportLogExcerpts() {
	for _, process := range f.Processes() {
		f.t.Logf("end of the log of %s:\n%s", process.Name, process.ReadLogExcerpt(failureExcerptLines))
	}
}
