package consumergroup

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/history"
)

// group reads and changes the state of one group. It is not safe for concurrent use.
type group struct {
	store api.Store
	name  string
	state state
	// history is that of the connected realm, and changes only with a lossless promotion. lastRecord locates the record with state.version.
	history    api.HistoryID
	lastRecord history.Point
	// isRestored is set by joinGroup.
	isRestored bool
	// status was received at statusAt, statusDelay after its request.
	status      api.Status
	statusAt    time.Time
	statusDelay time.Duration
	// probe has found no pending event in the shards of inactive members, last at probedAt.
	probe    *reader
	probedAt time.Time
}

// openGroup loads the group name, which need not exist. Unless expectedHistory is 0, the connected realm must be in that history.
func openGroup(ctx context.Context, store api.Store, name string, expectedHistory api.HistoryID) (*group, error) {
	if err := api.ValidateText("group name", name, api.MaxGroupNameBytes); err != nil {
		return nil, err
	}
	g := &group{store: store, name: name, history: expectedHistory, state: state{version: api.NoStream}}
	return g, g.loadState(ctx)
}

func (g *group) streamName() string { return g.status.Realm + "/" + api.GroupStreamPrefix + g.name }

// readClock may be behind by up to statusDelay.
func (g *group) readClock() realmTime {
	clock, elapsed := g.status.Clock, time.Since(g.statusAt)
	return realmTime{clock.Time.Add(elapsed).UTC(), time.Duration(clock.Age) + elapsed}
}

// listSelectedOrigins returns the realms of the status that filter selects.
func (g *group) listSelectedOrigins(filter api.Filter) []string {
	origins := []string{g.status.Realm}
	for _, mirror := range g.status.Mirrors {
		origins = append(origins, mirror.Realm)
	}
	return slices.DeleteFunc(origins, func(origin string) bool { return !filter.SelectsRealm(origin) })
}

// refreshStatus reuses a recent status unless an eviction may depend on its clock.
func (g *group) refreshStatus(ctx context.Context) error {
	if g.state.settings != nil && time.Since(g.statusAt)+g.statusDelay < min(g.state.renewalInterval(), api.DefaultGroupLease) && !g.state.hasSuspects() {
		return nil
	}
	return g.loadStatus(ctx)
}

func (g *group) loadStatus(ctx context.Context) error {
	requestedAt := time.Now()
	status, err := api.ReadStatus(ctx, g.store, api.StatusRequest{Health: api.HealthOmitted})
	switch {
	case err != nil:
		return err
	case status.Clock.Time.IsZero():
		return api.Errorf(api.CodeUnavailable, "node %s does not have the realm clock yet", status.Node)
	}
	g.status, g.statusAt, g.statusDelay = status, time.Now(), time.Since(requestedAt)
	return nil
}

// loadState applies the records that g lacks, from the last snapshot on. After an error, g.state is unchanged.
func (g *group) loadState(ctx context.Context) error {
	if err := g.refreshStatus(ctx); err != nil {
		return err
	}
	page, err := g.store.ReadStream(ctx, api.ReadStreamRequest{Stream: g.streamName(), Backward: true, Limit: 1})
	if api.CodeOf(err) == api.CodeNotFound {
		page.History, _, err = ReadOwnHistory(ctx, g.store, g.streamName())
	}
	if err == nil {
		err = g.pinHistory(ctx, page.History)
	}
	if err != nil || len(page.Events) == 0 {
		return err
	}
	last, next := &page.Events[0], g.state.clone()
	first := max(last.Version-last.Version%snapshotInterval, next.version+1)
	for events := page.Events; first <= last.Version; first = next.version + 1 {
		if first != events[0].Version {
			missing, err := g.store.ReadStream(ctx, api.ReadStreamRequest{Stream: g.streamName(), From: &first, Limit: int(last.Version - first + 1), History: page.History})
			if err != nil || len(missing.Events) == 0 {
				return cmp.Or[error](err, api.Errorf(api.CodeUnavailable, "stream %q no longer has version %d", g.streamName(), first))
			}
			events = missing.Events
		}
		for index := range events {
			if !next.applyEvent(&events[index]) {
				return api.Errorf(api.CodeFailedPrecondition, "version %d of stream %q is not a valid %s event; use another group name", events[index].Version, g.streamName(), recordEventType)
			}
		}
	}
	g.state, g.lastRecord = next, history.Point{History: last.History, Position: last.Position}
	return nil
}

// pinHistory sets g.history, or returns an error if latest differs from it. A member continues in another history
// only if that has every earlier event, because another process may have created the group again.
func (g *group) pinHistory(ctx context.Context, latest api.HistoryID) error {
	if g.history = cmp.Or(g.history, latest); g.history == latest {
		return nil
	}
	if err := g.loadStatus(ctx); err != nil {
		return err
	}
	if !g.status.Ancestors.IsWhole(g.history) {
		return g.newHistoryError(ctx)
	}
	g.history = latest
	return nil
}

func (g *group) checkExists() error {
	if g.state.settings == nil {
		return api.Errorf(api.CodeNotFound, "realm %q has no group %q", g.status.Realm, g.name)
	}
	return nil
}

// needsReset reports whether the last record precedes a restore. A promotion needs none: a kept
// record follows every own event that it covers, and the sites send their events again.
func (g *group) needsReset() bool {
	_, isPromoted := g.status.Ancestors.Find(g.lastRecord.History)
	return g.lastRecord.History != g.history && !isPromoted
}

// checkUsable refuses a state that precedes a restore of the connected realm, until an operator has chosen where the group continues.
// It names no lost range, because the restore may have removed later records.
func (g *group) checkUsable() error {
	if err := g.checkExists(); err != nil || !g.needsReset() {
		return err
	}
	return api.Errorf(api.CodeFailedPrecondition, "realm %q has another history since the last save of group %q; "+
		"once the applications have discarded their results of lost events, run `realmlog group reset %s --to saved`, or `--to start` if they have discarded all",
		g.status.Realm, g.name, g.name)
}

// updateState applies change to the loaded state and appends the difference, if any. After a version conflict it
// loads the state and repeats. An append with an unknown outcome may still commit, so change must be idempotent.
func (g *group) updateState(ctx context.Context, change func(next *state) error) error {
	for {
		next := g.state.clone()
		if err := change(&next); err != nil {
			return err
		}
		if next.settings != nil {
			next.assignOrigins(g.listSelectedOrigins(next.settings.Filter()))
			next.rebalanceShards()
		}
		if err := g.appendChange(ctx, next); api.CodeOf(err) != api.CodeWrongExpectedVersion {
			return err
		}
		if err := g.loadState(ctx); err != nil {
			return err
		}
	}
}

func (g *group) appendChange(ctx context.Context, next state) error {
	parts, err := encodeChange(&g.state, &next)
	if err != nil || parts == nil {
		return err
	}
	events := make([]api.NewEvent, len(parts))
	for index, data := range parts {
		events[index] = api.NewEvent{ID: api.NewID(), Type: recordEventType, Data: data}
	}
	results, err := g.store.Append(ctx, api.StreamAppend{Stream: g.streamName(), ExpectedVersion: g.state.version, ExpectedHistory: g.history, Events: events})
	if err == nil {
		err = g.pinHistory(ctx, results[0].History)
	}
	if err == nil {
		next.version = results[0].LastVersion
		g.state, g.lastRecord = next, history.Point{History: g.history, Position: results[0].Position}
	}
	return err
}
