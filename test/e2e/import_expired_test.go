package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/test/harness"
)

func TestImportSkipsOnlyExpiredLinesThatAreStored(t *testing.T) {
	local := startRetentionFleet(t, harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1})
	path := filepath.Join(t.TempDir(), "events.jsonl")
	importLines := func(name string, lines ...string) harness.CommandResult {
		require.NoError(t, os.WriteFile(path, []byte(strings.Join(lines, "\n")+"\n"), 0o600))
		return local.RunCommand(placedSite, "append", placedSite+"/"+name, "--type", "T", "--file", path, "--skip-expired")
	}
	var uuidLines []string
	for number := range 3 {
		uuidLines = append(uuidLines, fmt.Sprintf(`{"id": %q, "data": %d}`, api.NewID(), number))
	}
	sealLine := `{"id": "a", "data": 0, "seal": true}`
	streams := []struct {
		name                  string
		storedLines, newLines []string
		// isIDSpecific is true if the store refuses only the IDs of storedLines.
		isIDSpecific bool
	}{
		{"uuid", []string{uuidLines[0], uuidLines[2]}, uuidLines[:2], false},
		{"sealed", []string{sealLine}, []string{`{"id": "b", "data": 1}`}, false},
		{"rotated", []string{`{"data": 0}`, `{"data": 1}`}, []string{`{"data": 0}`, `{"data": 2}`}, true},
	}
	for _, stream := range streams {
		require.Zero(t, importLines(stream.name, stream.storedLines...).ExitCode)
	}
	writer := local.deleteCurrentEvents(placedSite)
	importUntilDecided := func(name string, lines []string) (result harness.CommandResult) {
		harness.WaitUntil(t, func(context.Context) error {
			if result = importLines(name, lines...); strings.Contains(result.Stderr, string(api.CodeUnavailable)) {
				return errors.New(result.Stderr)
			}
			return nil
		})
		return result
	}

	// The cut precedes every read, because the site caches the deleted events that it has read.
	local.Cut(placedSite)
	for _, stream := range streams {
		if result := importUntilDecided(stream.name, stream.storedLines); stream.isIDSpecific {
			assert.Zero(t, result.ExitCode, result.Stderr)
		} else {
			assert.Regexp(t, `line 1: .*also refuses new IDs.*events_deleted`, result.Stderr, stream.name)
			assert.Equal(t, 1, result.ExitCode, stream.name)
		}
	}
	local.Heal(placedSite)
	writer.appendEvents(1)
	local.WaitForMirror("hq", placedSite)
	for _, stream := range streams {
		result := importUntilDecided(stream.name, stream.storedLines)
		assert.Zero(t, result.ExitCode, result.Stderr)
		result = importUntilDecided(stream.name, stream.newLines)
		assert.Equal(t, 1, result.ExitCode, "%s: %s", stream.name, result.Stdout)
		assert.Contains(t, result.Stderr, fmt.Sprintf("line %d: event_id_expired: no deleted event", len(stream.newLines)), stream.name)
	}
}
