package system

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
	"github.com/kolvana/realmlog/test/simulation"
)

// servePermitRequest answers on any node of headquarters, whatever it has applied, and ends the permit at a random object.
func (s *server) servePermitRequest(request []byte) ([]byte, error) {
	headquarters := s.realms[0]
	node := simulation.DrawItem(s.Scheduler, headquarters.Nodes...)
	if !node.IsResponsive() || !node.Status().Confirmed || s.DrawBool(0.1) {
		return nil, errConnectionClosed
	}
	issuer := machinetest.NewPermitIssuer(headquarters.servers[node].View())
	issuer.RunRead = func(_ int, read func() error) error {
		if s.DrawBool(0.1) {
			return context.DeadlineExceeded
		}
		return read()
	}
	return issuer.ServeRequest(context.Background(), s.realm.name, request, func(string) (bool, error) { return false, nil })
}

// planPermittedFloor returns the limit of a site with a budget of nothing.
func (s *server) planPermittedFloor() api.Position {
	view := s.View()
	if !s.realm.exceedsBudget {
		return 0
	}
	plan, err := machinetest.NewFloorPlanner(view).PlanFloors(view)
	if err != nil {
		s.counts["permits/refused"]++
	}
	s.requireOtherCopy(eventlog.Range{First: view.Floor().Position + 1, Last: plan.Limits[s.realm.name]})
	return plan.Limits[s.realm.name]
}

// requireOtherCopy is the invariant that a site never deletes a last copy: what headquarters has released is in the object store.
func (s *server) requireOtherCopy(deleted eventlog.Range) {
	headquarters, logName := s.realms[0], machine.Origin{Realm: s.realm.name}.LogName()
	defer headquarters.suspendStoreFailures()()
	deleted.Last = min(deleted.Last, headquarters.releasedEnds[logName])
	for position := deleted.First; position <= deleted.Last; {
		end := headquarters.findStoredSegmentEnd(logName, position)
		if end == 0 {
			s.Failf("retention: node %s deletes position %d, which headquarters has released and its archive lacks", s.node.Name, position)
			return
		}
		s.counts["permits/released_segments"]++
		position = end + 1
	}
}

// findStoredSegmentEnd returns the end of the object that the catalog of any node has for position, or 0 if the store lacks it.
func (r *realm) findStoredSegmentEnd(logName string, position api.Position) api.Position {
	for _, node := range r.Nodes {
		if !node.IsResponsive() || r.servers[node].View().ArchivedLog(logName).Catalog.End.Position < position {
			continue
		}
		segment, err := r.newArchiveReader().FindSegment(r.servers[node].View().ArchivedLog(logName).Catalog, position)
		if err == nil && len(r.listObjectKeys(segment.Key)) > 0 {
			return segment.End.Position
		}
	}
	return 0
}

func (f *fleet) setBudgetsExceeded(isExceeded bool) {
	for _, site := range f.realms[1:] {
		site.exceedsBudget = isExceeded
	}
}

func (f *fleet) sumSiteFloors() (sum api.Position) {
	for _, site := range f.realms[1:] {
		sum += site.findLeaderView().Floor().Position
	}
	return sum
}

func TestSitesNeverDeleteALastCopy(t *testing.T) {
	faults := map[string]func(r *realm) (inject func()){
		"loss":            func(r *realm) func() { return r.loseArchive },
		"lagging replica": (*realm).startLaggingReplica,
		"stall": func(r *realm) func() {
			return func() { r.loseArchive(); r.stallArchive(8 * time.Second) }
		},
	}
	for name, prepareFault := range faults {
		t.Run(name, func(t *testing.T) {
			simulation.RunSeeds(t, 2, func(t *testing.T, seed uint64) {
				r, _ := startArchivedLoad(t, seed, func(site *realm) {
					site.enableRetention()
					site.needsPermits = true
				})
				f := r.fleet
				f.setBudgetsExceeded(true)
				r.waitUntil("a site has deleted events", func() bool { return f.sumSiteFloors() > 0 })
				// Headquarters releases what the sites still have.
				f.setBudgetsExceeded(false)
				injectFault := prepareFault(r)
				r.runNodeFaults(10 * time.Second)
				r.requireDeletionContinues()
				injectFault()
				f.setBudgetsExceeded(true)
				f.RunFor(5 * time.Second)
				r.runNodeFaults(5 * time.Second)
				f.stopOnViolation()
				require.Positive(t, f.counts["permits/refused"])
			})
		})
	}
}
