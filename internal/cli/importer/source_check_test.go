package importer

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

// Two generations of a log can have an equal line at one index of a stream, and contradict each other nowhere.
func TestFileIsAcceptedOnlyIfItsStoredLinesPrecedeItsNewOnes(t *testing.T) {
	for seed := range uint64(200) {
		f, random := newLogFixture(t), rand.New(rand.NewPCG(seed, 0))
		generateLines := func() (lines []modelLine) {
			for _, stream := range random.Perm(6)[:1+random.IntN(4)] {
				lines = append(lines, modelLine{fmt.Sprint("hq/valve-", stream), 1})
			}
			return lines
		}
		first, second := generateLines(), generateLines()
		_, err := importModelLines(t.Context(), f.store, "log", first)
		require.NoError(t, err)
		stored, hasNewLine, isOtherFile := groupModelLines(first), false, false
		for _, line := range second {
			isStored := stored[line.stream] != nil
			isOtherFile = isOtherFile || isStored && hasNewLine
			hasNewLine = hasNewLine || !isStored
		}
		_, err = importModelLines(t.Context(), f.store, "log", second)
		if !isOtherFile {
			require.NoError(t, err, "seed %d", seed)
			continue
		}
		require.Regexp(t, "failed_precondition.*--source", err, "seed %d", seed)
		require.Equal(t, stored, f.readModelStreams(), "seed %d", seed)
	}
}

func TestConcurrentImportOfTheSameFileIsNotTakenForAnotherFile(t *testing.T) {
	lines := []modelLine{{"hq/a", 1}, {"hq/b", 1}, {"hq/c", 1}, {"hq/d", 1}, {"hq/e", 1}}
	for appendIndex := range 10 {
		f, appendCount := newLogFixture(t), 0
		_, err := importModelLines(t.Context(), f.store, "log", lines[:1])
		require.NoError(t, err)
		calls := make(chan struct{}, 1)
		store := faultyStore{f.store, func() (bool, bool) {
			calls <- struct{}{}
			defer func() { <-calls }()
			if appendCount == appendIndex {
				_, _ = importModelLines(t.Context(), f.store, "log", lines)
			}
			appendCount++
			return false, false
		}}
		_, err = importModelLines(t.Context(), store, "log", lines)
		require.NoError(t, err, "append %d", appendIndex)
		require.Equal(t, groupModelLines(lines), f.readModelStreams())
	}
}

func importNamedFile(ctx context.Context, store Store, name, text string) error {
	options := logOptions
	options.Stream, options.Source, options.IsSourceFileName = "hq/g1", name, true
	_, err := Import(ctx, store, strings.NewReader(text), options)
	return err
}

func TestRenamedFileThatStartsWithDigestIDsIsRefused(t *testing.T) {
	f := newDigestFixture(t, "hq/g1", digestNumbers)
	require.NoError(t, importNamedFile(t.Context(), f.store, "a.log", "1\n2\n3\n4\n"))
	require.NoError(t, importNamedFile(t.Context(), f.store, "a.log.1", "1\n2\n3\n"))
	require.Regexp(t, `line 4 .*--source "a.log"`, importNamedFile(t.Context(), f.store, "a.log.1", "1\n2\n3\n4\n5\n"))
	require.Equal(t, strings.Fields("1 2 3 4"), f.readModelStreams()["hq/g1"])
}

// expiringStore answers as if retention had deleted the event with expiredID.
type expiringStore struct {
	Store
	expiredID string
}

func (s expiringStore) Append(ctx context.Context, appends ...api.StreamAppend) ([]api.AppendResult, error) {
	if appends[0].Events[0].ID == s.expiredID {
		return nil, api.Errorf(api.CodeEventIDExpired, "deleted")
	}
	return s.Store.Append(ctx, appends...)
}

func TestRenamedFileWhoseFirstLineIsDeletedIsRefused(t *testing.T) {
	f := newLogFixture(t)
	err := importNamedFile(t.Context(), expiringStore{f.store, "a.log|0"}, "a.log.1", "1\n2\n")
	require.Regexp(t, `line 1 .*--source "a.log"`, err)
	require.Empty(t, f.readModelStreams())
}

// archiveOutageStore has no deleted events to read.
type archiveOutageStore struct {
	expiringStore
	readCount *atomic.Int64
}

func (s archiveOutageStore) ReadStream(context.Context, api.ReadStreamRequest) (api.StreamPage, error) {
	s.readCount.Add(1)
	return api.StreamPage{}, api.Errorf(api.CodeUnavailable, "the archive is unreachable")
}

func TestGrownFileIsImportedDuringAnOutageOfTheArchive(t *testing.T) {
	f := newLogFixture(t)
	store := archiveOutageStore{expiringStore{f.store, "old"}, new(atomic.Int64)}
	text := `{"stream": "hq/a", "id": "old", "data": 1}` + "\n" + `{"stream": "hq/b", "id": "old", "data": 2}` + "\n" + `{"stream": "hq/log", "id": "new", "data": 3}`
	summary, err := Import(t.Context(), store, strings.NewReader(text), Options{Type: "T", ExpectedVersion: api.AnyVersion, SkipExpired: true})
	require.NoError(t, err)
	require.Equal(t, 2, summary.ExpiredCount)
	require.Equal(t, "3\n", f.readStream())
	require.EqualValues(t, 1, store.readCount.Load(), "each read waits for the retry timeout")
}
