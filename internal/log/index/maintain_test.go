package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/event"
)

// rewritableSource is a log in which all events belong to stream. The chain hash depends on stream.
type rewritableSource struct {
	countingSource
	stream string
	// beforeMarkAt, unless nil, runs at the start of the next MarkAt.
	beforeMarkAt func()
}

func (s *rewritableSource) MarkAt(position api.Position) (event.Mark, error) {
	if hook := s.beforeMarkAt; hook != nil {
		s.beforeMarkAt = nil
		hook()
	}
	mark := event.Mark{Position: position}
	copy(mark.Hash[:], s.stream)
	return mark, nil
}

func (s *rewritableSource) VisitEntries(first api.Position, visit func([]Entry)) error {
	visit([]Entry{{Stream: s.stream, Type: "T", Head: Head{Version: api.Version(first - 1)}}})
	return nil
}

func TestCrashAfterATruncationDuringAFlushLeavesNoRunOfTheRemovedEvents(t *testing.T) {
	const eventCount = 10
	fs, source := vfs.NewMemory(), &rewritableSource{countingSource: countingSource{end: eventCount}, stream: "r/removed"}
	openIndex := func(fs vfs.FS) *Index {
		x, err := Open(fs, "index", source, Options{Resources: NewResources(ResourceOptions{MemtableEvents: eventCount})})
		require.NoError(t, err)
		t.Cleanup(x.Close)
		return x
	}
	x := openIndex(fs)
	repeatStep(t, x.rebuildIfIdle)
	source.beforeMarkAt = func() {
		x.Truncate(0)
		source.stream = "r/current"
	}
	repeatStep(t, x.flushIfIdle)

	streams, err := openIndex(fs.Crash(nil)).ListStreams("", "", 2, eventCount)
	require.NoError(t, err)
	require.Equal(t, []string{"r/current"}, streams)
}
