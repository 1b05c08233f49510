package client

import (
	"context"
	"iter"
	"slices"

	"google.golang.org/grpc"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/internal/log/history"
	"github.com/kolvana/realmlog/internal/protoconv"
	"github.com/kolvana/realmlog/internal/replay"
)

// StreamEvents implements api.PageStreamer. It fetches a long backlog as stored blocks from
// the nodes other than the leader, and decodes them on several cores.
func (c *Client) StreamEvents(ctx context.Context, request api.ReadEventsRequest) iter.Seq2[api.EventPage, error] {
	completeAfter(&request)
	return func(yield func(api.EventPage, error) bool) {
		isFirstPage := true
		for page, err := range replay.ReadPages(ctx, replaySource{&c.hedger, c.router}, c.openEventPages, request) {
			if err == nil && isFirstPage {
				if err, isFirstPage = checkTokenApplied(&request, &page), false; err != nil {
					page = api.EventPage{}
				}
			}
			c.histories.recordEvents(page.Events, &request.Filter)
			if !yield(page, err) || err != nil {
				return
			}
		}
	}
}

func (c *Client) openEventPages(ctx context.Context, request api.ReadEventsRequest, planAfterEvents uint64) iter.Seq2[api.EventPage, error] {
	return pageStream[api.ReadEventsRequest, api.EventPage, *pb.EventPage]{
		open: func(ctx context.Context, store pb.StoreClient, request api.ReadEventsRequest) (grpc.ClientStream, error) {
			message := protoconv.ToReadEventsRequest(request)
			message.PlanAfterEvents = planAfterEvents
			return store.SubscribeEvents(ctx, message)
		},
		newMessage: func() *pb.EventPage { return new(pb.EventPage) },
		convert:    func(message *pb.EventPage) api.EventPage { return convertEventPage(message, &request.Filter) },
		prepare:    c.prepareReplay, advance: (*api.ReadEventsRequest).Advance, mayEndEarly: true,
	}.readPages(ctx, c, request)
}

// completeAfter gives request the cursor of its token, for a node of format version 1, which ignores tokens.
func completeAfter(request *api.ReadEventsRequest) {
	if request.After > 0 || request.Token == "" {
		return
	}
	if token, err := history.DecodeToken(request.Token); err == nil && token.Realm == request.Realm {
		request.After = token.Cursor
	}
}

// checkTokenApplied refuses the page of such a node if it has started at the beginning instead of at the points of the token.
func checkTokenApplied(request *api.ReadEventsRequest, page *api.EventPage) error {
	if page.Token != "" || request.After > 0 {
		return nil
	}
	if token, err := history.DecodeToken(request.Token); err != nil || len(token.Points) == 0 {
		return err
	}
	return api.Errorf(api.CodeFailedPrecondition, "the node has format version 1, which cannot resume this replay from the token; repeat the request once all nodes are upgraded")
}

// convertEventPage applies the realm patterns of filter for a node of format version 1, which ignores them and returns no token.
func convertEventPage(message *pb.EventPage, filter *api.Filter) api.EventPage {
	page := protoconv.FromEventPage(message)
	if page.Token == "" && filter.HasRealmPatterns() {
		page.Events = slices.DeleteFunc(page.Events, func(event api.Event) bool {
			realm, _ := api.SplitStream(event.Stream)
			streams := api.Filter{StreamPrefix: filter.ResolveFor(realm).StreamPrefix}
			return !filter.SelectsRealm(realm) || !streams.Matches(&event)
		})
	}
	return page
}

// replaySource implements replay.Source over all nodes of the realm.
type replaySource struct {
	hedger *hedger
	router *router
}

func (s replaySource) PlanReplay(ctx context.Context, request replay.PlanRequest) (replay.Plan, error) {
	message := protoconv.ToPlanRequest(request)
	return callHedged(ctx, s.hedger, s.listCandidates(nil), func(ctx context.Context, target *node) (replay.Plan, error) {
		reply, err := pb.NewReplayClient(target.connection).PlanReplay(ctx, message)
		if err != nil {
			return replay.Plan{}, err
		}
		return protoconv.FromPlan(reply)
	})
}

func (s replaySource) FetchGroup(ctx context.Context, request replay.FetchRequest) (replay.Group, error) {
	message := protoconv.ToFetchRequest(request)
	return callHedged(ctx, s.hedger, s.listCandidates(request.Nodes), func(ctx context.Context, target *node) (replay.Group, error) {
		reply, err := pb.NewReplayClient(target.connection).FetchGroup(ctx, message)
		if err != nil {
			return replay.Group{}, err
		}
		return protoconv.FromGroup(reply), nil
	})
}

// listCandidates prefers the members in holders, and ranks the leader last. Any node can answer for any range.
func (s replaySource) listCandidates(holders []string) (candidates []candidate) {
	const holderRank, otherRank, leaderRank = 0, 1, 2
	known := s.router.fallbacks.Load()
	for _, target := range known.nodes {
		rank := otherRank
		if name := known.findName(target); name == known.status.Leader {
			rank = leaderRank
		} else if slices.Contains(holders, name) {
			rank = holderRank
		}
		candidates = append(candidates, candidate{node: target, rank: rank, isLastResort: rank == leaderRank})
	}
	return candidates
}

// findName returns the name of the member at the address of target, or "" if it is unknown.
func (f *fallbackNodes) findName(target *node) string {
	for _, member := range f.status.Members {
		if member.GRPCAddress == target.address {
			return member.Name
		}
	}
	return target.loadName()
}
