package importer

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

// The release of format version 2 stored these events for "1\n2\n" and then "1\n2\n3\n", and for digestTable.
var (
	digestNumbers = [][2]string{
		{"import-476d5a1fb586e21107a45b1ac34be4ad-0", "1"},
		{"import-476d5a1fb586e21107a45b1ac34be4ad-1", "2"},
		{"import-203bdafa28eed7f207f60ebced078d64-2", "3"},
	}
	digestRows = [][2]string{
		{"import-2f52efec06e0852d59568e6139a6644f-0", `{"time":"09:00","level":" 1"}`},
		{"import-2f52efec06e0852d59568e6139a6644f-1", `{"time":"time","level":" level"}`},
		{"import-2f52efec06e0852d59568e6139a6644f-2", `{"time":"09:05","level":" 2"}`},
	}
)

const digestTable = "time, level\n09:00, 1\ntime, level\n09:05, 2\n"

func newDigestFixture(t *testing.T, stream string, events [][2]string) *logFixture {
	f := newLogFixture(t)
	for _, stored := range events {
		_, err := f.store.Append(t.Context(), api.StreamAppend{
			Stream: stream, ExpectedVersion: api.AnyVersion, Events: []api.NewEvent{{ID: stored[0], Type: "T", Data: []byte(stored[1])}},
		})
		require.NoError(t, err)
	}
	return f
}

func TestFileWithDigestIDsIsNotStoredAgain(t *testing.T) {
	type step struct {
		text    string
		overlap Overlap
	}
	for _, example := range []struct {
		storedCount int
		steps       []step
		expected    string
	}{
		{3, []step{{"1 2 3", ""}}, "1 2 3"},
		{1, []step{{"1 2", ""}}, "1 2"},
		{1, []step{{"1 2 3", OverlapSkip}}, "1 2 3"},
		{3, []step{{"1 2 3 1", OverlapSkip}, {"1 2 3 1 5", OverlapSkip}, {"7", ""}}, "1 2 3 1 5 7"},
		{3, []step{{"1 2 3", OverlapAppend}, {"1 2 3 4", ""}}, "1 2 3 1 2 3 4"},
		{3, []step{{"1 3", ""}}, "1 2 3 1 3"},
	} {
		f := newDigestFixture(t, "hq/g1", digestNumbers[:example.storedCount])
		for _, step := range example.steps {
			options := logOptions
			options.Stream, options.Overlap = "hq/g1", step.overlap
			_, err := Import(t.Context(), f.store, strings.NewReader(strings.ReplaceAll(step.text+" ", " ", "\n")), options)
			require.NoError(t, err)
		}
		require.Equal(t, strings.Fields(example.expected), f.readModelStreams()["hq/g1"], "%+v", example)
	}
}

func TestFileThatStartsWithDigestIDsNeedsOverlap(t *testing.T) {
	f, options := newDigestFixture(t, "hq/g1", digestNumbers), logOptions
	options.Stream, options.Overlap = "hq/g1", ""
	_, err := Import(t.Context(), f.store, strings.NewReader(formatNumbers(1, 2*maxProbeEvents)), options)
	require.Regexp(t, "lines 1 to 3 .*--overlap skip", err)
	require.Len(t, f.readModelStreams()["hq/g1"], 3)
}

func TestDigestIDsAreFoundAlthoughTheRowsAreNowReadDifferently(t *testing.T) {
	f, options := newDigestFixture(t, "hq/g2", digestRows), logOptions
	options.Stream, options.Format = "hq/g2", FormatCSV
	_, err := Import(t.Context(), f.store, strings.NewReader(digestTable+"09:10, 3\n"), options)
	require.NoError(t, err)
	require.Equal(t, []string{`{"time":"09:10","level":"3"}`}, f.readModelStreams()["hq/g2"][3:])
}

func TestRetryOfACommandWithOverlapAppendKeepsTheDigestIDs(t *testing.T) {
	f, options := newDigestFixture(t, "hq/g1", digestNumbers[:2]), logOptions
	options.Stream, options.Overlap, options.IsSourceFileName = "hq/g1", OverlapAppend, true
	for _, text := range []string{"1\n2\n", "1\n2\n9\n"} {
		_, err := Import(t.Context(), f.store, strings.NewReader(text), options)
		require.NoError(t, err)
	}
	require.Equal(t, strings.Fields("1 2 1 2 9"), f.readModelStreams()["hq/g1"])
}

// A digest covers the whole imported file, so no probe finds it from a shorter copy.
func TestShorterCopyOfAFileWithDigestIDsIsRefused(t *testing.T) {
	longerSecondPart := append(digestNumbers[:3:3], [2]string{"import-00000000000000000000000000000001-3", "4"})
	for text, stored := range map[string][][2]string{"1\n": digestNumbers, "1\n2\n3\n4\n": longerSecondPart} {
		f := newDigestFixture(t, "hq/g1", stored)
		require.ErrorContains(t, importNamedFile(t.Context(), f.store, "a.log", text), "shorter copy")
		require.Len(t, f.readModelStreams()["hq/g1"], len(stored))
	}
}
