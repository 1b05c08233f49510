package tailjournal_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/eventlog/eventlogtest"
	"github.com/kolvana/realmlog/internal/log/tailjournal"
)

const journalDirectory = "/journal"

// node is one process with a journal and the logs that it has opened.
type node struct {
	fs      *vfs.Memory
	journal *tailjournal.Journal
	logs    map[string]*eventlog.Log
}

func startNode(t *testing.T, fs *vfs.Memory, options tailjournal.Options) *node {
	journal, err := tailjournal.Open(fs, journalDirectory, options)
	require.NoError(t, err)
	return &node{fs: fs, journal: journal, logs: map[string]*eventlog.Log{}}
}

func (n *node) openLog(name string) (*eventlog.Log, error) {
	if n.logs[name] == nil {
		log, err := eventlog.Open(n.fs, "/"+name, eventlog.Options{SegmentBytes: 100 << 10, Journal: n.journal.SelectLog(name)})
		if err != nil {
			return nil, err
		}
		n.logs[name] = log
	}
	return n.logs[name], nil
}

func (n *node) requireLog(t *testing.T, name string) *eventlog.Log {
	log, err := n.openLog(name)
	require.NoError(t, err)
	return log
}

func (n *node) advanceCheckpoint(now time.Time) (hasWorked bool, _ error) {
	return n.journal.AdvanceCheckpoint(now, 1, func(names []string) error {
		log, err := n.openLog(names[0])
		if err == nil {
			_, err = log.Sync()
		}
		return err
	})
}

func (n *node) finishCheckpoints(t *testing.T, now time.Time) {
	for hasWorked := true; hasWorked; {
		var err error
		hasWorked, err = n.advanceCheckpoint(now)
		require.NoError(t, err)
	}
}

func (n *node) appendDurably(t *testing.T, events []api.Event, names ...string) {
	for _, name := range names {
		log := n.requireLog(t, name)
		require.NoError(t, log.Append(events))
		end, isAdded := log.AddToJournal()
		require.True(t, isAdded)
		require.Equal(t, log.End(), end)
	}
	require.NoError(t, n.journal.Commit())
}

func listJournalFiles(t *testing.T, fs vfs.FS) (paths []string) {
	names, err := fs.List(journalDirectory)
	require.NoError(t, err)
	for _, name := range names {
		paths = append(paths, filepath.Join(journalDirectory, name))
	}
	return paths
}

func TestOneSyncMakesAllLogsDurable(t *testing.T) {
	events := eventlogtest.GenerateSensorEvents(1, 600)
	writer := startNode(t, vfs.NewMemory(), tailjournal.Options{})
	names := strings.Fields("a b c d e f g h")
	writer.appendDurably(t, events[:500], names...)
	syncCount := 0
	writer.fs.SetHook(func(operation vfs.Operation, _ string) error {
		if operation == vfs.OperationSync || operation == vfs.OperationSyncDir {
			syncCount++
		}
		return nil
	})
	writer.appendDurably(t, events[500:], names...)
	require.Equal(t, 1, syncCount)

	restarted := startNode(t, writer.fs.Crash(nil), tailjournal.Options{})
	for _, name := range names {
		eventlogtest.RequireEvents(t, restarted.requireLog(t, name), events)
	}
}

func TestCheckpointMovesEventsOfLogsThatWereNotOpened(t *testing.T) {
	events := eventlogtest.GenerateSensorEvents(1, 600)
	writer := startNode(t, vfs.NewMemory(), tailjournal.Options{})
	writer.appendDurably(t, events, "a", "b")
	restarted := startNode(t, writer.fs.Crash(nil), tailjournal.Options{})
	restarted.finishCheckpoints(t, time.Now())
	require.Empty(t, listJournalFiles(t, restarted.fs))
	withoutJournal, err := eventlog.Open(restarted.fs.Crash(nil), "/b", eventlog.Options{})
	require.NoError(t, err)
	eventlogtest.RequireEvents(t, withoutJournal, events)
}

func TestOldJournalFileIsDeletedWithoutFurtherRecords(t *testing.T) {
	writer, now := startNode(t, vfs.NewMemory(), tailjournal.Options{}), time.Now()
	writer.appendDurably(t, eventlogtest.GenerateSensorEvents(1, 1), "a")
	writer.finishCheckpoints(t, now)
	require.Len(t, listJournalFiles(t, writer.fs), 1)
	writer.finishCheckpoints(t, now.Add(5*time.Minute))
	require.Empty(t, listJournalFiles(t, writer.fs))
}

