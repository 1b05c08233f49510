package machine_test

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/knownissue"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/log/placement"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

// placedRealm has four nodes that mirror site.
type placedRealm struct {
	t         *testing.T
	site      *machinetest.Node
	nodes     map[string]*machinetest.Node
	callCount atomic.Int64
}

// newPlacedRealm returns a realm whose nodes a, b and c hold 1,200 events.
func newPlacedRealm(t *testing.T) *placedRealm {
	return newPlacedRealmOf(t, machinetest.NewRealm(t, "site", 2000))
}

func newPlacedRealmOf(t *testing.T, site *machinetest.Node) *placedRealm {
	r := &placedRealm{t: t, site: site, nodes: map[string]*machinetest.Node{}}
	for _, name := range []string{"a", "b", "c", "d"} {
		r.nodes[name] = machinetest.Open(t, machine.Config{Realm: "hq", Node: name, CallPeers: r.callPeers})
	}
	r.announceCopyset("a", "b", "c")
	r.receiveEvents(1200, "a", "b", "c")
	r.commit(r.encodeWatermark(1200))
	return r
}

func (r *placedRealm) callPeers(nodes placement.Copyset, request []byte) (_ []byte, failures error) {
	r.callCount.Add(1)
	for _, name := range nodes {
		response, err := r.nodes[name].ServeSegmentRequest(request)
		if err == nil {
			return response, nil
		}
		failures = errors.Join(failures, err)
	}
	return nil, failures
}

func (r *placedRealm) readOrigin() machine.Origin {
	origin, _ := r.nodes["a"].View().Origin("site")
	return origin
}

func (r *placedRealm) commit(command []byte) {
	for _, node := range r.nodes {
		node.Commit(command)
		_, _, err := node.ReconcileMirror("site")
		require.NoError(r.t, err)
	}
}

func (r *placedRealm) announceCopyset(nodes ...string) {
	command, err := r.nodes["a"].View().PlanCopysetChanges([]machine.CopysetChange{{Origin: "site", Epoch: r.readOrigin().Placement.Epoch, Nodes: nodes}})
	require.NoError(r.t, err)
	r.commit(command)
}

func (r *placedRealm) encodeWatermark(position api.Position) []byte {
	watermark := r.site.NewWatermark(r.readOrigin(), position)
	watermark.Epoch = r.readOrigin().Placement.Epoch
	return machine.EncodeWatermarks([]machine.Watermark{watermark})
}

type deferredIndexSink struct{ *indexedlog.Log }

func (s deferredIndexSink) AppendBlock(raw []byte, verifyChain bool) error {
	return s.AppendUnindexed(raw, verifyChain)
}

func (r *placedRealm) openLog(name string) *indexedlog.Log {
	log, err := r.nodes[name].MirrorLog("site")
	require.NoError(r.t, err)
	return log
}

func (r *placedRealm) receiveEvents(last api.Position, names ...string) {
	for _, name := range names {
		require.NoError(r.t, machinetest.CopyLog(r.site.OwnLog().EventLog(), deferredIndexSink{r.openLog(name)}, last))
	}
}

func TestStreamReadOutsideTheCopysetTakesOneRequestAndEndsAtTheReadersWatermark(t *testing.T) {
	r := newPlacedRealm(t)
	holderView, outsideView := r.nodes["a"].View(), r.nodes["d"].View()
	r.receiveEvents(2000, "a", "b", "c")
	r.commit(r.encodeWatermark(2000))
	for _, request := range []api.ReadStreamRequest{
		{Stream: "site/sensor-1"}, {Stream: "site/sensor-1", Backward: true, From: new(api.Version(0))}, {Stream: "site/absent"},
	} {
		expected, expectedErr := holderView.ReadStream(request)
		r.callCount.Store(0)
		page, err := outsideView.ReadStream(request)
		require.Equal(t, expectedErr, err)
		require.Equal(t, expected, page)
		require.EqualValues(t, 1, r.callCount.Load())
	}
	require.Zero(t, r.openLog("d").End())
}

func TestSegmentIsSealedOnlyByAWatermarkOfTheNewCopyset(t *testing.T) {
	r := newPlacedRealm(t)
	r.receiveEvents(1300, "a", "b", "c")
	delayed := r.encodeWatermark(1300)
	r.announceCopyset("a", "b", "d")
	r.commit(delayed)
	require.EqualValues(t, 1200, r.readOrigin().Watermark.Position)
	require.Len(t, r.readOrigin().Placement.ListSegments(r.readOrigin().Watermark), 1)
	require.EqualValues(t, 1200, r.openLog("c").End())

	// The new node has shown position 1200, and must not return to an earlier one.
	_, err := r.nodes["d"].View().ReadEvents(api.ReadEventsRequest{Realm: "site", Stale: true})
	require.ErrorIs(t, err, machine.ErrMirrorBehind)

	r.receiveEvents(1300, "d")
	r.commit(r.encodeWatermark(1300))
	require.Equal(t, []placement.Segment{
		{Start: placement.Start{Nodes: []string{"a", "b", "c"}}, End: r.site.ReadMark(1024), IsSealed: true},
		{Start: placement.Start{After: r.site.ReadMark(1024), Nodes: []string{"a", "b", "d"}}, End: r.site.ReadMark(1300)},
	}, r.readOrigin().Placement.ListSegments(r.readOrigin().Watermark))
	require.Equal(t, []eventlog.Range{{First: 1, Last: 1024}}, r.openLog("d").ListAbsent())
	for _, node := range r.nodes {
		require.NoError(t, node.Restore(node.SaveCheckpoint()))
		require.Len(t, node.Replay(api.ReadEventsRequest{Realm: "site"}), 1300)
	}
}

