package export_test

import (
	"fmt"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/consensus/core"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/export"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/transfer"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

// origin is the realm hq.
type origin struct {
	*machinetest.Node
	// hasOutdatedSites means that no subscriber has format.V4.
	hasOutdatedSites bool

	t       machinetest.T
	config  export.Config
	planner *export.Planner
	now     time.Time
	lastID  int
	// format applies from the next entry.
	format format.Version
}

func newOrigin(t machinetest.T, config machine.Config) *origin {
	return newOriginWithFormat(t, config, format.Newest)
}

func newOriginWithFormat(t machinetest.T, config machine.Config, version format.Version) *origin {
	config.Realm = "hq"
	o := &origin{Node: machinetest.Open(t, config), t: t, now: machinetest.StartTime, format: version}
	o.ApplyProposed(core.Entry{Time: o.now, RealmID: o.RealmID, Format: o.format})
	return o
}

func (o *origin) openSnapshot(name string) export.Snapshot {
	snapshot, err := o.View().OpenSnapshot(name)
	require.NoError(o.t, err)
	snapshot.AcceptsTombstones = func(string) bool { return !o.hasOutdatedSites }
	return snapshot
}

// commitAppends commits one entry, 30 ms after the previous one. It ignores refusals, as a planner does.
func (o *origin) commitAppends(appends ...[]api.StreamAppend) {
	o.now = o.now.Add(30 * time.Millisecond)
	entry := core.Entry{Time: o.now, Format: o.format}
	for _, parts := range appends {
		entry.Commands = append(entry.Commands, machine.EncodeAppend(parts))
	}
	o.ApplyProposed(entry)
}

func (o *origin) newAppend(streams ...string) (appends []api.StreamAppend) {
	for _, stream := range streams {
		o.lastID++
		appends = append(appends, machinetest.NewAppend(stream, fmt.Sprint("event-", o.lastID))...)
	}
	return appends
}

// appendEvents commits eventCount separate appends to 1,000 streams with prefix, at 10,000 per second.
func (o *origin) appendEvents(prefix string, eventCount int) {
	appends := make([][]api.StreamAppend, eventCount)
	for index := range appends {
		appends[index] = o.newAppend(fmt.Sprint(prefix, index%1000))
	}
	for entry := range slices.Chunk(appends, 300) {
		o.commitAppends(entry...)
	}
}

// electLeader replaces the planner with one that exports prefixes to every site.
func (o *origin) electLeader(prefixes ...string) {
	o.config = export.Config{
		Realm: "hq", Rules: api.PrefixRules{{Realms: []string{"site*"}, Prefixes: prefixes}}, AcceptsLinks: true,
		IsUpstream: func(string) bool { return false }, MayRelay: func(_, _ string) bool { return false },
	}
	o.planner = export.NewPlanner(o.config)
}

// checkPartitions returns the code with which a request of realm for the partitions names is refused, or "".
func (o *origin) checkPartitions(realm string, names ...string) api.Code {
	_, err := o.config.ArePartitionsExported(o.openSnapshot("hq"), realm, names)
	return api.CodeOf(err)
}

func (o *origin) openMirrors() map[string]export.Snapshot {
	mirrors := map[string]export.Snapshot{}
	for _, mirrored := range o.View().Origins() {
		mirrors[mirrored.Realm] = o.openSnapshot(mirrored.Realm)
	}
	return mirrors
}

func (o *origin) planAppend() []api.StreamAppend {
	appends, err := o.planner.Plan(o.openSnapshot("hq"), o.openMirrors(), true)
	require.NoError(o.t, err)
	return appends
}

// commitPlans commits plans until none is due.
func (o *origin) commitPlans() {
	for range 100 {
		appends := o.planAppend()
		if len(appends) == 0 {
			return
		}
		o.commitAppends(appends)
	}
	require.FailNow(o.t, "the planner does not finish")
}

// receiver is one node of a realm that mirrors hq.
type receiver struct {
	*machinetest.Node
	origin *origin
	// id is empty for a node that accepts no filtered log.
	id            string
	receivedBytes int
	// lastRequest is the append that has subscribed the receiver.
	lastRequest            []api.StreamAppend
	usesRelayWithoutPolicy bool
	// until and packedShare apply from the next transfer.
	until       api.Position
	packedShare transfer.Share
	// receivedStreams has the streams in filtered batches, including events that were not stored.
	receivedStreams map[string]bool
	// exchange continues the open transfer until it is idle, or is nil.
	exchange func() error
}

func (o *origin) newReceiver(config machine.Config, id string) *receiver {
	node := machinetest.Open(o.t, config)
	node.Commit()
	return &receiver{Node: node, origin: o, id: id, receivedStreams: map[string]bool{}}
}

func (r *receiver) resolveSource(string) (transfer.Source, error) {
	o := r.origin
	access := export.Access{
		Remote: r.Realm, ExpectsPolicy: func() bool { return false },
		Subscribe: func(request export.Request) {
			r.lastRequest = []api.StreamAppend{export.NewRequestAppend("hq", request)}
			o.commitAppends(r.lastRequest)
		},
		ReadOwnPolicy: func() (policy *export.Policy, err error) {
			if !r.usesRelayWithoutPolicy {
				policy, err = o.openSnapshot("hq").ReadPolicy(o.View().Position())
			}
			return policy, err
		},
	}
	return transfer.Source{Log: o.OwnLog().EventLog(), NewFilter: func(subscriber *transfer.Subscriber, anchor event.Mark) transfer.Filter {
		return o.openSnapshot("hq").NewFilter(access, subscriber, anchor)
	}}, nil
}

type recordingSink struct {
	*export.Log
	streams map[string]bool
}

func (s recordingSink) AppendFiltered(raw []byte) error {
	batch, err := eventlog.DecodeBatch(raw)
	if err != nil {
		return err
	}
	for index := range batch.Len() {
		s.streams[batch.Stream(index)] = true
	}
	return s.Log.AppendFiltered(raw)
}

func (r *receiver) openTransfer() {
	t := r.origin.t
	events, _, err := r.ReconcileMirror("hq")
	require.NoError(t, err)
	log, options := export.NewLog("hq", events), transfer.FetchOptions{Until: r.until, VerifyChain: true, MaxPackedShare: r.packedShare, ReadTail: events.Tail}
	if r.id != "" {
		options.Subscriber, err = log.DescribeSubscriber(r.id, events.End())
		require.NoError(t, err)
		options.FilteredSink, options.Subscriber.IsCurrent = recordingSink{log, r.receivedStreams}, true
	}
	fetch, err := transfer.NewReceiver("hq", events, options)
	require.NoError(t, err)
	sender := transfer.NewSender(r.resolveSource, 0)
	r.exchange = func() error {
		for {
			sender.Receive(fetch.Poll(r.origin.now))
			output, _ := sender.Poll(r.origin.now) // The receiver reports a failure.
			r.receivedBytes += len(output.Data)
			if _, err := fetch.Receive(r.origin.now, output.Data); err != nil || len(output.Data) == 0 {
				return err
			}
		}
	}
}

// transferLog continues the open transfer or starts one, and commits what it has received.
func (r *receiver) transferLog() error {
	if r.exchange == nil {
		r.openTransfer()
	}
	err := r.exchange()
	if err != nil {
		r.exchange = nil
	}
	current, _ := r.View().Origin("hq")
	r.Commit(machine.EncodeWatermarks([]machine.Watermark{{Origin: "hq", Previous: current.Watermark, Mark: r.readBoundary()}}))
	return err
}

func (r *receiver) readBoundary() event.Mark {
	log, err := r.MirrorLog("hq")
	require.NoError(r.origin.t, err)
	mark, err := log.BoundaryAt(log.End())
	require.NoError(r.origin.t, err)
	return mark
}

// catchUp subscribes if necessary, and receives the log once no plan is due.
func (r *receiver) catchUp() {
	r.origin.commitPlans()
	if err := r.transferLog(); err != nil {
		require.ErrorContains(r.origin.t, err, "has yet to record")
		r.origin.commitPlans()
		require.NoError(r.origin.t, r.transferLog())
	}
	require.Equal(r.origin.t, r.origin.View().Position(), r.ReadablePosition("hq"))
}

func readStream(node *machinetest.Node, stream string) ([]api.Event, api.Code) {
	page, err := node.View().ReadStream(api.ReadStreamRequest{Stream: stream, Limit: api.MaxPageEvents})
	return page.Events, api.CodeOf(err)
}

func (r *receiver) requireExported(stream string) {
	expected, expectedCode := readStream(r.origin.Node, stream)
	actual, code := readStream(r.Node, stream)
	require.Equal(r.origin.t, expectedCode, code, stream)
	require.Equal(r.origin.t, expected, actual, stream)
}

func (r *receiver) requireRefused(stream string) {
	_, code := readStream(r.Node, stream)
	require.Equal(r.origin.t, api.CodePermissionDenied, code, stream)
}

// countStored returns the count of events of stream on the receiver's disk, whether or not they are readable.
func (r *receiver) countStored(stream string) int {
	log, err := r.MirrorLog("hq")
	require.NoError(r.origin.t, err)
	head, err := log.Head(stream, log.End())
	require.NoError(r.origin.t, err)
	return int(head.Version + 1)
}