func TestJournalRefusesRecordsWhileDisabledOrWithoutCheckpoints(t *testing.T) {
	events, isEnabled := eventlogtest.GenerateSensorEvents(1, 101), false
	writer := startNode(t, vfs.NewMemory(), tailjournal.Options{BytesPerLog: 1000, IsEnabled: func() bool { return isEnabled }})
	log := writer.requireLog(t, "a")
	require.NoError(t, log.Append(events[:1]))
	_, isAdded := log.AddToJournal()
	require.False(t, isAdded)

	isEnabled = true
	writer.appendDurably(t, events[1:100], "a")
	require.NoError(t, log.Append(events[100:]))
	_, isAdded = log.AddToJournal()
	require.False(t, isAdded)
	writer.finishCheckpoints(t, time.Now())
	_, isAdded = log.AddToJournal()
	require.True(t, isAdded)
}

func TestRecoveryNeedsNoDiskSpace(t *testing.T) {
	events := eventlogtest.GenerateSensorEvents(1, 1200)
	writer := startNode(t, vfs.NewMemory(), tailjournal.Options{})
	writer.appendDurably(t, events, "a")
	disk := writer.fs.Crash(nil)
	disk.SetCapacity(disk.UsedBytes())
	full := startNode(t, disk, tailjournal.Options{})
	eventlogtest.RequireEvents(t, full.requireLog(t, "a"), events)
	_, err := full.advanceCheckpoint(time.Now())
	require.ErrorIs(t, err, syscall.ENOSPC)

	disk.SetCapacity(0)
	full.finishCheckpoints(t, time.Now())
	require.Empty(t, listJournalFiles(t, disk))
	eventlogtest.RequireEvents(t, startNode(t, disk.Crash(nil), tailjournal.Options{}).requireLog(t, "a"), events)
}

func TestDamagedJournalYieldsAPrefixThatCanBeContinued(t *testing.T) {
	events := eventlogtest.GenerateSensorEvents(1, 30)
	writer := startNode(t, vfs.NewMemory(), tailjournal.Options{})
	for batch := range slices.Chunk(events, 10) {
		writer.appendDurably(t, batch, "a")
	}
	path := listJournalFiles(t, writer.fs)[0]
	content, err := vfs.ReadFile(writer.fs, path)
	require.NoError(t, err)
	ends := map[api.Position]bool{}
	for offset := 0; offset < len(content); offset += 97 {
		disk := writer.fs.Crash(nil)
		eventlogtest.FlipBit(t, disk, path, offset)
		log := startNode(t, disk, tailjournal.Options{}).requireLog(t, "a")
		ends[log.End()] = true
		require.NoError(t, log.Append(events[log.End():]))
		_, err := log.Sync()
		require.NoError(t, err)
		eventlogtest.RequireEvents(t, startNode(t, disk.Crash(nil), tailjournal.Options{}).requireLog(t, "a"), events)
	}
	require.Equal(t, map[api.Position]bool{0: true, 10: true, 20: true}, ends)
}

func TestJournalOfANewerFormatIsRefused(t *testing.T) {
	disk := vfs.NewMemory()
	require.NoError(t, disk.MkdirAll(journalDirectory))
	require.NoError(t, vfs.WriteFileAtomic(disk, journalDirectory+"/1.journal", bincodec.AppendBytes(nil, bincodec.EncodeEnvelope(2, nil))))
	_, err := tailjournal.Open(disk, journalDirectory, tailjournal.Options{})
	require.ErrorIs(t, err, bincodec.ErrNewerFormat)
}

// logModel has what a log may have after a restart: a prefix of events that reaches durableEnd.
type logModel struct {
	events []api.Event
	// stagedEnd is durable after the next commit.
	durableEnd, stagedEnd api.Position
}

// faultRun applies random operations and faults to a node.
type faultRun struct {
	*node
	t      *testing.T
	random *rand.Rand
	models map[string]*logModel
	// remainingChanges counts down to the change of the disk that fails with failure.
	remainingChanges int
	failure          error
}

var (
	errStopped   = errors.New("the process has stopped")
	faultOptions = tailjournal.Options{BytesPerLog: 200 << 10}
	faultLogs    = []string{"a", "b"}
)

