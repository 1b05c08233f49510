package client

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"sync/atomic"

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
	coverStrictFilter(&request)
	return func(yield func(api.EventPage, error) bool) {
		for page, err := range replay.ReadPages(ctx, replaySource{&c.hedger, &c.planHedger, c.router, &c.histories, new(atomic.Pointer[node])}, c.openEventPages, request) {
			if err == nil {
				page, err = checkPriorityPage(&request, page)
			}
			c.histories.recordEvents(page.Events, &request.Filter)
			if !yield(page, err) || err != nil {
				return
			}
		}
	}
}

func (c *Client) openEventPages(ctx context.Context, request api.ReadEventsRequest, planAfterEvents uint64) iter.Seq2[api.EventPage, error] {
	needsFullTokens := cmp.Or(request.TokenFormat, api.TokenFull) == api.TokenFull
	var expander history.Expander
	return pageStream[api.ReadEventsRequest, api.EventPage, *pb.EventPage]{
		open: func(ctx context.Context, store pb.StoreClient, request api.ReadEventsRequest) (grpc.ClientStream, error) {
			message := protoconv.ToReadEventsRequest(request)
			message.PlanAfterEvents, message.CompactsLaterTokens = planAfterEvents, needsFullTokens
			return store.SubscribeEvents(ctx, message)
		},
		newMessage: func() *pb.EventPage { return new(pb.EventPage) },
		convert: func(message *pb.EventPage) api.EventPage {
			page := protoconv.FromEventPage(message)
			if needsFullTokens {
				expander.ExpandToken(&page)
			}
			return page
		},
		prepare: c.prepareReplay, advance: (*api.ReadEventsRequest).Advance, mayEndEarly: true,
	}.readPages(ctx, c, request)
}

// coverStrictFilter makes a node of format version 2, which ignores Filter.Strict, refuse a user from whom it might omit an event.
func coverStrictFilter(request *api.ReadEventsRequest) {
	if request.Filter.Strict {
		request.Filter.RequiredPrefixes = request.Filter.ListCoveringPrefixes(request.Realm)
	}
}

// replaySource implements replay.Source over all nodes of the realm.
type replaySource struct {
	// A plan takes longer than a fetch, and must not make its node look slow.
	hedger, planHedger *hedger
	router             *router
	histories          *seenHistories
	// planner has answered the last plan, and so has cached what the next one needs.
	planner *atomic.Pointer[node]
}

func (s replaySource) PlanReplay(ctx context.Context, request replay.PlanRequest) (replay.Plan, error) {
	message := protoconv.ToPlanRequest(request)
	candidates := s.listCandidates(nil, nil)
	for index := range candidates {
		if next := &candidates[index]; next.node == s.planner.Load() && !next.isLastResort {
			next.rank = holderRank
		}
	}
	plan, err := callHedged(ctx, s.planHedger, candidates, func(ctx context.Context, target *node) (replay.Plan, error) {
		reply, err := pb.NewReplayClient(target.connection).PlanReplay(ctx, message)
		if err != nil {
			return replay.Plan{}, err
		}
		s.planner.Store(target)
		return protoconv.FromPlan(reply)
	})
	s.histories.recordPlan(&plan)
	return plan, err
}

func (s replaySource) FetchGroup(ctx context.Context, request replay.FetchRequest) (replay.Group, error) {
	message := protoconv.ToFetchRequest(request)
	return callHedged(ctx, s.hedger, s.listCandidates(request.Nodes, request.FirstNodes), func(ctx context.Context, target *node) (replay.Group, error) {
		reply, err := pb.NewReplayClient(target.connection).FetchGroup(ctx, message)
		if err != nil {
			return replay.Group{}, err
		}
		return protoconv.FromGroup(reply), nil
	})
}

// NewHolderSelection implements replay.HolderSelector. It prefers the first holder, which has indexed the most, unless that is the leader or suspected.
func (s replaySource) NewHolderSelection() func(nodes []string) string {
	known, preferred := s.router.fallbacks.Load(), map[string]bool{}
	for _, target := range known.nodes {
		name := known.findName(target)
		s.hedger.updateLoad(target, func(load *nodeLoad) { preferred[name] = name != known.status.Leader && load.suspectedAt.IsZero() })
	}
	return func(nodes []string) string {
		return nodes[max(0, slices.IndexFunc(nodes, func(name string) bool { return preferred[name] }))]
	}
}

// The ranks of the candidates for a call. A partial holder stores only some of its ranges.
const (
	holderRank = iota
	partialHolderRank
	otherRank
	leaderRank
)

// listCandidates ranks the leader last. Any node can answer for any range, but one that must ask a holder is slower than a slow holder.
func (s replaySource) listCandidates(holders, partialHolders []string) (candidates []candidate) {
	known := s.router.fallbacks.Load()
	for _, target := range known.nodes {
		rank := otherRank
		switch name := known.findName(target); {
		case name == known.status.Leader:
			rank = leaderRank
		case slices.Contains(holders, name):
			rank = holderRank
		case slices.Contains(partialHolders, name):
			rank = partialHolderRank
		}
		candidates = append(candidates, candidate{node: target, rank: rank, isLastResort: rank == leaderRank || rank == otherRank && len(partialHolders) > 0})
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
