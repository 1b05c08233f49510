package fault

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	mathrand "math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
	"github.com/kolvana/realmlog/internal/log/history"
	"github.com/kolvana/realmlog/test/checker"
	"github.com/kolvana/realmlog/test/checker/traffic"
	"github.com/kolvana/realmlog/test/harness"
)

// Causes of a promotion.
const (
	afterKill      = "after headquarters was killed"
	afterPartition = "while headquarters still reaches the sites"
	asPlanned      = "as planned"
)

// The backlog of a site needs about 4 s on its link.
const (
	backlogEventCount    = 250
	backlogEventBytes    = 2000
	backlogMbitPerSecond = 1
)

func TestPromisesHoldAcrossPromotions(t *testing.T) {
	t.Parallel()
	p := newShortPlan(1, harness.Shape{Sites: 2, Nodes: 1, HQNodes: 3, Workers: 1}, classPromotion, classKill)
	p.duration, p.OperationsPerSecond, p.BuildRequestsPerSecond, p.hasGroupsAndPositions = 10*time.Second, 20, 1, true
	requireCounts(t, p, "promotions", "chain_append/ok", "chain_append/lost", "grpc_token:received_events", "consumer:received_events", "copied_outputs")
}

// switcher exchanges the roles of the two data centres.
type switcher struct {
	*operator
	primary, standby *fleet.Realm
	dataCentreLink   *linkproxy.Link
	// lastSite has a backlog during some promotions.
	lastSite *fleet.Realm
}

// newPromotionSource returns a source that promotes once for each cause, so the old headquarters returns and is promoted again.
func (i *injector) newPromotionSource() faultSource {
	s := &switcher{
		operator: &operator{injector: i}, primary: i.local.Realm(fleet.HQ), standby: i.local.Realm(fleet.Standby),
		dataCentreLink: i.local.Link(fleet.Standby), lastSite: i.local.Sites()[i.Sites-1],
	}
	return func(ctx context.Context, random *mathrand.Rand) error {
		for index, cause := range shuffleItems(random, []string{afterKill, afterPartition, asPlanned}) {
			hasBacklog := index == 0 || random.IntN(2) == 0
			if err := callWithTimeout(ctx, i.settleTimeout, func(ctx context.Context) error { return s.switchRoles(ctx, random, cause, hasBacklog) }); err != nil {
				return fmt.Errorf("promote the nodes of %s %s: %w", s.standby.Name, cause, err)
			}
			s.primary, s.standby = s.standby, s.primary
			sleepRandomly(ctx, random, 100*time.Millisecond, 3*time.Second)
		}
		return nil
	}
}

func (s *switcher) switchRoles(ctx context.Context, random *mathrand.Rand, cause string, hasBacklog bool) error {
	defer s.lockRealm(s.local.Realm(fleet.HQ))()
	defer s.lockRealm(s.local.Realm(fleet.Standby))()
	record, err := s.waitForStandby(ctx)
	if err != nil {
		return err
	}
	defer s.beginFault(checker.Fault{RealmWithoutMajority: fleet.HQ}, "realm hq: promote the nodes of %s %s (backlog: %t)", s.standby.Name, cause, hasBacklog)()
	if hasBacklog {
		if err := s.appendBacklog(ctx); err != nil {
			return err
		}
	}
	if cause == asPlanned {
		record.RequiredPosition = math.MaxUint64
	} else if err := errors.Join(s.dataCentreLink.SetState(linkproxy.StateCut), s.session.WaitForAcknowledgement(ctx, fleet.HQ)); err != nil {
		return err
	}
	err = s.session.SwitchDataCentres(func() error {
		for _, worker := range slices.Concat(s.primary.Workers, s.standby.Workers) {
			worker.Kill()
		}
		return errors.Join(s.lastSite.Uplink().SetState(linkproxy.StateUp), s.promote(ctx, random, cause))
	})
	for _, worker := range s.standby.Workers {
		err = errors.Join(err, worker.Start())
	}
	err = errors.Join(err, s.returnAsStandby(ctx, random, cause), s.lastSite.Uplink().SetSettings(linkproxy.Settings{}))
	record.End = s.session.Elapsed()
	s.session.RecordRestore(record)
	return err
}

