package consumergroup

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/log/history"
)

// group reads and changes the state of one group. It is not safe for concurrent use.
type group struct {
	store api.Store
	name  string
	state state
	// history is that of the connected realm, and never changes once it is set. lastRecord locates the record with state.version.
	history    api.HistoryID
	lastRecord history.Point
	// joinHistory is set by joinGroup; see Member.History.
	joinHistory api.HistoryID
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
	status, err := g.store.Status(ctx)
	switch {
	case err != nil:
		return err
	case status.Ready && status.FormatVersion < int(format.V2):
		return api.Errorf(api.CodeFailedPrecondition, "consumer groups need format version %d; upgrade every node of realm %q", format.V2, status.Realm)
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
		page.History, _, err = readOwnHistory(ctx, g.store, g.streamName())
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

// pinHistory sets g.history, or returns an error if latest differs from it. A member must not continue in
// another history even if the group is usable there, because another process may have created it again.
func (g *group) pinHistory(ctx context.Context, latest api.HistoryID) error {
	if g.history = cmp.Or(g.history, latest); g.history == latest {
		return nil
	}
	return g.newHistoryError(ctx, g.history, "in which this member joined", "join again")
}

// checkLastHistory refuses an application that has last read in another history than g.history or before a passed loss, unless lastRead is not specific.
// The records of the group cannot show that: a second restore keeps none of the history in between, and another member may have reset the group.
func (g *group) checkLastHistory(ctx context.Context, lastRead api.HistoryID) error {
	if err := g.checkPassedLosses(lastRead); err != nil || !history.IsSpecific(lastRead) || history.RemoveBranch(lastRead) == g.history {
		return err
	}
	return g.newHistoryError(ctx, history.RemoveBranch(lastRead), "in which this application has last read", formatHistoryAdvice(g.history))
}

// newHistoryError returns the refusal of a member that has read in the history earlier. The message has relation and lastStep.
func (g *group) newHistoryError(ctx context.Context, earlier api.HistoryID, relation, lastStep string) error {
	first, err := FindFirstLostPosition(ctx, g.store, g.streamName(), earlier)
	if err != nil {
		return err
	}
	advice := "discard what was derived from those"
	if first == 1 {
		// The saved tokens may be of a history that this member has never read.
		advice = fmt.Sprintf("discard all that was derived, run `realmlog group reset %s --to start` if the group still exists", g.name)
	}
	refusal := api.Errorf(api.CodeFailedPrecondition, "realm %q has another history than %s, %s group %q, so it may have processed lost events; %s, then %s",
		g.status.Realm, earlier, relation, g.name, advice, lastStep)
	refusal.Lost = &api.LostRange{Realm: g.status.Realm, First: first}
	return refusal
}

func (g *group) checkExists() error {
	if g.state.settings == nil {
		return api.Errorf(api.CodeNotFound, "realm %q has no group %q", g.status.Realm, g.name)
	}
	return nil
}

// checkUsable refuses a state that precedes a restore of the connected realm. The restore may have
// removed later records, so the group cannot know whether it has processed lost events. The range assumes a single restore.
func (g *group) checkUsable() error {
	if err := g.checkExists(); err != nil || g.lastRecord.History == g.history {
		return err
	}
	refusal := api.Errorf(api.CodeFailedPrecondition, "realm %q has another history since the last save of group %q, which may have processed lost events after its saved tokens; "+
		"discard what was derived from those, then run `realmlog group reset %s --to saved`; "+
		"if the realm was restored more than once, more may be lost: first join with the history of the last run (--history)", g.status.Realm, g.name, g.name)
	refusal.Lost = &api.LostRange{Realm: g.status.Realm, First: g.lastRecord.Position + 1}
	return refusal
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
	data, err := encodeChange(&g.state, &next)
	if data == nil {
		return err
	}
	results, err := g.store.Append(ctx, api.StreamAppend{
		Stream: g.streamName(), ExpectedVersion: g.state.version, ExpectedHistory: g.history,
		Events: []api.NewEvent{{ID: api.NewID(), Type: recordEventType, Data: data}},
	})
	if err == nil {
		err = g.pinHistory(ctx, results[0].History)
	}
	if err == nil {
		next.version = results[0].LastVersion
		g.state, g.lastRecord = next, history.Point{History: g.history, Position: results[0].Position}
	}
	return err
}