func (r *faultRun) injectFault(operation vfs.Operation, _ string) error {
	needsSpace := operation == vfs.OperationWrite || operation == vfs.OperationCreate
	if operation == vfs.OperationRead || errors.Is(r.failure, syscall.ENOSPC) && !needsSpace {
		return nil
	}
	if r.remainingChanges--; r.remainingChanges == 0 || r.remainingChanges < 0 && errors.Is(r.failure, errStopped) {
		return r.failure
	}
	return nil
}

func (r *faultRun) armFault() {
	r.remainingChanges = 1 + r.random.IntN(40)
	r.failure = []error{errStopped, errStopped, syscall.ENOSPC, syscall.EIO}[r.random.IntN(4)]
	r.fs.SetHook(r.injectFault)
}

// restart keeps the page cache in half of the cases, so a later power loss can undo what the new process has seen.
func (r *faultRun) restart() {
	disk := r.fs.Clone()
	if r.random.IntN(2) == 0 {
		disk = r.fs.Crash(r.random)
	}
	disk.SetHook(nil)
	checked := startNode(r.t, disk.Clone(), faultOptions)
	for name, model := range r.models {
		log := checked.requireLog(r.t, name)
		require.GreaterOrEqual(r.t, log.End(), model.durableEnd, "log %s has lost durable events", name)
		require.LessOrEqual(r.t, int(log.End()), len(model.events), "log %s has truncated events", name)
		eventlogtest.RequireEvents(r.t, log, model.events[:log.End()])
		model.stagedEnd = 0
	}
	r.node = startNode(r.t, disk, faultOptions)
	r.armFault()
}

func (r *faultRun) runOperation() error {
	name := faultLogs[r.random.IntN(len(faultLogs))]
	model := r.models[name]
	switch choice := r.random.IntN(20); {
	case choice < 3:
		_, err := r.advanceCheckpoint(time.Time{})
		return err
	case choice < 7:
		return r.commit()
	}
	log, err := r.openLog(name)
	if err != nil {
		return err
	}
	if r.random.IntN(8) == 0 {
		return r.truncate(log, model)
	}
	if err := r.appendEvents(log, model); err != nil {
		return err
	}
	if end, isAdded := log.AddToJournal(); isAdded {
		model.stagedEnd = end
		return nil
	}
	end, err := log.Sync()
	model.durableEnd = max(model.durableEnd, end)
	return err
}

func (r *faultRun) commit() error {
	if err := r.journal.Commit(); err != nil {
		return err
	}
	for _, model := range r.models {
		model.durableEnd = max(model.durableEnd, model.stagedEnd)
	}
	return nil
}

// appendEvents repeats events that a restart has lost, as a mirror does.
func (r *faultRun) appendEvents(log *eventlog.Log, model *logModel) error {
	for range 1 + r.random.IntN(12) {
		data := fmt.Appendf(make([]byte, 8000), "%d", r.random.Uint64())
		model.events = append(model.events, api.Event{
			NewEvent: api.NewEvent{ID: "id", Type: "type", Data: data, Binary: true}, Stream: "site/stream",
			Position: api.Position(len(model.events) + 1), Time: time.Unix(1, 0), EndsAppend: true,
		})
	}
	return log.Append(model.events[log.End():])
}

func (r *faultRun) truncate(log *eventlog.Log, model *logModel) error {
	if log.End() == 0 {
		return nil
	}
	after := log.End() - 1 - api.Position(r.random.IntN(min(60, int(log.End()))))
	model.durableEnd = min(model.durableEnd, after)
	model.stagedEnd = min(model.stagedEnd, after)
	if err := log.Truncate(after); err != nil {
		return err
	}
	model.events = model.events[:after]
	model.durableEnd = after
	return nil
}

func TestLogsKeepDurableEventsAndLoseTruncatedOnesUnderRandomFaults(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			run := &faultRun{node: startNode(t, vfs.NewMemory(), faultOptions), t: t, random: rand.New(rand.NewPCG(seed, 0)), models: map[string]*logModel{}}
			for _, name := range faultLogs {
				run.models[name] = new(logModel)
			}
			run.armFault()
			for range 150 {
				switch err := run.runOperation(); {
				case errors.Is(err, syscall.ENOSPC):
					run.armFault()
				case err != nil || run.random.IntN(25) == 0:
					run.restart()
				}
			}
			run.restart()
		})
	}
}