// waitForStandby returns the record of a promotion that must keep what headquarters has now.
func (s *switcher) waitForStandby(ctx context.Context) (record checker.Restore, _ error) {
	record = checker.Restore{Realm: fleet.HQ, Start: s.session.Elapsed()}
	var latest api.Event
	err := fleet.Poll(ctx, func() (err error) {
		latest, err = s.readLastOwnEvent(ctx, s.primary, 0)
		return err
	})
	record.RequiredPosition, record.EndedHistory = latest.Position, history.RemoveBranch(latest.History)
	return record, errors.Join(err, fleet.Poll(ctx, func() error {
		mirrored, err := s.readLastOwnEvent(ctx, s.standby, latest.Position)
		if err == nil && history.RemoveBranch(mirrored.History) != record.EndedHistory {
			err = fmt.Errorf("the standby has history %s, expected %s", mirrored.History, latest.History)
		}
		return err
	}))
}

// readLastOwnEvent returns the last event of headquarters at dataCentre. It has a new client, because a client keeps to the realm of its first answer.
func (s *switcher) readLastOwnEvent(ctx context.Context, dataCentre *fleet.Realm, minPosition api.Position) (last api.Event, _ error) {
	store, err := client.New(client.Config{Endpoints: dataCentre.Endpoints()})
	if err != nil {
		return last, err
	}
	defer store.Close()
	page, err := store.ReadEvents(ctx, api.ReadEventsRequest{Realm: fleet.HQ, Backward: true, Limit: 1})
	if err != nil || len(page.Events) == 0 || page.Events[0].Position < minPosition {
		return last, errors.Join(err, fmt.Errorf("the nodes of %s lack position %d", dataCentre.Name, minPosition))
	}
	return page.Events[0], nil
}

// appendBacklog leaves the uplink of lastSite cut and slow.
func (s *switcher) appendBacklog(ctx context.Context) error {
	part := api.StreamAppend{Stream: s.lastSite.Name + "/backlog", ExpectedVersion: api.AnyVersion}
	for range backlogEventCount {
		data := make([]byte, backlogEventBytes)
		_, _ = rand.Read(data)
		part.Events = append(part.Events, api.NewEvent{ID: rand.Text(), Type: "Filler", Data: data, Binary: true})
	}
	store, err := client.New(client.Config{Endpoints: s.lastSite.Endpoints()})
	if err != nil {
		return err
	}
	defer store.Close()
	err = s.lastSite.Uplink().SetSettings(linkproxy.Settings{State: linkproxy.StateCut, UploadMbitPerSecond: backlogMbitPerSecond})
	return errors.Join(err, fleet.Poll(ctx, func() error {
		_, err := store.Append(ctx, part)
		return err
	}))
}

// promote repeats the command until it succeeds. After a kill of headquarters it may also kill nodes of the standby.
func (s *switcher) promote(ctx context.Context, random *mathrand.Rand, cause string) error {
	var flags []string
	if cause == asPlanned {
		flags = []string{"--planned"}
	}
	steps := []func() error{func() error {
		return fleet.Poll(ctx, func() error {
			_, err := s.standby.Promote(ctx, flags...)
			return err
		})
	}}
	// The catch-up begins meanwhile.
	sleepRandomly(ctx, random, 3*time.Second)
	if cause == afterKill {
		if err := killNodes(s.primary.Nodes...); err != nil {
			return err
		}
		killRandom := traffic.DeriveRandom(random)
		steps = append(steps, func() error { return s.restartRandomNodes(ctx, killRandom, s.standby) })
	}
	return errors.Join(runConcurrently(steps), waitForRealm(ctx, s.standby, fleet.HQ))
}

// returnAsStandby heals the link between the data centres only after a site has fenced the old headquarters.
func (s *switcher) returnAsStandby(ctx context.Context, random *mathrand.Rand, cause string) (err error) {
	if cause == afterKill {
		err = s.session.WaitForAcknowledgement(ctx, fleet.HQ)
		sleepRandomly(ctx, random, 3*time.Second)
		for _, node := range s.primary.Nodes {
			err = errors.Join(err, node.Start())
		}
	}
	return errors.Join(err, waitForRealm(ctx, s.primary, fleet.Standby), s.dataCentreLink.SetState(linkproxy.StateUp))
}

func waitForRealm(ctx context.Context, dataCentre *fleet.Realm, expected string) error {
	return waitForNodes(ctx, dataCentre, func(status api.Status) error {
		if status.Realm != expected {
			return fmt.Errorf("node %s serves realm %s, expected %s", status.Node, status.Realm, expected)
		}
		return fleet.CheckReady(status)
	})
}
