// Package machinetest runs a Machine without consensus in tests.
package machinetest

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/consensus/core"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/history"
	"github.com/kolvana/realmlog/internal/log/index"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/log/transfer"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// Directory is where a Node keeps its logs.
const Directory = "store"

// StartTime is the time before the first entry of a Node.
var StartTime = time.Date(2027, 1, 8, 9, 0, 0, 0, time.UTC)

// T is what testing.TB and rapid.T have in common.
type T interface {
	require.TestingT
	Cleanup(func())
}

// Node is a Machine whose methods fail the test instead of returning errors.
type Node struct {
	*machine.Machine
	Realm string
	// RealmID goes into each new entry.
	RealmID string
	// Entries are those that Commit has applied.
	Entries []core.Entry
	t       T
}

// Open opens a Machine. By default it has small memtables and a new filesystem in memory.
func Open(t T, config machine.Config) *Node {
	if config.FS == nil {
		config.FS = vfs.NewMemory()
	}
	config.Directory = cmp.Or(config.Directory, Directory)
	if config.Resources == nil {
		config.Resources = indexedlog.NewResources(indexedlog.ResourceOptions{ReadConcurrency: 1, Index: index.ResourceOptions{MemtableEvents: 256, NewIDKey: index.IDKey{1}}})
	}
	config.RetentionPolicy = model.RetentionPolicy{}
	opened, err := machine.Open(config)
	require.NoError(t, err)
	t.Cleanup(func() { _ = opened.Close() })
	return &Node{Machine: opened, Realm: config.Realm, RealmID: "id-of-" + config.Realm, t: t}
}

// NewRealm returns a bootstrapped realm with the given count of events after RealmCreated.
func NewRealm(t T, realm string, eventCount int) *Node {
	node := Open(t, machine.Config{Realm: realm})
	node.AppendEvents("event", eventCount)
	return node
}

// Outcome is the answer to one command.
type Outcome struct {
	Results []api.AppendResult
	Err     error
}

// Commit applies one entry with commands, a second after the previous one.
func (n *Node) Commit(commands ...[]byte) []Outcome {
	entryCount := len(n.Entries) + 1
	entry := core.Entry{Index: core.RaftIndex(entryCount), Time: StartTime.Add(time.Duration(entryCount) * time.Second), RealmID: n.RealmID, Format: format.Newest, Commands: commands}
	n.Entries = append(n.Entries, entry)
	return n.ApplyProposed(entry)
}

// ApplyProposed applies entries as their proposer, and returns the outcomes of all their commands.
func (n *Node) ApplyProposed(entries ...core.Entry) (outcomes []Outcome) {
	entries = slices.Clone(entries)
	for entryIndex := range entries {
		entry := &entries[entryIndex]
		for _, command := range entry.Commands {
			entry.Proposals = append(entry.Proposals, machine.NewProposal(command, func(results []api.AppendResult, err error) {
				outcomes = append(outcomes, Outcome{Results: results, Err: err})
			}))
		}
	}
	require.NoError(n.t, n.Apply(entries))
	return outcomes
}

// NewAppend returns an append of one event with the given ID to stream, at any version.
func NewAppend(stream, id string) []api.StreamAppend {
	events := []api.NewEvent{{ID: id, Type: "Reading", Data: fmt.Appendf(nil, `{"id":%q}`, id)}}
	return []api.StreamAppend{{Stream: stream, ExpectedVersion: api.AnyVersion, Events: events}}
}

// AppendEvents commits count appends of one event each to the streams sensor-0 to sensor-9.
func (n *Node) AppendEvents(idPrefix string, count int) {
	commands := make([][]byte, count)
	for offset := range commands {
		number := int(n.View().Position()) + offset
		commands[offset] = machine.EncodeAppend(NewAppend(fmt.Sprintf("%s/sensor-%d", n.Realm, number%10), fmt.Sprintf("%s-%d", idPrefix, number)))
	}
	for _, outcome := range n.Commit(commands...) {
		require.NoError(n.t, outcome.Err)
	}
}

