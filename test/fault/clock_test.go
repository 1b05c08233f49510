package fault

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/test/checker"
	"github.com/kolvana/realmlog/test/checker/traffic"
)

const year = 365 * 24 * time.Hour

// tickJob has a tick every second. No worker has its label, so it adds no runs to the history.
var tickJob = api.Job{
	Name: "tick", Partition: "tick/{time}", Command: []string{"true"}, Labels: []string{"absent"},
	Schedule: &api.Schedule{Cron: "@every 1s", Partition: "tick/%Y-%m-%dT%H:%M:%S", CatchUp: 10_000, TTL: api.Duration(time.Millisecond)},
}

// stepClock gives one node a wrong clock, independently of its other faults.
func (r realmInjector) stepClock(ctx context.Context, random *rand.Rand) error {
	node := traffic.ChooseItem(random, r.realm.Nodes...)
	offset := traffic.ChooseItem[time.Duration](random, -1, 1) * traffic.ChooseItem(random, time.Minute, time.Hour, year)
	defer r.beginFault(checker.Fault{FailsNoNode: true}, "node %s: clock offset %v", node.Name, offset)()
	if err := setClocks(ctx, offset, node); err != nil {
		return err
	}
	r.sleepWithinRun(ctx, chooseDuration(random, 15*r.faultInterval))
	return setClocks(ctx, 0, node)
}

// withWrongClocks runs an episode that keeps the majority while all clocks of the realm have one error, if the plan has classClock.
func (r realmInjector) withWrongClocks(episode faultSource) faultSource {
	if !r.hasClass(classClock) || r.minoritySize() == 0 {
		return episode
	}
	return func(ctx context.Context, random *rand.Rand) error {
		offset := traffic.ChooseItem(r.clockRandom, 0, 8*time.Hour, -8*time.Hour, year, -time.Since(time.Unix(0, 0)).Truncate(time.Hour))
		if offset == 0 {
			return episode(ctx, random)
		}
		defer r.beginFault(checker.Fault{FailsNoNode: true}, "realm %s: all clocks have offset %v", r.realm.Name, offset)()
		if err := setClocks(ctx, offset, r.realm.Nodes...); err != nil {
			return err
		}
		return errors.Join(episode(ctx, random), setClocks(ctx, 0, r.realm.Nodes...))
	}
}

func setClocks(ctx context.Context, offset time.Duration, nodes ...*fleet.Node) (err error) {
	for _, node := range nodes {
		err = errors.Join(err, node.SetClock(ctx, fleet.ClockSettings{OffsetMilliseconds: offset.Milliseconds()}))
	}
	return err
}

// runWithSchedules calls injectFaults. If the plan has classClock, every realm has tickJob meanwhile.
func (i *injector) runWithSchedules(injectFaults func() error) error {
	if !i.hasClass(classClock) {
		return injectFaults()
	}
	if err := i.pollEachRealm(func(ctx context.Context, _ string, connection *client.Client) error {
		_, err := connection.ApplyJobs(ctx, api.ApplyJobsRequest{Jobs: []api.Job{tickJob}})
		return err
	}); err != nil {
		return err
	}
	if err := injectFaults(); err != nil {
		return err
	}
	end := time.Now()
	return i.pollEachRealm(func(ctx context.Context, realm string, connection *client.Client) error {
		if err := checkTicks(ctx, connection, realm, end); err != nil {
			return err
		}
		_, err := connection.DeleteJob(ctx, api.JobRequest{Name: tickJob.Name})
		return err
	})
}

func (i *injector) pollEachRealm(attempt func(ctx context.Context, realm string, connection *client.Client) error) error {
	return callWithTimeout(i.t.Context(), i.settleTimeout, func(ctx context.Context) (err error) {
		for _, realm := range i.local.Realms() {
			connection := i.local.NewClient(realm.Name)
			err = errors.Join(err, fleet.Poll(ctx, func() error { return attempt(ctx, realm.Name, connection) }))
		}
		return err
	})
}

// checkTicks requires that the ticks of tickJob have fired in sequence until end, and none before its time.
func checkTicks(ctx context.Context, store api.Store, realm string, end time.Time) error {
	var last time.Time
	request := api.ReadEventsRequest{Realm: realm, Filter: api.Filter{StreamPrefix: model.KindSchedule.Stream(realm, tickJob.Name)}}
	for event, err := range api.ReplayEvents(ctx, store, request) {
		fired, decodeErr := model.Decode[model.ScheduleFired](event)
		switch {
		case err != nil || decodeErr != nil:
			return errors.Join(err, decodeErr)
		case fired.Tick.After(time.Now()) || !last.IsZero() && fired.Tick.Sub(last) != time.Second:
			return fmt.Errorf("realm %s fired the tick %v after %v, with commit time %v", realm, fired.Tick, last, event.Time)
		}
		last = fired.Tick
	}
	if last.Before(end) {
		return fmt.Errorf("realm %s has fired no tick after %v", realm, last)
	}
	return nil
}
