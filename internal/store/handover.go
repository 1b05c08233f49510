package store

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/consensus/realmclock"
	"github.com/kolvana/realmlog/internal/log/history"
	"github.com/kolvana/realmlog/internal/priority"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// DescribeHandover returns what this primary serves. Of the priority marks it has only those that readers can see.
func (s *Store) DescribeHandover(ctx context.Context) (handover machine.Handover, err error) {
	err = s.readOnce(AllowFencedReads(ctx), false, func(view *machine.View) (err error) {
		handover, err = view.DescribeHandover()
		return err
	})
	if err != nil {
		return handover, err
	}
	// The standby could not tell whether the mirror has passed a mark or contradicts it.
	err = s.readCommitted(ctx, true, func(view *machine.View) error {
		var removals []priority.Update
		for mark := range handover.PriorityMarks.All() {
			removal, isDue, err := view.PlanPriorityRemoval(mark.Key, s.loadPriorityChain)
			if err != nil {
				return err
			}
			if isDue {
				removals = append(removals, removal)
			}
		}
		handover.PriorityMarks = handover.PriorityMarks.Apply(removals)
		return nil
	})
	handover.RealmTime = s.consensus.Now()
	return handover, err
}

// checkPrimaryClock refuses a planned switch that would move the commit times and the schedules of the realm.
func (s *Store) checkPrimaryClock(handover *machine.Handover) error {
	if offset := s.consensus.Now().Sub(handover.RealmTime); realmclock.IsContradiction(offset) {
		return api.Errorf(api.CodeFailedPrecondition, "the clock of this standby differs by %v from that of realm %q; correct the wrong one, and repeat the request once `realmlog status` shows the right time",
			offset.Round(time.Second), s.config.Roles.Primary)
	}
	return nil
}

// ReadPriorityBatches returns the encoded batches of the chain key that end above the watermark of its mirror, oldest first.
func (s *Store) ReadPriorityBatches(ctx context.Context, key string) (batches [][]byte, err error) {
	err = s.readOnce(AllowFencedReads(ctx), false, func(view *machine.View) error {
		if view.FindPriorityEnd(key) == 0 {
			return nil
		}
		origin, _ := view.Origin(priority.ExtractOrigin(key))
		chain, err := s.loadPriorityChain(view.PriorityMarks().Find(key), origin.Watermark.Position)
		batches = chain.ListEncodedBatches()
		return err
	})
	return batches, err
}

// handoverCheck compares a standby with one description of its primary.
type handoverCheck struct {
	store   *Store
	primary Primary
	// handover is nil until it is fetched, and for a primary before format.V4.
	handover *machine.Handover
	// verifiedCount is the count of logs of handover that the standby is known to have.
	verifiedCount int
}

// verifyLogs returns nil once the chain hashes show that the standby has the current history of every log. It can be repeated.
func (c *handoverCheck) verifyLogs(ctx context.Context) (err error) {
	if c.handover == nil {
		var fetched *machine.Handover
		if fetched, err = c.primary.FetchHandover(ctx); fetched != nil {
			err = c.store.checkPrimaryClock(fetched)
		}
		if err == nil {
			c.handover = fetched
		}
	}
	for err == nil && c.handover != nil && c.verifiedCount < len(c.handover.Logs) {
		err = c.store.readCommitted(ctx, true, func(view *machine.View) error { return view.CheckHandoverLog(c.handover.Logs[c.verifiedCount]) })
		if err == nil {
			c.verifiedCount++
		}
	}
	return err
}

// copyPriorityEvents stores the chains of the primary, and replaces the marks of handover with those of the copies.
// It must follow verifyLogs. With isFinal the primary must be fenced, so that no chain has changed since its description.
func (c *handoverCheck) copyPriorityEvents(ctx context.Context, isFinal bool) error {
	if c.handover == nil {
		return nil
	}
	marks := slices.Collect(c.handover.PriorityMarks.All())
	updates := make([]priority.Update, len(marks))
	copies, ctx := errgroup.WithContext(ctx)
	copies.SetLimit(maxPriorityFetches)
	for index, mark := range marks {
		copies.Go(func() error {
			return completeSteps(ctx, func(ctx context.Context) (err error) {
				updates[index].Mark, err = c.copyPriorityChain(ctx, mark, isFinal)
				return err
			})
		})
	}
	err := copies.Wait()
	if err == nil {
		c.handover.PriorityMarks = c.handover.PriorityMarks.RemoveMarks().Apply(updates)
	}
	return err
}