// ReadMark returns the mark of the own log at position.
func (n *Node) ReadMark(position api.Position) event.Mark {
	mark, err := n.OwnLog().MarkAt(position)
	require.NoError(n.t, err)
	return mark
}

// NewWatermark returns the watermark that advances a mirror of n from its current state to position.
func (n *Node) NewWatermark(current machine.Origin, position api.Position) machine.Watermark {
	return machine.Watermark{Origin: n.Realm, Generation: current.Generation, Epoch: current.Placement.Epoch, Previous: current.Watermark, Mark: n.ReadMark(position)}
}

// Receive extends the mirror of origin up to position, without a watermark.
func (n *Node) Receive(origin *Node, position api.Position) {
	log, _, err := n.ReconcileMirror(origin.Realm)
	require.NoError(n.t, err)
	require.NoError(n.t, CopyLog(origin.OwnLog().EventLog(), log, position))
}

// CommitWatermark commits the watermark of origin at position.
func (n *Node) CommitWatermark(origin *Node, position api.Position) {
	current, _ := n.View().Origin(origin.Realm)
	command, err := n.View().PlanWatermarks([]machine.Watermark{origin.NewWatermark(current, position)})
	require.NoError(n.t, err)
	n.Commit(command)
}

// Mirror is Receive followed by CommitWatermark.
func (n *Node) Mirror(origin *Node, position api.Position) {
	n.Receive(origin, position)
	n.CommitWatermark(origin, position)
}

// SaveCheckpoint makes the state durable and returns its manifest.
func (n *Node) SaveCheckpoint() []byte {
	manifest, sync, err := n.Checkpoint()
	require.NoError(n.t, err)
	require.NoError(n.t, sync())
	n.CheckpointRecorded(manifest)
	return manifest
}

// Replay returns the events of all pages of request, and requires that plans and groups give the same.
func (n *Node) Replay(request api.ReadEventsRequest) []api.Event {
	view := n.View()
	events := Replay(n.t, view.ReadEvents, request)
	RequirePlannedReplay(n.t, Source{View: view, MaxPlanEvents: 700}, request, events)
	return events
}

// Replay returns the events of all pages of request, as readPage returns them.
func Replay(t require.TestingT, readPage func(api.ReadEventsRequest) (api.EventPage, error), request api.ReadEventsRequest) (events []api.Event) {
	for {
		page, err := readPage(request)
		require.NoError(t, err)
		if request.Limit > 0 {
			require.LessOrEqual(t, len(page.Events), request.Limit)
		}
		events = append(events, page.Events...)
		if page.End {
			return events
		}
		require.NotEqual(t, request.After, page.Cursor, "a page before the end must advance the cursor")
		request.Advance(page)
	}
}

// UsePositionCursors sets each Cursor to the Position, as a realm that was never restored does in its mirrors.
func UsePositionCursors(events []api.Event) []api.Event {
	for index := range events {
		events[index].Cursor = api.Cursor(events[index].Position)
	}
	return events
}

// UseOriginView removes from events what depends on the realm that answered: cursor offsets, and its IDs for rolled-back histories.
func UseOriginView(events []api.Event) []api.Event {
	events = UsePositionCursors(slices.Clone(events))
	for index := range events {
		events[index].History = history.RemoveBranch(events[index].History)
	}
	return events
}

// CopyLog extends sink up to position last from source, or returns a *transfer.ForkError.
func CopyLog(source *eventlog.Log, sink transfer.Sink, last api.Position) error {
	local, err := sink.MarkAt(min(sink.End(), last))
	if err != nil {
		return err
	}
	remote, err := source.MarkAt(local.Position)
	if err == nil && remote != local {
		return &transfer.ForkError{Local: local, Remote: remote}
	}
	for err == nil && sink.End() < last {
		var raw []byte
		raw, _, err = source.Export(nil, eventlog.Range{First: sink.End() + 1, Last: last}, 1)
		if err == nil {
			err = sink.AppendBlock(raw, true)
		}
	}
	return err
}
