package consumergroup

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
)

const (
	groupName = "warehouse"
	// settleTime covers a takeover.
	settleTime = 2 * api.DefaultGroupLease
)

// fixture runs a group on the production state machine in virtual time.
type fixture struct {
	t       *testing.T
	hq      *clockedStore
	sites   []*buildtest.Store
	options Options
	// eventIDs has those of all appended events.
	eventIDs []string
}

// clockedStore adds a realm clock to the status.
type clockedStore struct {
	*buildtest.Store
	mutex     sync.Mutex
	offset    time.Duration
	steppedAt time.Time
}

func (s *clockedStore) Status(ctx context.Context) (api.Status, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	status, err := s.Store.Status(ctx)
	status.Clock = api.ClockStatus{Time: time.Now().Add(s.offset), Age: api.Duration(min(time.Since(s.steppedAt), time.Hour))}
	return status, err
}

func (s *clockedStore) stepClock(step time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.offset, s.steppedAt = s.offset+step, time.Now()
}

func runForEachShardKey(t *testing.T, test func(t *testing.T, f *fixture)) {
	for _, key := range []api.ShardKey{api.ShardByOrigin, api.ShardByStream} {
		t.Run(string(key), func(t *testing.T) {
			t.Parallel()
			runWithShardKey(t, key, test)
		})
	}
}

func runWithShardKey(t *testing.T, key api.ShardKey, test func(t *testing.T, f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, hq: &clockedStore{Store: buildtest.NewStore(t, "hq", time.Now)}, options: Options{GroupSettings: api.GroupSettings{ShardBy: key}, Wait: true}}
		f.addSites(5)
		test(t, f)
	})
}

func (f *fixture) addSites(count int) {
	for range count {
		site := buildtest.NewStore(f.t, fmt.Sprint("site-", len(f.sites)), time.Now)
		f.sites = append(f.sites, site)
		f.hq.AddMirror(site.Realm, true)
	}
}

func (f *fixture) appendEvent(origin *buildtest.Store, streamIndex int) string {
	id := fmt.Sprint("event-", len(f.eventIDs))
	_, err := origin.Append(f.t.Context(), api.StreamAppend{
		Stream: fmt.Sprint(origin.Realm, "/sensor/", streamIndex), ExpectedVersion: api.AnyVersion, Events: []api.NewEvent{{ID: id, Type: "Reading"}},
	})
	require.NoError(f.t, err)
	if origin != f.hq.Store {
		f.hq.UpdateMirror(f.t, origin)
	}
	f.eventIDs = append(f.eventIDs, id)
	return id
}

// appendRound appends one event to each of 8 streams of every realm.
func (f *fixture) appendRound() (ids []string) {
	for streamIndex := range 8 {
		for _, origin := range append([]*buildtest.Store{f.hq.Store}, f.sites...) {
			ids = append(ids, f.appendEvent(origin, streamIndex))
		}
	}
	return ids
}

func (f *fixture) describeGroup() api.GroupStatus {
	status, err := Describe(f.t.Context(), f.hq, groupName)
	require.NoError(f.t, err)
	return status
}

func (f *fixture) loadState() *state {
	loaded, err := openGroup(f.t.Context(), f.hq, groupName, 0)
	require.NoError(f.t, err)
	return &loaded.state
}

// connection is one member's access to the store.
type connection struct {
	api.Store
	isCut, failsStreamReads, losesAnswers atomic.Bool
	callCount                             atomic.Int64
}

var errCut = api.Errorf(api.CodeUnavailable, "injected outage")

func callUnlessCut[Request, Result any](ctx context.Context, c *connection, call func(context.Context, Request) (Result, error), request Request) (none Result, _ error) {
	c.callCount.Add(1)
	if result, err := call(ctx, request); !c.isCut.Load() {
		return result, err
	}
	return none, errCut
}

func (c *connection) ReadEvents(ctx context.Context, request api.ReadEventsRequest) (api.EventPage, error) {
	return callUnlessCut(ctx, c, c.Store.ReadEvents, request)
}

func (c *connection) ReadStream(ctx context.Context, request api.ReadStreamRequest) (api.StreamPage, error) {
	if c.failsStreamReads.Load() {
		return api.StreamPage{}, errCut
	}
	return callUnlessCut(ctx, c, c.Store.ReadStream, request)
}

func (c *connection) Append(ctx context.Context, appends ...api.StreamAppend) ([]api.AppendResult, error) {
	if c.isCut.Load() {
		return nil, errCut
	}
	results, err := c.Store.Append(ctx, appends...)
	if c.losesAnswers.Load() {
		return nil, api.Errorf(api.CodeOutcomeUnknown, "injected loss")
	}
	return results, err
}

// testMember records what it receives, and acknowledges it unless it is blocked.
type testMember struct {
	*Member
	*connection
	mutex     sync.Mutex
	isBlocked bool
	events    []api.Event
	err       error
	hasEnded  bool
}

func (f *fixture) joinGroup() *testMember { return f.joinGroupThrough(f.hq) }

func (f *fixture) joinGroupThrough(store api.Store) *testMember {
	m := &testMember{connection: &connection{Store: store}}
	joined, err := Join(f.t.Context(), m.connection, groupName, f.options)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = joined.Close() })
	m.Member = joined
	return m
}

func (f *fixture) startMember() *testMember { return f.startReading(f.joinGroup()) }

func (f *fixture) startReading(m *testMember) *testMember {
	go func() {
		for page, err := range m.ReadPages(f.t.Context()) {
			m.updateRecord(func() { m.events, m.err = append(m.events, page.Events...), err })
		}
		m.updateRecord(func() { m.hasEnded = true })
	}()
	return m
}

// startMembers returns once each has its shards.
func (f *fixture) startMembers(count int) (members []*testMember) {
	for range count {
		members = append(members, f.startMember())
	}
	time.Sleep(settleTime)
	return members
}

func (m *testMember) updateRecord(change func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	change()
	if !m.isBlocked && len(m.events) > 0 {
		m.Acknowledge(m.events[len(m.events)-1])
	}
}

func (m *testMember) setBlocked(isBlocked bool) { m.updateRecord(func() { m.isBlocked = isBlocked }) }

func (m *testMember) readOutcome() (hasEnded bool, _ error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.hasEnded, m.err
}

// listReceived returns the IDs of the readings that members have received, with repetitions.
func listReceived(members ...*testMember) (ids []string) {
	for _, m := range members {
		m.mutex.Lock()
		for _, event := range slices.DeleteFunc(slices.Clone(m.events), func(event api.Event) bool { return event.Type != "Reading" }) {
			ids = append(ids, event.ID)
		}
		m.mutex.Unlock()
	}
	return ids
}