// copyPriorityChain returns the mark of the copy. That has no Head if the mirror of the standby has its events.
func (c *handoverCheck) copyPriorityChain(ctx context.Context, mark priority.Mark, isFinal bool) (copied priority.Mark, _ error) {
	mirror, err := c.store.DescribePriorityMirror(ctx, mark.Key)
	if err != nil || mirror.Watermark.Position >= mark.End.Position {
		return copied, err
	}
	encoded, err := c.primary.FetchPriorityBatches(ctx, mark.Key)
	if err != nil {
		return copied, fmt.Errorf("copy the priority events of realm %q: %w", priority.ExtractOrigin(mark.Key), err)
	}
	batches, err := priority.RebaseBatches(encoded, mirror.Generation)
	if err == nil {
		err = c.store.StorePriorityBatch(batches...)
	}
	if err != nil || !isFinal {
		return copied, err
	}
	if len(batches) == 0 || batches[len(batches)-1].Last != mark.End.Position || history.RemoveBranch(mark.History) != history.RemoveBranch(mirror.History) {
		return copied, fmt.Errorf("the priority events of realm %q up to position %d do not continue the mirror of this standby", priority.ExtractOrigin(mark.Key), mark.End.Position)
	}
	mark.Generation, mark.History, mark.Head, mark.Node = mirror.Generation, mirror.History, batches[len(batches)-1].ID, c.store.config.Node
	return mark, nil
}

// cancelOnLinkLoss returns a context that also ends once primary is not linked.
func cancelOnLinkLoss(ctx context.Context, primary Primary) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		for primary.IsPrimaryLinked() && ctx.Err() == nil {
			_ = notify.Sleep(ctx, handoverPollInterval)
		}
		cancel()
	}()
	return ctx, cancel
}

func newCatchUpError(realm string, cause error) error {
	return fmt.Errorf("the standby has not caught up, so this request has not fenced realm %q: %w", realm, cause)
}

// fetchHandoverForPlan retries as awaitHandover does. A plan without the result would conceal the fork archives that the standby lacks.
func fetchHandoverForPlan(ctx context.Context, primary Primary) (handover *machine.Handover, _ error) {
	ctx, cancel := cancelOnLinkLoss(ctx, primary)
	defer cancel()
	err := completeSteps(ctx, func(ctx context.Context) (err error) {
		handover, err = primary.FetchHandover(ctx)
		return err
	})
	return handover, err
}

// awaitHandover succeeds once the standby has every event and every current output of primary. It fences primary only
// after a catch-up, so that appends do not pause for the standby's backlog. It sets FinalPosition and Handover of change.
func (s *Store) awaitHandover(ctx context.Context, primary Primary, change *machine.RoleChange) error {
	ctx, cancel := cancelOnLinkLoss(ctx, primary)
	defer cancel()
	var fetchedCount int
	// The time of a transfer depends on the size of the outputs, so handoverTimeout does not interrupt it.
	fetchOutputs := func(context.Context) (err error) {
		fetchedCount, err = primary.FetchOutputs(ctx)
		return err
	}
	var err error
	check := handoverCheck{store: s, primary: primary}
	if err = completeSteps(ctx, check.verifyLogs); err == nil {
		err = check.copyPriorityEvents(ctx, false)
	}
	for round := 0; err == nil && round < maxCatchUpRounds && (round == 0 || fetchedCount > 0); round++ {
		err = completeSteps(ctx, primary.AwaitCatchUp, fetchOutputs)
	}
	if err != nil {
		return newCatchUpError(change.Realm, err)
	}
	requestHandover := func(ctx context.Context) (err error) {
		change.FinalPosition, err = primary.RequestHandover(ctx)
		return err
	}
	check = handoverCheck{store: s, primary: primary}
	if err = completeSteps(ctx, requestHandover, check.verifyLogs, fetchOutputs); err == nil {
		err = check.copyPriorityEvents(ctx, true)
	}
	if err != nil {
		return fmt.Errorf("realm %q may refuse appends until the request is repeated: %w", change.Realm, err)
	}
	change.Handover = check.handover
	return nil
}

// decideHandover must succeed before change is committed. Before format version 4 there is no Handover, and the fence cannot be canceled.
func decideHandover(ctx context.Context, primary Primary, change machine.RoleChange) error {
	if change.Handover == nil {
		return nil
	}
	ctx, cancel := cancelOnLinkLoss(ctx, primary)
	defer cancel()
	return completeSteps(ctx, func(ctx context.Context) error { return primary.DecideHandover(ctx, change.FinalPosition) })
}

// completeSteps repeats each of steps in turn until it succeeds. It fails once one has not succeeded within handoverTimeout.
func completeSteps(ctx context.Context, steps ...func(context.Context) error) error {
	for _, step := range steps {
		stepContext, cancel := context.WithTimeout(ctx, handoverTimeout)
		err := step(stepContext)
		for err != nil && notify.Sleep(stepContext, handoverPollInterval) == nil {
			if next := step(stepContext); next == nil || stepContext.Err() == nil {
				err = next
			}
		}
		cancel()
		if err != nil {
			return err
		}
	}
	return nil
}

// AdoptRetirements makes expected the retired realms of this standby.
func (s *Store) AdoptRetirements(ctx context.Context, expected []string) error {
	current := s.machine.View().ListRetiredRealms()
	for _, realm := range slices.Concat(current, expected) {
		if isRetired := slices.Contains(expected, realm); isRetired != slices.Contains(current, realm) {
			if err := s.commit(ctx, machine.EncodeRetirement(realm, isRetired)); err != nil {
				return err
			}
		}
	}
	return nil
}
