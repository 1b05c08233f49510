package service

import (
	"context"
	"iter"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/history"
	"github.com/kolvana/realmlog/internal/replay"
)

// PlanReplay implements replay.Source.
func (s *Service) PlanReplay(ctx context.Context, request replay.PlanRequest) (replay.Plan, error) {
	if request.Replay.Priority {
		return replay.Plan{}, api.Errorf(api.CodeInvalidArgument, "a priority replay cannot be planned")
	}
	plan, err := classifyRead(ctx, s.config.Store.PlanReplay, request)
	if err == nil && len(plan.Runs) > 0 {
		plan.Mirror = s.describeMirror(request.Replay.Realm, plan.Runs[len(plan.Runs)-1].Last)
	}
	return plan, err
}

// FetchGroup implements replay.Source.
func (s *Service) FetchGroup(ctx context.Context, request replay.FetchRequest) (replay.Group, error) {
	return classifyRead(ctx, s.config.Store.FetchGroup, request)
}

// ReplayOptions say what the client of ReplayUntilPlan can do by itself.
type ReplayOptions struct {
	// PlanAfterEvents is that of replay.StopAtPlan.
	PlanAfterEvents uint64
	// CompactsLaterTokens is true if the client passes the pages to a history.Expander.
	CompactsLaterTokens bool
}

// ReplayUntilPlan is ReplayPages as limited by replay.StopAtPlan.
func ReplayUntilPlan(ctx context.Context, backend Backend, request api.ReadEventsRequest, options ReplayOptions) iter.Seq2[api.EventPage, error] {
	pages := ReplayPages(ctx, backend, request)
	if options.CompactsLaterTokens {
		pages = stopAtRefusedCompactToken(ReplayPages(ctx, &tokenCompactor{Store: backend, firstToken: request.Token}, request))
	}
	return replay.StopAtPlan(ctx, backend, pages, request, options.PlanAfterEvents)
}

// maxRepeatedTokenBytes is the length beyond which expanding a token in the client costs less than checking it for each page.
const maxRepeatedTokenBytes = 1024

// tokenCompactor changes the consecutive reads of one replay to compact tokens, after a page with a long full one.
type tokenCompactor struct {
	api.Store
	firstToken   api.Token
	isCompacting bool
}

func (c *tokenCompactor) ReadEvents(ctx context.Context, request api.ReadEventsRequest) (api.EventPage, error) {
	if request.Token == c.firstToken {
		return c.Store.ReadEvents(ctx, request)
	}
	if !c.isCompacting && len(request.Token) > maxRepeatedTokenBytes {
		token, err := history.DecodeToken(request.Token)
		c.isCompacting = err == nil && !token.IsBare
	}
	if c.isCompacting {
		request.TokenFormat = api.TokenCompact
	}
	return c.Store.ReadEvents(ctx, request)
}

// stopAtRefusedCompactToken ends pages without an error that only the full token can confirm and describe exactly.
func stopAtRefusedCompactToken(pages iter.Seq2[api.EventPage, error]) iter.Seq2[api.EventPage, error] {
	return func(yield func(api.EventPage, error) bool) {
		isCompact := false
		for page, err := range pages {
			if isCompact && api.CodeOf(err) == api.CodeFailedPrecondition || !yield(page, err) {
				return
			}
			isCompact = history.IsCompact(page.Token)
		}
	}
}
