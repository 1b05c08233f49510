package scheduler

import (
	"maps"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

const (
	// deliveryTimeout is how long a relayed realm may be in contact without declaring that it mirrors this one.
	// The mirrors of a new realm appear one by one, so an omission is not final at once.
	deliveryTimeout = 5 * time.Minute
	// contactTimeout is how long a relayed realm counts as in contact after its last contact has changed.
	contactTimeout = time.Minute
	// declarationDelay is how long a realm may have jobs before it declares its mirrors.
	declarationDelay = 5 * time.Second
)

// deliveryTimer measures for how long a relayed realm has been in contact without confirming delivery.
type deliveryTimer struct {
	// startedAt and contactSeenAt are monotonic times, and position is that of the State at startedAt.
	startedAt, contactSeenAt time.Duration
	position                 api.Position
	lastContact              time.Time
	// nextJobCheck is the monotonic time of the next failWantsOfOwnerWithoutJobs.
	nextJobCheck time.Duration
}

// checkDeliveries is called at each poll. It uses the declarations that planImports has read.
func (s *importScheduler) checkDeliveries() {
	maps.DeleteFunc(s.deliveryTimers, func(owner string, _ deliveryTimer) bool {
		_, isRelayed := slices.BinarySearch(s.topology.Relayed, owner)
		return !isRelayed
	})
	for _, owner := range s.topology.Relayed {
		key := model.Key{Kind: model.KindScheduler, Name: "delivery:" + owner}
		s.attemptStep(key, func() error { return s.failUndeliverableWants(key, owner) })
	}
}

// failUndeliverableWants ends the wants for a relayed owner that does not mirror this realm, and so would never answer them.
func (s *importScheduler) failUndeliverableWants(key model.Key, owner string) error {
	declaration, isKnown := s.origins.declarations[owner]
	isConfirmed, _ := declaration.CheckDelivery(s.state.Realm, owner)
	lastContact, now := s.topology.Statuses[owner].LastContact, s.environment.Monotonic
	if isConfirmed || lastContact == nil || !isKnown {
		delete(s.deliveryTimers, owner)
		return nil
	}
	timer, isRunning := s.deliveryTimers[owner]
	// A declaration that the mirror has gained since the last import is not known yet.
	_, latest := s.describeMirror(owner)
	hasNoJobs := !declaration.IsDeclared && s.origins.isImported(owner, latest.MirrorVersion)
	if hasNoJobs && now >= timer.nextJobCheck {
		if s.failWantsOfOwnerWithoutJobs(key, owner) {
			return nil
		}
		timer.nextJobCheck = now + time.Second
	}
	isInContact := isRunning && now-timer.contactSeenAt < contactTimeout
	hasExpired := isInContact && now-timer.startedAt >= deliveryTimeout
	if hasExpired && s.failWantsOfOwner(key, owner, s.describeMissingMirror(owner, "so it has not received the want"), func(want *model.Want) bool { return want.Position <= timer.position }) {
		return nil
	}
	if mirror := s.topology.Statuses[owner]; hasExpired && hasNoJobs && mirror.Position >= mirror.SourcePosition {
		if found, err := s.failUndeliveredRanges(key, owner, timer.position); found || err != nil {
			return err
		}
	}
	if hasExpired || !isInContact {
		timer.startedAt, timer.position = now, s.state.Position
	}
	if !lastContact.Equal(timer.lastContact) {
		timer.contactSeenAt, timer.lastContact = now, *lastContact
	}
	s.deliveryTimers[owner] = timer
	return nil
}

// failWantsOfOwnerWithoutJobs fails the wants after whose creation owner had no declaration, and therefore no job.
func (s *importScheduler) failWantsOfOwnerWithoutJobs(key model.Key, owner string) (found bool) {
	mirror := s.topology.Statuses[owner]
	return mirror.Position >= mirror.SourcePosition && s.failWantsOfOwner(key, owner, s.describeMissingMirror(owner, "or has not declared that because it has no job"), func(want *model.Want) bool {
		return mirror.LastContact.Sub(want.CreatedAt) > declarationDelay
	})
}

func (s *importScheduler) describeMissingMirror(owner, detail string) string {
	return model.FormatMessage("realm %q does not mirror realm %q, %s", owner, s.state.Realm, detail)
}

// failWantsOfOwner fails the selected wants, and reports whether there was one. It also cancels them, in case owner reads the outbox later.
func (s *importScheduler) failWantsOfOwner(key model.Key, owner, message string, isSelected func(*model.Want) bool) (found bool) {
	var batch *model.Batch
	outcome := model.WantOutcome{State: api.WantFailed, Message: message}
	for _, want := range model.SortByCreation(s.state.Wants) {
		if batch != nil && batch.IsFull() {
			break
		}
		if partition.Realm(want.Partition) != owner || !isSelected(want) {
			continue
		}
		if batch == nil {
			batch = s.addDecision(key)
		}
		batch.SendMessage(owner, model.Message{ID: want.ID, CancelWant: &outcome})
		batch.EndWant(want.ID, outcome)
	}
	return batch != nil
}

// groupOutgoingTaints returns the taints that other realms have yet to apply, by owner and oldest first.
func (s *importScheduler) groupOutgoingTaints() map[string][]*model.Taint {
	taints := make(map[string][]*model.Taint)
	for _, taint := range model.SortByCreation(s.state.OutgoingTaints) {
		owner := partition.Realm(taint.Partition)
		taints[owner] = append(taints[owner], taint)
	}
	return taints
}

// recordAppliedTaints ends those of taints that owner has applied, which it does in order, once their invalidations are imported.
func (s *importScheduler) recordAppliedTaints(key model.Key, owner string, taints []*model.Taint) error {
	var ids []string
	var lastPosition api.Position
	for _, taint := range taints[:min(len(taints), maxImportEvents)] {
		last, err := s.environment.Reader.ReadOwnerEnd(s.state.Realm, taint)
		if err != nil {
			return err
		}
		if !last.Seal {
			break
		}
		ids, lastPosition = append(ids, taint.ID), max(lastPosition, last.Position)
	}
	if len(ids) == 0 {
		return nil
	}
	unimported, err := s.readUnimported(model.InvalidationStream(owner))
	if err == nil && (len(unimported.Events) == 0 || unimported.Events[0].Position > lastPosition) {
		s.addDecision(key).Add(model.InboxStream(s.state.Realm), api.AnyVersion, model.TypeStreamImported, model.StreamImported{AppliedTaints: ids})
	}
	return err
}

// announceDeadlines tells the owners of wants whose TTL has ended.
func (s *importScheduler) announceDeadlines() {
	for s.changedWants.Len() > 0 {
		id := s.changedWants.pop().Name
		if want := s.state.Wants[id]; want != nil && want.NeedsDeadlineMessage(s.state.Realm) {
			s.remoteDeadlines.put(id, want.ExpiresAt)
		} else {
			s.remoteDeadlines.remove(id)
		}
	}
	if s.topology.Clock.Unconfirmed {
		return
	}
	for count := 0; count < maxRoundDecisions && s.remoteDeadlines.Len() > 0 && !s.remoteDeadlines.entries[0].priority.After(s.environment.RealmTime); count++ {
		key := model.Key{Kind: model.KindWant, Name: s.remoteDeadlines.popName()}
		// A want whose deadline has moved is dirty, and returns to remoteDeadlines.
		if want := s.state.Wants[key.Name]; want != nil && want.NeedsDeadlineMessage(s.state.Realm) && !want.ExpiresAt.After(s.environment.RealmTime) && !s.isDelayed(key) {
			batch, passed := s.addDecision(key), model.WantDeadlinePassed{Deadline: want.ExpiresAt}
			batch.Add(model.KindWant.Stream(s.state.Realm, want.ID), want.Version, model.TypeWantDeadlinePassed, passed)
			batch.SendMessage(partition.Realm(want.Partition), model.Message{ID: want.ID, WantDeadline: &passed})
		}
	}
}