func TestFollowerCopiesTheIndexRunsOfItsPrimary(t *testing.T) {
	r := newPlacedRealm(t)
	request := api.ReadStreamRequest{Stream: "site/sensor-1"}
	expected, err := r.nodes["a"].View().ReadStream(request)
	for hasWorked := true; hasWorked && err == nil; {
		hasWorked, err = r.openLog("a").Maintain()
	}
	for previousEnd := api.Position(1); err == nil && r.openLog("b").IndexEnd() != previousEnd; {
		previousEnd = r.openLog("b").IndexEnd()
		_, err = r.nodes["b"].CopyIndexRun("site")
	}
	require.NoError(t, err)
	require.EqualValues(t, 1024, r.openLog("b").IndexEnd())
	page, err := r.nodes["b"].View().ReadStream(request)
	require.NoError(t, err)
	require.Equal(t, expected, page)
}

func TestFilteredMergedReplayOutsideTheCopysetHasTheMatchesOfAHolder(t *testing.T) {
	r := newPlacedRealm(t)
	for last := api.Position(1201); last <= 1210; last++ {
		for _, node := range r.nodes {
			node.AppendEvents(fmt.Sprint("own-", last), 3)
		}
		r.receiveEvents(last, "a", "b", "c")
		r.commit(r.encodeWatermark(last))
	}
	listMatches := func(name string, request api.ReadEventsRequest) (matches []string) {
		for _, match := range r.nodes[name].Replay(request) {
			matches = append(matches, fmt.Sprint(match.Cursor, match.Stream, match.Position))
		}
		return matches
	}
	for after := api.Cursor(1198); after < 1220; after++ {
		for _, isBackward := range []bool{false, true} {
			request := api.ReadEventsRequest{After: after, Backward: isBackward, Filter: api.Filter{StreamPrefix: "*/sensor-1"}}
			expected := listMatches("a", request)
			require.NotEmpty(t, expected)
			require.Equal(t, expected, listMatches("d", request), "%+v", request)
		}
	}
}

// The readiness of a node is that of a view from up to a minute earlier.
func TestEarlierViewStaysCaughtUpAfterARelocatedSegmentIsDeleted(t *testing.T) {
	r := newPlacedRealm(t)
	r.announceCopyset("a", "b", "d")
	r.receiveEvents(1300, "a", "b", "d")
	r.commit(r.encodeWatermark(1300))
	donor, history := r.nodes["c"], r.nodes["d"].View().Histories()[0]
	earlier, sealed := donor.View(), history.Placement.ListSegments(history.Watermark)[0]
	isComplete, err := r.nodes["d"].FillSegment(history, sealed)
	require.True(t, isComplete, err)
	r.commit(machine.Relocation{LogName: history.LogName(), Previous: sealed, Nodes: []string{"a", "b", "d"}}.Encode())
	r.commit(machine.EncodeDeletionFence())
	_, err = donor.DeleteSurplus()
	require.NoError(t, err)
	require.Zero(t, r.openLog("c").End())

	require.NoError(t, earlier.CheckMirrorsCaughtUp())
}

func TestKnownIssueMirrorMovesWhileEveryNodeOfItsOpenSegmentIsDown(t *testing.T) {
	r := newPlacedRealm(t)
	changes := []machine.CopysetChange{{Origin: "site", Epoch: r.readOrigin().Placement.Epoch, Nodes: []string{"d", "e", "f"}}}
	command, err := r.nodes["d"].View().PlanCopysetChanges(changes)
	require.NoError(t, err)
	require.NotNil(t, command)

	isolated := machinetest.Open(t, machine.Config{Realm: "hq", Node: "d", CallPeers: func(placement.Copyset, []byte) ([]byte, error) {
		return nil, errors.New("no node of the copyset is reachable")
	}})
	isolated.ApplyProposed(r.nodes["d"].Entries...)
	command, _ = isolated.View().PlanCopysetChanges(changes)
	knownissue.ExpectFailure(t, command != nil, "the next segment starts at a block boundary that only the nodes of the open one know")
}
