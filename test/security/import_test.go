package security_test

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/cli/importer"
	"github.com/kolvana/realmlog/test/harness"
)

// overtakenStore calls overtake before the first append of lines, or with isRepeated before each.
type overtakenStore struct {
	api.Store
	overtake   func()
	isRepeated bool
}

func (s *overtakenStore) Append(ctx context.Context, appends ...api.StreamAppend) ([]api.AppendResult, error) {
	if overtake := s.overtake; overtake != nil && appends[0].Events[0].Type == "Line" {
		if !s.isRepeated {
			s.overtake = nil
		}
		overtake()
	}
	return s.Store.Append(ctx, appends...)
}

func (f fixture) importLog(store api.Store, text string) {
	options := importer.Options{Stream: "hq/log", Type: "Line", Format: importer.FormatRaw, ExpectedVersion: api.AnyVersion, Source: "log"}
	require.NoError(f.t, extractError(importer.Import(f.t.Context(), store, strings.NewReader(text), options)))
}

func (f fixture) readImportedLines() (lines []string) {
	for event, err := range api.ReadStreamEvents(f.t.Context(), f.NewClient("hq"), api.ReadStreamRequest{Stream: "hq/log"}) {
		require.NoError(f.t, err)
		if event.Type == "Line" {
			lines = append(lines, string(event.Data))
		}
	}
	return lines
}

func TestConcurrentImportsOfTwoCopiesWithoutAReadGrantStoreEachLineOnce(t *testing.T) {
	f := startFleet(t, harness.Options{})
	store := f.connectClient(f.addUser("logger", "append:hq/log"), "hq")
	f.importLog(&overtakenStore{Store: store, overtake: func() { f.importLog(store, "0\n") }}, "0\n1\n")
	f.importLog(&overtakenStore{Store: store, overtake: func() { f.importLog(store, "0\n1\n2\n") }}, "0\n1\n2\n3\n")
	f.importLog(store, "0\n1\n2\n")
	require.Equal(t, []string{"0", "1", "2", "3"}, f.readImportedLines())
}

func TestOtherWritersDoNotStopAnImportWithoutAReadGrant(t *testing.T) {
	f := startFleet(t, harness.Options{})
	store := f.connectClient(f.addUser("logger", "append:hq/log"), "hq")
	f.importLog(&overtakenStore{Store: store, isRepeated: true, overtake: func() { require.NoError(t, f.appendEvent(store, "hq/log")) }}, "0\n1\n")
	require.Equal(t, []string{"0", "1"}, f.readImportedLines())
}
