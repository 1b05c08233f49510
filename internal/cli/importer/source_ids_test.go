package importer

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

// faultyStore calls beforeAppend, and may then lose a request or its answer.
type faultyStore struct {
	Store
	beforeAppend func() (losesRequest, losesAnswer bool)
}

func (s faultyStore) Append(ctx context.Context, appends ...api.StreamAppend) (results []api.AppendResult, err error) {
	losesRequest, losesAnswer := s.beforeAppend()
	if !losesRequest {
		results, err = s.Store.Append(ctx, appends...)
	}
	if losesRequest || losesAnswer {
		return nil, api.Errorf(api.CodeOutcomeUnknown, "injected fault")
	}
	return results, err
}

// modelLine is a line without an ID.
type modelLine struct {
	stream string
	value  int
}

func importModelLines(ctx context.Context, store Store, source string, lines []modelLine) (Summary, error) {
	var text strings.Builder
	for _, line := range lines {
		fmt.Fprintf(&text, `{"stream":%q,"data":%d}`+"\n", line.stream, line.value)
	}
	return Import(ctx, store, strings.NewReader(text.String()), Options{Type: "T", Source: source, ExpectedVersion: api.AnyVersion})
}

func (f *logFixture) readModelStreams() map[string][]string {
	values := map[string][]string{}
	for page, err := range api.ReplayPages(f.t.Context(), f.store, api.ReadEventsRequest{Realm: "hq"}) {
		require.NoError(f.t, err)
		for _, event := range page.Events {
			if event.Type == "T" {
				values[event.Stream] = append(values[event.Stream], string(event.Data))
			}
		}
	}
	return values
}

func groupModelLines(lines []modelLine) map[string][]string {
	values := map[string][]string{}
	for _, line := range lines {
		values[line.stream] = append(values[line.stream], fmt.Sprint(line.value))
	}
	return values
}

// Imports of random lengths of one file fail at random appends, and run inside each other.
func TestImportsOfAGrowingFileStoreEachLineOnce(t *testing.T) {
	for seed := range uint64(40) {
		f, random := newLogFixture(t), rand.New(rand.NewPCG(seed, 0))
		lines, streamCount := make([]modelLine, 2500), 1+random.IntN(4)
		for index := range lines {
			lines[index] = modelLine{fmt.Sprint("hq/s", random.IntN(streamCount)), random.IntN(3)}
		}
		faults := make(chan int, 200)
		for range cap(faults) {
			faults <- random.IntN(30 * len(lines))
		}
		close(faults)
		store := faultyStore{f.store, func() (bool, bool) {
			fault, isOpen := <-faults
			if isOpen && fault%30 == 0 {
				_, _ = importModelLines(t.Context(), f.store, "log", lines[:fault/30])
			}
			return fault%30 == 1, fault%30 == 2
		}}
		for range 6 {
			imported := lines[:random.IntN(len(lines))]
			summary, err := importModelLines(t.Context(), store, "log", imported)
			if err != nil {
				require.Equal(t, api.CodeOutcomeUnknown, api.CodeOf(err), "seed %d: %v", seed, err)
				continue
			}
			require.Equal(t, len(imported), summary.AppendedCount+summary.DuplicateCount, "seed %d", seed)
			stored := f.readModelStreams()
			for stream, expected := range groupModelLines(imported) {
				require.Equal(t, expected, stored[stream][:min(len(expected), len(stored[stream]))], "seed %d", seed)
			}
		}
		_, err := importModelLines(t.Context(), f.store, "log", lines)
		require.NoError(t, err)
		require.Equal(t, groupModelLines(lines), f.readModelStreams(), "seed %d", seed)
	}
}

func TestOtherFileUnderAUsedSourceIsRefusedBeforeItStoresALine(t *testing.T) {
	first := []modelLine{{"hq/a", 1}, {"hq/b", 1}, {"hq/a", 2}, {"hq/a", 3}}
	newLines := slices.Repeat([]modelLine{{"hq/c", 1}}, 1500)
	for name, second := range map[string][]modelLine{
		"rotated": {{"hq/a", 7}},
		"edited":  {{"hq/a", 1}, {"hq/b", 1}, {"hq/a", 2}, {"hq/a", 4}},
		"removed": {{"hq/a", 1}, {"hq/a", 3}},
	} {
		f := newLogFixture(t)
		_, err := importModelLines(t.Context(), f.store, "log", first)
		require.NoError(t, err)
		_, err = importModelLines(t.Context(), f.store, "log", slices.Concat(second, newLines))
		require.Regexp(t, fmt.Sprintf("line %d: event_id_conflict.*--source", len(second)), err, name)
		second = slices.Concat(newLines, second)
		_, err = importModelLines(t.Context(), f.store, "log", second)
		require.Regexp(t, "line 1501.*pass a new name as --source", err, name)
		require.Equal(t, groupModelLines(first), f.readModelStreams(), name)
		_, err = importModelLines(t.Context(), f.store, "other", second)
		require.NoError(t, err)
		require.Equal(t, groupModelLines(slices.Concat(first, second)), f.readModelStreams(), name)
	}
}

func TestEachSourceHasItsOwnIDs(t *testing.T) {
	f := newLogFixture(t)
	for _, source := range []string{"a", "a|0", "b", strings.Repeat("c", 200), strings.Repeat("c", 201), "\xff\n"} {
		for _, expectedCount := range []int{1, 0} {
			summary, err := importModelLines(t.Context(), f.store, source, []modelLine{{logStream, 1}})
			require.NoError(t, err)
			require.Equal(t, expectedCount, summary.AppendedCount, source)
		}
	}
}

func TestFileMayRepeatAnIDOnlyAsARetry(t *testing.T) {
	f, options := newLogFixture(t), Options{Stream: logStream, Type: "T", ExpectedVersion: api.AnyVersion}
	const lines = `{"id":"a","data":1}` + "\n" + `{"id":"b","data":2}` + "\n"
	_, err := Import(t.Context(), f.store, strings.NewReader(lines+`{"id":"a","data":3}`), options)
	require.ErrorContains(t, err, `line 1 also has the ID "a"`)
	require.Empty(t, f.readStream())
	_, err = Import(t.Context(), f.store, strings.NewReader(lines+`{"id":"a","data":1}`), options)
	require.NoError(t, err)
	require.Equal(t, "1\n2\n", f.readStream())
}
