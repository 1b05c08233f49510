package archive

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/objectstore/objectstoretest"
)

func (f *fixture) newTailWriter() *TailWriter {
	return &TailWriter{Reader: f.newReader(0, false), Realm: "hq", History: f.history}
}

func (f *fixture) uploadTail(writer *TailWriter, after, end api.Position) error {
	return writer.Upload(f.t.Context(), f.record, f.log.EventLog(), after, end, fmt.Append(nil, end))
}

// requireTail checks that the only tail starts by position after, and has the events up to end.
func (f *fixture) requireTail(after, end api.Position) {
	tails, err := f.newReader(0, false).ListTails("hq")
	require.NoError(f.t, err)
	require.Len(f.t, tails, 1)
	require.Equal(f.t, fmt.Append(nil, end), tails[0].State)
	require.LessOrEqual(f.t, tails[0].After.Position, after)
	copied, err := openMemoryLog(tails[0].After)
	require.NoError(f.t, err)
	require.NoError(f.t, tails[0].VisitBlocks(func(raw []byte, _ eventlog.Header) error { return copied.AppendBlock(raw, true) }))
	expected, err := f.log.MarkAt(end)
	require.NoError(f.t, err)
	require.True(f.t, copied.End() == end && copied.Contains(expected))
}

func TestTailContinuesThePointUntilALaterOneReplacesIt(t *testing.T) {
	t.Parallel()
	f := newSensorFixture(t, 4000)
	f.logName = "hq"
	writer, tail := f.newWriter(), f.newTailWriter()
	require.NoError(t, f.uploadTail(tail, 0, 100))
	f.requireTail(0, 100)
	f.archiveAndRecord(writer, 600)
	for _, end := range []api.Position{700, 701, 1024, 2500} {
		require.NoError(t, f.uploadTail(tail, 600, end))
		f.requireTail(600, end)
	}
	// A former leader and a new one upload overlapping ranges.
	require.NoError(t, f.uploadTail(f.newTailWriter(), 600, 1500))
	f.requireTail(600, 2500)
	require.NoError(t, f.uploadTail(f.newTailWriter(), 600, 3000))
	f.archiveAndClean(writer, 2600)
	f.requireTail(2600, 3000)
	f.archiveAndClean(writer, 3000)
	f.requireNoGarbage(3000)
}

func TestTailEndsBeforeAMissingObject(t *testing.T) {
	t.Parallel()
	f := newSensorFixture(t, 4000)
	f.logName = "hq"
	f.archiveAndRecord(f.newWriter(), 600)
	tail := f.newTailWriter()
	for _, end := range []api.Position{1100, 2100, 3100} {
		require.NoError(t, f.uploadTail(tail, 600, end))
	}
	require.NoError(t, f.store.Delete(t.Context(), f.listKeys("2100-true")[0]))
	f.requireTail(600, 1100)
}

func TestNoTailIsUploadedToAnotherStore(t *testing.T) {
	t.Parallel()
	f := newSensorFixture(t, 20)
	f.archiveAndRecord(f.newWriter(), 10)
	f.store = new(objectstoretest.Memory)
	require.ErrorIs(t, f.uploadTail(f.newTailWriter(), 10, 20), ErrMissing)
	require.Empty(t, f.listKeys(""))
}

func TestVerificationReadsEveryObjectOfATail(t *testing.T) {
	t.Parallel()
	f := newSensorFixture(t, 4000)
	f.logName = "hq"
	f.archiveAndRecord(f.newWriter(), 600)
	tail := f.newTailWriter()
	for _, end := range []api.Position{1100, 2100, 3100} {
		require.NoError(t, f.uploadTail(tail, 600, end))
	}
	skipPacing := func(context.Context, int) error { return nil }
	require.NoError(t, f.newReader(0, false).VerifyTails(t.Context(), skipPacing))
	key := f.listKeys("2100-true")[0]
	require.NoError(t, f.store.Replace(t.Context(), key, []byte("damaged")))
	require.ErrorContains(t, f.newReader(0, false).VerifyTails(t.Context(), skipPacing), key)
}
