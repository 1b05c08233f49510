package consumergroup

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/log/history"
)

// Poller is a member without a process of its own, as over HTTP. It has no state between calls, so
// any node serves each of them. Its calls of Poll must not overlap.
type Poller struct {
	Store    api.Store
	Group    string
	MemberID string
}

// Receipt identifies the events of one answer of Poll.
type Receipt string

func (r Receipt) decodeProgress() (progress, error) {
	if r == "" {
		return progress{}, nil
	}
	versionText, token, _ := strings.Cut(string(r), ".")
	version, versionErr := strconv.ParseUint(versionText, 10, 63)
	if _, err := history.DecodeToken(api.Token(token)); err != nil || versionErr != nil || token == "" {
		return progress{}, api.Errorf(api.CodeInvalidArgument, "receipt %.40q is not the unchanged receipt of a poll", r)
	}
	return progress{version: api.Version(version), token: api.Token(token)}, nil
}

// Membership is the answer to the join of a Poller.
type Membership struct {
	ID       string            `json:"id"`
	Settings api.GroupSettings `json:"settings"`
	// Processed is the argument of the first Poll.
	Processed api.Token `json:"processed"`
	// History is a valid Options.History until the next restore or passed loss.
	History api.HistoryID `json:"history"`
}

// JoinPoller is Join for a Poller. It uses the settings, MemberName, Progress and History of options.
func JoinPoller(ctx context.Context, store api.Store, name string, options Options) (Poller, Membership, error) {
	joined, id, err := joinGroup(ctx, store, name, &options)
	if err != nil {
		return Poller{}, Membership{}, err
	}
	processed := joined.state.findProcessed(options.Progress)
	return Poller{store, name, id}, Membership{id, *joined.state.settings, processed.Encode(), joined.getJoinHistory()}, nil
}

// PollRequest is the argument of Poll.
type PollRequest struct {
	// Receipt, unless it is empty, acknowledges the events of an earlier result.
	Receipt Receipt `json:"receipt"`
	// Processed, unless it is empty, is that of the last processed result or of the Membership.
	Processed api.Token    `json:"processed"`
	Limit     int          `json:"limit"`
	Wait      api.Duration `json:"wait"`
}

// PollResult has no Receipt if it has no events.
type PollResult struct {
	Events  []api.Event `json:"-"`
	Receipt Receipt     `json:"receipt"`
	// Processed is that of the request with Events, as in Page.Processed. It is empty if that of the request is.
	Processed api.Token `json:"processed,omitzero"`
}

// Renew acknowledges the events of receipt, unless it is empty, and renews the lease.
func (p Poller) Renew(ctx context.Context, receipt Receipt) error {
	_, err := p.openAndReport(ctx, receipt, report{needsLease: true})
	return err
}

// Leave acknowledges the events of receipt, unless it is empty, and removes the member if it still is one.
func (p Poller) Leave(ctx context.Context, receipt Receipt) error {
	_, err := p.openAndReport(ctx, receipt, report{isLeaving: true})
	return err
}

func (p Poller) openAndReport(ctx context.Context, receipt Receipt, sent report) (g *group, err error) {
	if sent.progress, err = receipt.decodeProgress(); err != nil {
		return nil, err
	}
	if g, err = openGroup(ctx, p.Store, p.Group, parseMemberHistory(p.MemberID)); err != nil {
		return nil, err
	}
	return g, p.submitReport(ctx, g, sent)
}

func (p Poller) submitReport(ctx context.Context, g *group, sent report) error {
	sent.id = p.MemberID
	if err := g.submitReport(ctx, sent); err != nil || sent.isLeaving || g.state.hasMember(p.MemberID) {
		return err
	}
	return api.Errorf(api.CodeNotFound, "group %q has no member %.200q: it has left, its lease has expired, or a reset has passed lost events; join again", p.Group, p.MemberID)
}

// Poll releases the shards that others are to get. It returns up to request.Limit unacknowledged
// events of the remaining ones under a renewed lease, or none once request.Wait has passed.
func (p Poller) Poll(ctx context.Context, request PollRequest) (PollResult, error) {
	deadline := time.Now().Add(time.Duration(request.Wait))
	limit, limitErr := api.ResolvePageLimit(request.Limit)
	processed, err := history.DecodeToken(request.Processed)
	if err := cmp.Or(limitErr, err); err != nil {
		return PollResult{}, err
	}
	g, err := p.openAndReport(ctx, request.Receipt, report{isDrained: true})
	for err == nil {
		start := g.state
		var page api.EventPage
		page, err = p.readShards(ctx, g, limit, deadline)
		switch {
		case api.CodeOf(err) == api.CodePermissionDenied:
			// A repeated poll would renew the lease, so no other member would get these shards.
			_ = p.submitReport(ctx, g, report{isLeaving: true})
		case err != nil || !g.state.continuesShards(&start, p.MemberID):
		case len(page.Events) == 0:
			return PollResult{Processed: request.Processed}, nil
		default:
			result := PollResult{Events: page.Events, Receipt: Receipt(fmt.Sprint(start.version, ".", page.Token))}
			if request.Processed == "" {
				return result, nil
			}
			if processed, err = advanceProcessed(ctx, p.Store, start.settings.Filter(), processed, &page); err == nil {
				result.Processed = processed.Encode()
				return result, nil
			}
		}
	}
	return PollResult{}, err
}

// readShards reports to g once per poll interval, until it has events, the member's shards change, or it is at the head after deadline.
func (p Poller) readShards(ctx context.Context, g *group, limit int, deadline time.Time) (page api.EventPage, err error) {
	start := g.state
	opened := newStrictReader(&start, start.listShards(p.MemberID))
	opened.request.Limit = max(limit, probePageEvents)
	startToken := opened.request.Token
	err = opened.checkStarts(ctx, p.Store)
	for isDone := false; err == nil && !isDone; {
		if err = g.detectFailures(ctx, p.MemberID); err != nil {
			return page, err
		}
		if page, err = opened.awaitPending(ctx, p.Store, min(time.Until(deadline), start.pollInterval())); err != nil {
			return page, err
		}
		sent := report{isDrained: true, needsLease: len(page.Events) > 0}
		if len(page.Events) == 0 && opened.skipCount >= maxUnsavedSkips {
			sent.progress, opened.skipCount = progress{version: start.version, token: opened.request.Token}, 0
		} else if len(page.Events) == 0 {
			sent.progress = progress{version: start.version, scanned: opened.request.Token}
		}
		if err = g.loadState(ctx); err == nil {
			err = p.submitReport(ctx, g, sent)
		}
		isDone = len(page.Events) > 0 || page.End && !time.Now().Before(deadline) || !g.state.continuesShards(&start, p.MemberID)
	}
	if len(page.Events) > limit {
		page = history.TruncatePage(page, startToken, limit)
	}
	return page, err
}

// awaitPending is findPending with a wait of at most maxWait at the head.
func (r *reader) awaitPending(ctx context.Context, store api.Store, maxWait time.Duration) (api.EventPage, error) {
	r.request.Wait = false
	head, err := r.findPending(ctx, store)
	if err != nil || !isCaughtUp(&head) || maxWait <= 0 {
		return head, err
	}
	if len(r.indexes) == 0 {
		return head, notify.Sleep(ctx, maxWait)
	}
	waiting, cancel := context.WithTimeout(ctx, maxWait)
	defer cancel()
	r.request.Wait = true
	page, err := r.findPending(waiting, store)
	if err != nil && waiting.Err() != nil {
		return head, ctx.Err()
	}
	return page, err
}
