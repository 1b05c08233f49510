package shipping

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/transfer"
	"github.com/kolvana/realmlog/internal/shipping/link"
	"github.com/kolvana/realmlog/internal/shipping/mirroring"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/store"
)

// copyAnswerTimeout is how long a restore waits for a realm to connect, or for progress of its transfer.
// It lets a site of one node dial each of nine addresses at the longest backoff.
const copyAnswerTimeout = 15 * time.Second

// copySearch is the state of one SearchCopies.
//
// Sites may be behind NAT, so the search uses links. A node without a realm refuses them, except while it
// searches, so every site that keeps dialing ends up on this node. It also dials its own uplinks. These
// links offer no history and no quorum, so the other end routes nothing over them and prefers any other link.
type copySearch struct {
	store.CopySearch
	shipper *Shipper
	// knowsRevocations is false if a link may be that of a node that the own log revokes. Its directory records are then not taken.
	knowsRevocations bool
	// ctx ends the links.
	ctx     context.Context
	changed notify.Broadcaster

	mutex   sync.Mutex
	answers map[string]copyAnswer
	// clocks has the last reading that each realm has advertised.
	clocks map[string]time.Time
}

// copyAnswer is what the nodes of one realm have advertised.
type copyAnswer struct {
	// majority is nil while only nodes without one have answered. Those may have less, or a history that a resolved fork has replaced.
	majority, minority *advertisedCopy
}

// advertisedCopy is what the nodes with a majority, or those without one, have advertised.
type advertisedCopy struct {
	// links have received an advertisement. The last one has the newest.
	links []*link.Link
	// end is the highest of all advertisements, and isFiltered describes that copy.
	end        api.Position
	isFiltered bool
	// mirrorEnds has the highest of all advertisements for each log of another origin, by its name.
	mirrorEnds map[string]plan.MirrorEnd
}

// findAdvertisedEnd allows for format version 1, which has no MirrorEnd and confirms events to any history.
func findAdvertisedEnd(advertisement *plan.Advertisement) api.Position {
	return max(advertisement.MirrorEnd, advertisement.Confirmed)
}

// SearchCopies implements store.CopySearchFunc. The realm must not be bootstrapped, and calls must not overlap.
func (s *Shipper) SearchCopies(ctx context.Context, request store.CopySearch) ([]api.LogCopy, error) {
	request.NeedsClock = request.NeedsClock && (s.config.AcceptsLinks || len(s.config.Uplinks) > 0)
	if slices.Contains(request.Ignored, "*") && !request.NeedsClock {
		return nil, nil
	}
	knowsRevocations, release, err := s.enforceStagedRevocations(ctx, request)
	if err != nil {
		return nil, err
	}
	defer release()
	var dialers sync.WaitGroup
	defer dialers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	search := &copySearch{CopySearch: request, shipper: s, ctx: ctx, knowsRevocations: knowsRevocations, answers: map[string]copyAnswer{}, clocks: map[string]time.Time{}}
	s.links.search.Store(search)
	defer s.links.search.Store(nil)
	search.dialUplinks(&dialers)

	search.waitForAnswers()
	// This list comes first, so that an answer that arrives during a transfer is not taken for one in copies.
	unanswered := search.listUnanswered()
	copies, sources := search.listCopies()
	end := request.Mark.Position
	for index := range copies {
		switch found := &copies[index]; {
		case found.Position <= end:
			found.State = api.CopyNotLonger
		case found.State != api.CopyFiltered:
			found.State, found.Detail = classifyCopyError(search.useCopy(found.Position, sources[found.Realm]))
			if found.State != api.CopyConflicting {
				end = found.Position
			}
		}
	}
	for index := range copies {
		end = search.useMinorityCopy(&copies[index], sources[copies[index].Realm], end)
	}
	if err := request.UseMirrors(search.listLinkedMirrors(sources)); err != nil {
		return nil, err
	}
	sortCopies(copies)
	for _, realm := range unanswered {
		copies = slices.DeleteFunc(copies, func(found api.LogCopy) bool { return found.Realm == realm && found.State == api.CopyNotLonger })
		copies = append(copies, api.LogCopy{Realm: realm, State: api.CopyNoAnswer})
	}
	return copies, ctx.Err()
}

func (c *copySearch) isIgnored(realm string) bool { return api.MatchRealm(c.Ignored, realm) }

func (c *copySearch) waitForAnswers() {
	ctx, cancel := context.WithTimeout(c.ctx, copyAnswerTimeout)
	defer cancel()
	// Only a full backup says which realms dial this one.
	knowsRealms := c.IsFullBackup || !c.shipper.config.AcceptsLinks || slices.Contains(c.Ignored, "*")
	_ = c.changed.WaitUntil(ctx, func() bool { return knowsRealms && len(c.listUnanswered()) == 0 && !c.awaitsClock() })
}

func (c *copySearch) awaitsClock() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.NeedsClock && len(c.clocks) == 0
}

