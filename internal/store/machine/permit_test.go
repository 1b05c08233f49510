package machine_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/archive"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/log/placement"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

type callFunc = func(request []byte) ([]byte, error)

// permitFleet is a headquarters with an archive, and a site that dials it.
type permitFleet struct {
	*archivedRealm
	// issuer has the fields of the issuer of headquarters, except for View.
	issuer     machine.PermitIssuer
	callUplink callFunc
	isFiltered bool
}

func openLinkedRealm(t *testing.T, realm string, callUplink callFunc) *machinetest.Node {
	node := machinetest.Open(t, machine.Config{
		Realm: realm, Resources: indexedlog.NewResources(indexedlog.ResourceOptions{SegmentBytes: 1}), CallUplink: callUplink,
		CallPeers: func(placement.Copyset, []byte) ([]byte, error) { return nil, errors.New("no peers") },
	})
	node.Commit()
	return node
}

// newPermitFleet returns a fleet whose site has 4,000 events, all of which are archived.
func newPermitFleet(t *testing.T) *permitFleet {
	f := &permitFleet{archivedRealm: newArchivedRealm(t), issuer: machinetest.NewPermitIssuer(nil)}
	f.callUplink = f.serveAs("site")
	f.site = openLinkedRealm(t, "site", func(request []byte) ([]byte, error) { return f.callUplink(request) })
	f.appendAtSite("event", 3999)
	f.archiveSite()
	return f
}

// appendAtSite uses small appends, because a file is sealed only between two of them.
func (f *permitFleet) appendAtSite(idPrefix string, eventCount int) {
	for ; eventCount > 0; eventCount -= 250 {
		f.site.AppendEvents(idPrefix, min(eventCount, 250))
	}
}

func (f *permitFleet) archiveSite() {
	f.Mirror(f.site, f.site.View().Position())
	f.Commit(f.uploadView())
}

// releaseAll deletes the archived events from the disk of headquarters.
func (f *permitFleet) releaseAll() {
	f.AppendEvents("upload", 1)
	f.mirrorAndDelete(0)
}

func (f *permitFleet) serveAs(remote string) callFunc {
	return func(request []byte) ([]byte, error) {
		f.issuer.View = f.View()
		return f.issuer.ServeRequest(f.t.Context(), remote, request, func(string) (bool, error) { return f.isFiltered, nil })
	}
}

func (f *permitFleet) requireLimit(expected api.Position) machine.FloorPlan {
	plan, err := machinetest.NewFloorPlanner(f.site.View()).PlanFloors(f.site.View())
	require.NoError(f.t, err)
	require.Equal(f.t, expected, plan.Limits["site"])
	return plan
}

func (f *permitFleet) requireRefusal(expectedLimit api.Position) {
	plan, err := machinetest.NewFloorPlanner(f.site.View()).PlanFloors(f.site.View())
	require.ErrorIs(f.t, err, machine.ErrNoPermit)
	require.Equal(f.t, expectedLimit, plan.Limits["site"])
}

func (f *permitFleet) findSealedEnd() api.Position {
	files := f.site.OwnLog().EventLog().ListSealedFiles()
	return files[len(files)-1].Last
}

// deleteSegment deletes the object with position, and returns the position before it.
func (f *permitFleet) deleteSegment(position api.Position) api.Position {
	segment, err := archive.NewReader(f.t.Context(), archive.ReaderConfig{Store: f.objects}).FindSegment(f.View().ArchivedLog("site.0").Catalog, position)
	require.NoError(f.t, err)
	require.NoError(f.t, f.objects.Delete(f.t.Context(), segment.Key))
	return segment.After.Position
}

func TestSiteDeletesOnlyWhatIsArchived(t *testing.T) {
	f := newPermitFleet(t)
	f.requireLimit(f.findSealedEnd())
	f.appendAtSite("later", 2000)
	f.Mirror(f.site, 6000)
	f.requireLimit(4000)
}

func TestCutOffSiteDeletesNothingThatWasOnceReportedAsArchived(t *testing.T) {
	f := newPermitFleet(t)
	f.site.Commit(machine.EncodeUpstreamArchived(f.site.ReadMark(4000)))
	f.callUplink = func([]byte) ([]byte, error) { return nil, machine.ErrNoUplink }
	f.requireRefusal(0)
}

func TestPermitEndsBeforeASegmentThatOnlyTheSiteHas(t *testing.T) {
	f := newPermitFleet(t)
	f.releaseAll()
	end := f.deleteSegment(2000)
	require.Positive(t, end)
	f.requireRefusal(end)
}

func TestPermitCoversAMissingSegmentOnceHeadquartersHasUploadedItAgain(t *testing.T) {
	f := newPermitFleet(t)
	f.deleteSegment(2000)
	f.requireLimit(f.findSealedEnd())
	f.releaseAll()
	f.requireLimit(f.findSealedEnd())
}

func TestPermitEndsBeforeAMissingPiece(t *testing.T) {
	f := newPermitFleet(t)
	f.appendAtSite("later", 2000)
	for object, err := range f.objects.List(t.Context(), "", "") {
		require.NoError(t, err)
		if strings.Contains(object.Key, "/temporary/") && strings.HasSuffix(object.Key, ".events") {
			require.NoError(t, f.objects.Delete(t.Context(), object.Key))
		}
	}
	f.requireRefusal(f.View().ArchivedLog("site.0").Catalog.End.Position)
}

func TestPartialPermitsAreJoined(t *testing.T) {
	f, requestCount := newPermitFleet(t), 0
	f.callUplink = func(request []byte) ([]byte, error) {
		requestCount++
		readCount := 0
		f.issuer.RunRead = func(_ int, read func() error) error {
			if readCount++; readCount > 1 {
				return errors.New("timeout")
			}
			return read()
		}
		return f.serveAs("site")(request)
	}
	f.requireLimit(f.findSealedEnd())
	require.Greater(t, requestCount, 2)
}

