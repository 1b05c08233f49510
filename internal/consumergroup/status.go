package consumergroup

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/history"
)

// List returns the status of each group of the connected realm, by name. After an error it returns those so far.
func List(ctx context.Context, store api.Store) ([]api.GroupStatus, error) {
	statuses := []api.GroupStatus{}
	status, err := api.ReadStatus(ctx, store, api.StatusRequest{Brief: true})
	request := api.ListStreamsRequest{Prefix: status.Realm + "/" + api.GroupStreamPrefix}
	for list := (api.StreamList{}); err == nil && !list.End; {
		list, err = store.ListStreams(ctx, request)
		for _, stream := range list.Streams {
			request.After = stream.Stream
			described, err := Describe(ctx, store, strings.TrimPrefix(stream.Stream, request.Prefix))
			switch api.CodeOf(err) {
			case "":
				statuses = append(statuses, described)
			case api.CodeNotFound, api.CodeFailedPrecondition, api.CodeInvalidArgument: // The group is deleted, or the stream is not one.
			default:
				return statuses, err
			}
		}
	}
	return statuses, err
}

// Describe returns the members and the lag of the group name.
func Describe(ctx context.Context, store api.Store, name string) (api.GroupStatus, error) {
	g, err := openExistingGroup(ctx, store, name)
	if err != nil {
		return api.GroupStatus{}, err
	}
	// A group without members does not assign new origins, whose events are pending too.
	g.state.assignOrigins(g.listSelectedOrigins(g.state.settings.Filter()))
	return g.describeState(ctx, &g.state, g.checkUsable())
}

func openExistingGroup(ctx context.Context, store api.Store, name string) (*group, error) {
	g, err := openGroup(ctx, store, name, 0)
	if err != nil {
		return nil, err
	}
	return g, g.checkExists()
}

// describeState reports refusal, unless it is nil, as the error of each member.
func (g *group) describeState(ctx context.Context, s *state, refusal error) (api.GroupStatus, error) {
	status, groupLags := api.GroupStatus{Name: g.name, Settings: *s.settings, Members: []api.GroupMemberStatus{}}, map[string]uint64{}
	ids := slices.Sorted(maps.Keys(s.members))
	if len(s.listShards("")) > 0 {
		ids = append(ids, "")
	}
	for _, id := range ids {
		member := api.GroupMemberStatus{ID: id, Shards: s.listShards(id), RenewedAt: s.members[id].RenewedAt}
		member.Origins = s.listOrigins(member.Shards...)
		err := refusal
		if err == nil {
			member.GroupLag, err = g.measureLag(ctx, newReader(s, member.Shards), groupLags)
		}
		if code := api.CodeOf(err); code == api.CodeFailedPrecondition || code == api.CodeEventsDeleted {
			member.Error = api.AsError(err, api.CodeInternal)
		} else if err != nil {
			return status, err
		}
		status.Members = append(status.Members, member)
		status.LagSeconds = max(status.LagSeconds, member.LagSeconds)
		status.Rebalancing = status.Rebalancing || id != "" && s.mayGainShards(id)
	}
	for _, eventCount := range groupLags {
		status.LagEvents += eventCount
	}
	return status, nil
}

// measureLag also raises groupLags to the lag of opened in each origin.
func (g *group) measureLag(ctx context.Context, opened *reader, groupLags map[string]uint64) (lag api.GroupLag, _ error) {
	if err := opened.checkStarts(ctx, g.store); err != nil {
		return lag, err
	}
	start, saved, filter := opened.request, decodeToken(opened.request.Token), opened.request.Filter
	pending, err := opened.findPending(ctx, g.store)
	if err == nil && len(pending.Events) == 0 && !pending.End {
		// The member has yet to examine the events of other shards, so the first of those counts.
		pending, err = g.store.ReadEvents(ctx, start)
	}
	if len(pending.Events) == 0 {
		return lag, err
	}
	lag.LagSeconds = max(g.readClock().Sub(pending.Events[0].Time).Seconds(), 0)
	before, err := readStartToken(ctx, g.store, api.ReadEventsRequest{Filter: filter, After: pending.Events[0].Cursor, History: pending.History})
	if err != nil {
		return lag, err
	}
	first := history.NewPoint(&pending.Events[0])
	first.Position--
	before.SetPoint(first)
	head, err := g.readHeadToken(ctx, filter)
	for _, end := range head.Points {
		passed := max(before.FindPoint(end.Realm).Position, saved.FindPoint(end.Realm).Position)
		eventCount := uint64(end.Position - min(passed, end.Position))
		lag.LagEvents += eventCount
		groupLags[end.Realm] = max(groupLags[end.Realm], eventCount)
	}
	return lag, err
}

// readHeadToken returns the token that covers all events so far of the origins that filter selects.
func (g *group) readHeadToken(ctx context.Context, filter api.Filter) (history.Token, error) {
	head, err := g.store.ReadEvents(ctx, api.ReadEventsRequest{Filter: excludeAllEvents(filter), Limit: 1})
	if err != nil {
		return history.Token{}, err
	}
	return readStartToken(ctx, g.store, api.ReadEventsRequest{Filter: filter, After: head.Cursor, History: head.History})
}
