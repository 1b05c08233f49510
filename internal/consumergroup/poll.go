package consumergroup

import (
	"context"
	"errors"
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
	// joinHistory is set only by JoinPoller.
	joinHistory api.HistoryID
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

// JoinPoller is Join for a Poller, with confirmed as Options.History. It also returns the settings of the group.
func JoinPoller(ctx context.Context, store api.Store, name, memberName string, settings api.GroupSettings, confirmed api.HistoryID) (Poller, api.GroupSettings, error) {
	joined, id, err := joinGroup(ctx, store, name, memberName, settings, confirmed)
	if err != nil {
		return Poller{}, settings, err
	}
	return Poller{store, name, id, joined.joinHistory}, *joined.state.settings, nil
}

// History is as Member.History, for a result of JoinPoller.
func (p Poller) History() api.HistoryID { return p.joinHistory }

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

// Poll acknowledges the events of receipt, unless it is empty, and releases the shards that others are to get. It returns
// up to limit unacknowledged events of the remaining ones under a renewed lease, or none once maxWait has passed.
func (p Poller) Poll(ctx context.Context, receipt Receipt, limit int, maxWait time.Duration) ([]api.Event, Receipt, error) {
	deadline := time.Now().Add(maxWait)
	limit, err := api.ResolvePageLimit(limit)
	if err != nil {
		return nil, "", err
	}
	g, err := p.openAndReport(ctx, receipt, report{isDrained: true})
	for err == nil {
		start := g.state
		var page api.EventPage
		page, err = p.readShards(ctx, g, limit, deadline)
		switch unrecorded, isUnrecorded := errors.AsType[*unrecordedGrantError](err); {
		case isUnrecorded:
			err = p.submitReport(ctx, g, report{isDrained: true, unrecordedStream: unrecorded.stream})
		case api.CodeOf(err) == api.CodePermissionDenied && g.findStreamLimit(&start) != nil:
			// A repeated poll would renew the lease, so no other member would get these shards.
			_ = p.submitReport(ctx, g, report{isLeaving: true})
		case err != nil || !g.state.continuesShards(&start, p.MemberID):
		case len(page.Events) == 0:
			return nil, "", nil
		default:
			return page.Events, Receipt(fmt.Sprint(start.version, ".", page.Token)), nil
		}
	}
	return nil, "", err
}

// readShards reports to g once per poll interval, until it has events, the member's shards change, or it is at the head after deadline.
func (p Poller) readShards(ctx context.Context, g *group, limit int, deadline time.Time) (page api.EventPage, err error) {
	start := g.state
	opened := newReader(&start, start.listShards(p.MemberID))
	opened.request.Limit = max(limit, probePageEvents)
	opened.requireGrants(&start, g.findStreamLimit(&start))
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
		page = truncatePage(page, startToken, limit)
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