func TestPermitForOtherEventsOfTheSameRealmDeletesNothing(t *testing.T) {
	f := newPermitFleet(t)
	f.site = openLinkedRealm(t, "site", f.callUplink)
	f.appendAtSite("other", 3999)
	f.requireRefusal(0)
}

func TestAgeCountsFromTheUploadWhateverTheClocksAndLaterAppends(t *testing.T) {
	f := newPermitFleet(t)
	planner := machinetest.NewFloorPlanner(f.site.View())
	planner.MaxAge, planner.MeasureExcess = time.Hour, func() int64 { return 0 }
	planLimit := func(age time.Duration) api.Position {
		f.issuer.ArchiveAge = f.View().ArchiveAge() + age
		plan, err := planner.PlanFloors(f.site.View())
		require.NoError(t, err)
		return plan.Limits["site"]
	}
	f.issuer.Now = machinetest.StartTime.AddDate(1, 0, 0)
	require.Zero(t, planLimit(time.Hour-time.Second))
	require.Equal(t, f.findSealedEnd(), planLimit(time.Hour))
}

func TestLogWithTheMostExpiredEventsGetsTheFirstRequestForAPermit(t *testing.T) {
	f := newPermitFleet(t)
	require.NoError(t, f.site.RaiseFloor(2048))
	standby := openLinkedRealm(t, "standby", nil)
	standby.Mirror(f.site, f.site.View().Position())
	for _, expectedOrigin := range []string{"site", "standby"} {
		var origins []string
		planner := machinetest.NewFloorPlanner(standby.View())
		planner.MaxAge, planner.MeasureExcess = time.Hour, func() int64 { return 0 }
		planner.ObtainPermit = func(request machine.PermitRequest) (machine.Permit, error) {
			origins = append(origins, request.Origin)
			return machine.Permit{}, machine.ErrNoUplink
		}
		_, err := planner.PlanFloors(standby.View())
		require.ErrorIs(t, err, machine.ErrNoPermit)
		require.Equal(t, expectedOrigin, origins[0])
		for range 24 {
			standby.AppendEvents(expectedOrigin, 250)
		}
	}
}

func TestNewUUIDIsAcceptedAfterADeletionDuringAClockErrorOfTheSite(t *testing.T) {
	// The clocks of the site have stepped from correctTime to its commit times, and return after the deletion.
	f, correctTime := newPermitFleet(t), machinetest.StartTime.Add(-time.Hour)
	stored := []string{formatDatedID(correctTime, 1), formatDatedID(machinetest.StartTime, 1)}
	for _, id := range stored {
		require.Empty(t, tryAppend(f.site, "site/a", id, false))
	}
	f.appendAtSite("later", 2000)
	f.archiveSite()
	f.issuer.Now = correctTime.Add(time.Second)
	require.NoError(t, f.site.ApplyFloorPlan(f.requireLimit(f.findSealedEnd())))
	require.Empty(t, tryAppend(f.site, "site/a", formatDatedID(correctTime.Add(time.Minute), 1), false))
	for _, id := range stored {
		require.Equal(t, api.CodeEventIDExpired, tryAppend(f.site, "site/a", id, false))
	}
}

func TestRelayForwardsTheRequestsForAMirrorButNotForTheRequestersOwnLog(t *testing.T) {
	f := newPermitFleet(t)
	relay := openLinkedRealm(t, "relay", f.serveAs("relay"))
	callRelay := func(remote string) callFunc {
		return func(request []byte) ([]byte, error) {
			return machinetest.NewPermitIssuer(relay.View()).ServeRequest(t.Context(), remote, request, func(string) (bool, error) { return false, nil })
		}
	}
	f.callUplink = callRelay("site")
	f.requireRefusal(0)

	standby := openLinkedRealm(t, "standby", callRelay("standby"))
	require.NoError(t, f.site.RaiseFloor(2048))
	standby.Mirror(f.site, f.site.View().Position())
	plan, err := machinetest.NewFloorPlanner(standby.View()).PlanFloors(standby.View())
	require.NoError(t, err)
	require.Equal(t, map[string]api.Position{"site.0": 2048}, plan.Limits)

	f.releaseAll()
	f.deleteSegment(1)
	plan, err = machinetest.NewFloorPlanner(standby.View()).PlanFloors(standby.View())
	require.ErrorIs(t, err, machine.ErrNoPermit, "the standby has the last copy of what the origin has deleted")
	require.Nil(t, plan.Limits)
}

func TestRequestAmongRealmsThatDialEachOtherEnds(t *testing.T) {
	var node *machinetest.Node
	node = openLinkedRealm(t, "site", func(request []byte) ([]byte, error) {
		return machinetest.NewPermitIssuer(node.View()).ServeRequest(t.Context(), "other", request, func(string) (bool, error) { return false, nil })
	})
	_, err := machinetest.NewPermitIssuer(node.View()).ObtainPermit(t.Context(), machine.PermitRequest{Origin: "hq", Limit: 1})
	require.ErrorContains(t, err, "does not archive")
}

func TestPermitForAFilteredCopyHasNoChainHash(t *testing.T) {
	f := newPermitFleet(t)
	f.isFiltered = true
	permit, err := machinetest.NewPermitIssuer(f.site.View()).ObtainPermit(t.Context(), machine.PermitRequest{Origin: "hq", Limit: 1})
	require.NoError(t, err)
	require.Equal(t, event.Mark{Position: 1}, permit.End)
}