// listUnanswered returns, sorted, the realms without an answer from a majority that are uplinks or the standby, are in the backup or have dialed this process.
func (c *copySearch) listUnanswered() []string {
	realms := slices.Concat(slices.DeleteFunc(slices.Clone(c.Origins), c.shipper.policy.IsRelayed), c.shipper.links.listRefusedRealms())
	for _, uplink := range c.shipper.config.Uplinks {
		realms = append(realms, uplink.Realm)
	}
	if policy := c.shipper.policy; policy.ExpectsStandby() {
		realms = append(realms, policy.Failover.Standby)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	realms = slices.AppendSeq(realms, maps.Keys(c.answers))
	slices.Sort(realms)
	return slices.DeleteFunc(slices.Compact(realms), func(realm string) bool { return c.answers[realm].majority != nil || c.isIgnored(realm) })
}

// listCopies returns the advertised copies, longest first, and the source of each by realm. Only a filtered one has a state.
func (c *copySearch) listCopies() (copies []api.LogCopy, sources map[string]*advertisedCopy) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	sources = map[string]*advertisedCopy{}
	for realm, answer := range c.answers {
		sources[realm] = cmp.Or(answer.majority, answer.minority)
		found := api.LogCopy{Realm: realm, Position: sources[realm].end}
		if sources[realm].isFiltered {
			found.State = api.CopyFiltered
		}
		copies = append(copies, found)
	}
	sortCopies(copies)
	return copies, sources
}

// useMinorityCopy replaces found, which describes source, if nodes without a majority continue Sink beyond position end.
// The node that answered for the majority may lag. It returns the new end.
func (c *copySearch) useMinorityCopy(found *api.LogCopy, source *advertisedCopy, end api.Position) api.Position {
	c.mutex.Lock()
	minority := c.answers[found.Realm].minority
	var position api.Position
	if minority != nil && minority != source && !minority.isFiltered {
		position = minority.end
	}
	c.mutex.Unlock()
	// A dry run has not fetched the events that the copy would have to continue.
	if position <= end || found.State == api.CopyUnavailable || c.Sink == nil && end > c.Mark.Position {
		return end
	}
	state, detail := classifyCopyError(c.useCopy(position, minority))
	if state == api.CopyConflicting {
		return end
	}
	found.Position, found.State, found.Detail = position, state, detail
	return position
}

func sortCopies(copies []api.LogCopy) {
	slices.SortFunc(copies, func(a, b api.LogCopy) int {
		return cmp.Or(cmp.Compare(b.Position, a.Position), strings.Compare(a.Realm, b.Realm))
	})
}

func classifyCopyError(err error) (state api.CopyState, detail string) {
	if _, isFork := errors.AsType[*transfer.ForkError](err); isFork {
		return api.CopyConflicting, ""
	}
	if err != nil {
		return api.CopyUnavailable, err.Error()
	}
	return api.CopyUsed, ""
}

// useCopy extends Sink to position end, over as many links of source as that takes. A dry run only fetches
// the first block. After a *transfer.ForkError, Sink is unchanged.
func (c *copySearch) useCopy(end api.Position, source *advertisedCopy) error {
	return c.fetchLog(c.shipper.config.Realm, end, cmp.Or[transfer.Sink](c.Sink, anchorSink{c.Mark}), source)
}

func (c *copySearch) fetchLog(origin string, end api.Position, sink transfer.Sink, source *advertisedCopy) error {
	ctx, cancel := context.WithCancelCause(c.ctx)
	defer cancel(nil)
	stall := time.AfterFunc(copyAnswerTimeout, func() { cancel(fmt.Errorf("no progress for %v", copyAnswerTimeout)) })
	defer stall.Stop()
	start := sink.End()
	options := transfer.FetchOptions{
		Until: end, VerifyChain: true, MaxWindowBytes: mirroring.MaxWindowBytes,
		OnProgress: func(_, _ api.Position) { stall.Reset(copyAnswerTimeout) },
	}
	for {
		var carried *link.Link
		if c.changed.WaitUntil(ctx, func() bool { carried = c.findLink(source, origin, end); return carried != nil }) != nil {
			return context.Cause(ctx)
		}
		stream, err := carried.OpenTransfer()
		if err == nil {
			err = transfer.Fetch(ctx, &mirroring.LineageConn{ReadWriteCloser: stream}, origin, sink, options)
		}
		if err == nil || errors.Is(err, errAnchorMatches) {
			return nil
		}
		if _, isFork := errors.AsType[*transfer.ForkError](err); isFork && sink.End() > start {
			return fmt.Errorf("the copy was replaced after position %d", sink.End())
		}
		// A transfer notices a failed link before the link is retired.
		if notify.Sleep(ctx, maxRedialDelay) != nil || !carried.IsRetired() {
			return err
		}
	}
}

var errAnchorMatches = errors.New("the copy continues the backup")

// anchorSink is a log that ends at mark, and refuses further events with errAnchorMatches.
type anchorSink struct{ mark event.Mark }

func (anchorSink) AppendBlock([]byte, bool) error { return errAnchorMatches }

func (a anchorSink) End() api.Position { return a.mark.Position }

func (a anchorSink) MarkAt(position api.Position) (event.Mark, error) {
	if position != a.mark.Position {
		return event.Mark{}, fmt.Errorf("the copy ends at position %d, before the backup", position)
	}
	return a.mark, nil
}
