package scheduler

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

const maxImportEvents = 500

// importScheduler exchanges requests, answers and jobs with other realms.
type importScheduler struct {
	*schedulerCore
	backlogs *backlogTracker
	ticks    *tickScheduler
	lineage  *lineageTracker
	origins  originTracker
	// comparedCatalogs has, by origin, the last catalog event that needed no import.
	comparedCatalogs map[string]model.ImportCursor
	// audits and deliveryTimers are keyed by origin. auditedCount counts the instances that the audits of this round have examined.
	audits         map[string]*audit
	auditedCount   int
	deliveryTimers map[string]deliveryTimer
	// retiredBackfills starts again when a realm is closed.
	retiredBackfills backfillScan
	// remoteDeadlines has the IDs of the wants with a TTL for other realms' partitions, once changedWants is applied to it.
	remoteDeadlines keyedHeap[time.Time]
	changedWants    keyQueue
}

func newImportScheduler(core *schedulerCore, backlogs *backlogTracker, ticks *tickScheduler, lineage *lineageTracker) *importScheduler {
	return &importScheduler{
		schedulerCore: core, backlogs: backlogs, ticks: ticks, lineage: lineage, origins: newOriginTracker(),
		comparedCatalogs: make(map[string]model.ImportCursor),
		audits:           make(map[string]*audit),
		deliveryTimers:   make(map[string]deliveryTimer),
		remoteDeadlines:  keyedHeap[time.Time]{compare: time.Time.Compare},
	}
}

// planImports copies what other realms ask of this one into local events. It reads only the origins whose build streams
// have changed, or have something left to import. It reports whether the active jobs are about to change.
func (s *importScheduler) planImports(isPollDue bool) (changesJobs bool) {
	defer s.backlogs.releaseWants(&s.topology, s.environment.RealmTime, s.markDirty)
	if isPollDue {
		if s.deleteUntrustedJobs() {
			s.nextPoll = 0
			return true
		}
		s.attemptStep(relayedKey, s.declareMirrors)
		s.selectChangedOrigins()
	}
	readOutgoingTaints := sync.OnceValue(s.groupOutgoingTaints)
	s.auditedCount = 0
	// An imported taint cannot be refused, so imports wait until open taints have been applied.
	for count := s.origins.due.Len(); count > 0 && s.countOpen(model.KindTaint) < model.MaxOpenTaints/2; count-- {
		key := s.origins.due.pop()
		changesJobs = s.visitOrigin(key, readOutgoingTaints()[key.Name]) || changesJobs
	}
	if changesJobs {
		s.nextPoll = 0
	} else if isPollDue {
		s.checkDeliveries()
	}
	s.hasBacklog = s.hasBacklog || s.auditedCount > 0
	return changesJobs
}

// selectChangedOrigins reads no stream.
func (s *importScheduler) selectChangedOrigins() {
	s.origins.shared = nil
	for _, origin := range s.topology.Mirrored {
		if _, latest := s.describeMirror(origin); s.origins.isImported(origin, latest.MirrorVersion) {
			s.backlogs.importedEnds[origin] = latest.Position
		} else {
			s.origins.due.push(newOriginKey(origin))
		}
	}
	s.origins.selectNextUnchanged(s.topology.Mirrored)
}

// visitOrigin imports the next events of the origin of key, and records which of outgoingTaints it has applied.
func (s *importScheduler) visitOrigin(key model.Key, outgoingTaints []*model.Taint) (changesJobs bool) {
	origin := key.Name
	if s.topology.Statuses[origin].UnindexedEvents > 0 {
		return false // A later poll imports it. A read now would index its backlog ahead of more urgent work.
	}
	visible, _ := s.describeMirror(origin)
	var progress importProgress
	var stepErr error
	decisionCount, succeeded := s.attemptStep(key, func() error {
		progress, stepErr = s.importOrigin(key, min(visible.Position, s.topology.Statuses[origin].Position))
		if stepErr == nil && !progress.awaitsAudit {
			stepErr = s.recordAppliedTaints(key, origin, outgoingTaints)
		}
		return stepErr
	})
	if model.IsPending(stepErr) {
		return false
	}
	// No evaluation may be older than an import, which can have found that nothing uses an instance.
	s.lineage.refreshedPosition = 0
	delete(s.origins.importedVersions, origin)
	switch current := s.audits[origin]; {
	case !succeeded:
		// An unreadable outbox must not stop the requests whose backlog has arrived.
		s.backlogs.importedEnds[origin] = s.topology.Statuses[origin].Position
	case decisionCount > 0 || progress.awaitsAudit && s.auditedCount > 0:
		s.origins.due.push(key)
	case progress.isComplete && (current == nil || current.repeatAt == 0):
		s.origins.importedVersions[origin] = visible.MirrorVersion
	}
	return succeeded && progress.importsJobs
}

// importProgress is the result of importOrigin. isComplete is true if the mirror has no message that must wait.
type importProgress struct{ awaitsAudit, importsJobs, isComplete bool }

// importOrigin imports the jobs of the origin of key, and its invalidations and messages up to the position mirrorEnd.
// Later ones wait, because a request records the end that the status has, and this round's evaluations may lack them.
func (s *importScheduler) importOrigin(key model.Key, mirrorEnd api.Position) (progress importProgress, err error) {
	origin := key.Name
	if err := s.readDeclaration(origin); err != nil {
		return progress, err
	}
	if hasEnded, err := s.auditHistory(key, origin); !hasEnded || err != nil {
		return importProgress{awaitsAudit: true}, err
	}
	// The outbox is read first, so a want never overtakes a job or an invalidation that origin appended before it.
	messages, err := s.readUnimported(model.KindOutbox.Stream(origin, s.state.Realm))
	if err != nil {
		return progress, err
	}
	progress.isComplete = len(messages.Events) == 0
	s.backlogs.importedEnds[origin] = mirrorEnd
	if !progress.isComplete {
		s.backlogs.importedEnds[origin] = min(mirrorEnd, messages.Events[0].Position-1)
	}
	isAfterEnd := func(event api.Event) bool { return event.Position > mirrorEnd }
	messages.Events = slices.DeleteFunc(messages.Events, isAfterEnd)
	var refusals map[api.Version]string
	if messages.Events, refusals, err = s.selectExportedMessages(origin, messages.Events); err != nil {
		return progress, err
	}
	progress.importsJobs, err = s.importJobs(key, origin, hasOnlyOutcomes(messages.Events))
	if errors.Is(err, errInputsInTransit) {
		progress.isComplete = false
	} else if model.IsNotExported(err) {
		// Messages are delayed until the job is exported, but invalidations are imported.
		messages.Events, progress.isComplete = nil, false
	} else if progress.importsJobs || err != nil {
		return progress, err
	}
	invalidations, err := s.readUnimported(model.InvalidationStream(origin))
	if err != nil {
		return progress, err
	}
	progress.isComplete = progress.isComplete && len(invalidations.Events) == 0
	if imported, found := s.state.Imports[model.InvalidationStream(origin)]; found && len(invalidations.Events) == 0 {
		if superseded, err := s.environment.Reader.SupersedeCursor(imported, s.topology.Statuses[origin]); err != nil {
			return progress, err
		} else if superseded != nil {
			s.addDecision(key).RecordImport(*superseded)
		}
	}
	invalidations.Events = slices.DeleteFunc(invalidations.Events, isAfterEnd)
	if len(invalidations.Events) > 0 {
		// A want that follows a taint in origin must not be satisfied by what was built from the tainted instance.
		messages.Events = slices.DeleteFunc(messages.Events, func(event api.Event) bool { return event.Position > invalidations.Events[0].Position })
	}
	importMessage := func(batch *model.Batch, event api.Event) error {
		return s.importMessage(batch, event, refusals[event.Version])
	}
	return progress, errors.Join(s.importEvents(key, messages, importMessage), s.importEvents(key, invalidations, s.importInvalidation))
}

// readDeclaration records which realms origin mirrors, or that this is unknown.
func (s *importScheduler) readDeclaration(origin string) error {
	declaration, err := s.environment.Reader.ReadDeclaration(origin)
	switch {
	case err == nil:
		s.origins.setDeclaration(origin, declaration)
	case model.IsUnreadable(err):
		delete(s.origins.declarations, origin)
		return nil
	}
	return err
}

// readUnimported returns the next events of another realm's stream.
func (s *importScheduler) readUnimported(stream string) (api.StreamPage, error) {
	request := api.ReadStreamRequest{Stream: stream, Limit: maxImportEvents}
	if imported, found := s.state.Imports[stream]; found {
		_, current, err := s.environment.Reader.ReadImportCursor(stream, imported.Version)
		switch {
		case model.IsLost(err):
			// The mirror keeps a deleted prefix only if the current history shares it.
			request.From, request.History = new(imported.Version+1), api.CurrentHistory
		case current == nil:
			return api.StreamPage{}, err
		case !isOtherHistory(*current, imported):
			request.From, request.History = new(imported.Version+1), current.History
		default:
			// Imports are idempotent, so another history is read from its start.
			start, err := s.environment.Reader.FindReimportStart(imported)
			if err != nil {
				return api.StreamPage{}, err
			}
			request.From, request.History = new(start), current.History
		}
	}
	return s.environment.Reader.ReadPastLostPrefix(request)
}

// isOtherHistory reports whether current, whose version is at most that of imported, shows that the
// origin has lost the imported event. Times are compared too, because a stored cursor of format version 1 has no history.
func isOtherHistory(current, imported model.ImportCursor) bool {
	if current.Version == imported.Version {
		return !current.Time.Equal(imported.Time) || imported.EventID != "" && current.EventID != imported.EventID
	}
	return imported.History != 0 && current.History != imported.History || current.Time.After(imported.Time)
}

// importEvents records the effects of events and the cursor in one append.
func (s *importScheduler) importEvents(key model.Key, page api.StreamPage, importEvent func(*model.Batch, api.Event) error) error {
	events := page.Events
	if len(events) == 0 {
		return nil
	}
	_, history, err := s.environment.Reader.ReadImportCursor(model.HistoryStream(key.Name), api.StreamEnd)
	if err := model.IgnoreLost(err); err != nil {
		return err
	}
	batch := s.addDecision(key)
	var cursor model.ImportCursor
	var pendingErr error
	for ; len(events) > 0 && !batch.IsFull(); events = events[1:] {
		// The reads of all events start at once.
		if err := importEvent(batch, events[0]); model.IsPending(err) {
			pendingErr = err
		} else if err != nil {
			return err
		}
		cursor = model.NewImportCursor(events[0], page.History)
	}
	if history != nil && history.History == cursor.History {
		cursor.HistoryCount = int64(history.Version) + 1
		if cursor.Stream == model.InvalidationStream(key.Name) && s.topology.FormatVersion >= format.V4 {
			if cursor.Lineage, err = s.environment.Reader.ReadLineage(key.Name); err != nil {
				return err
			}
		}
	}
	batch.RecordImport(cursor)
	return pendingErr
}

// importInvalidation creates a local taint if this realm, or one that it mirrors, may have read one of the tainted
// instances. For the latter, the taint only cancels the runs that read their consumers.
func (s *importScheduler) importInvalidation(batch *model.Batch, event api.Event) error {
	announced, err := model.Decode[model.TaintCreated](event)
	if err != nil {
		model.ReportMalformed(event, err)
		return nil
	}
	origin, _ := api.SplitStream(event.Stream)
	isLiveInput := make(map[api.Instance]bool)
	for _, run := range s.state.Runs {
		for _, input := range run.Inputs {
			isLiveInput[input.Instance] = true
		}
	}
	taint := model.TaintCreated{Reason: model.FormatMessage("%s", announced.Reason), NoRebuild: announced.NoRebuild}
	if s.topology.FormatVersion >= format.V3 {
		taint.Cause = announced.Cause // An earlier format version treats a replaced instance as invalid.
	}
	for _, instance := range announced.Instances {
		isUsed := isLiveInput[instance]
		if err := s.environment.Reader.VisitConsumers(s.state.Realm, instance.RunID, 0, func(api.Instance, api.Version) (bool, error) {
			isUsed = true
			return false, nil
		}); err != nil {
			return err
		}
		if model.RunRealm(instance.RunID) == origin && (isUsed || taint.Cause != model.CauseReplaced && instance.Partition != "" && s.origins.isShared(&s.topology, origin)) {
			taint.Instances = append(taint.Instances, instance)
		}
	}
	if len(taint.Instances) > 0 {
		batch.CreateTaint(s.generateCascadeID(origin), taint)
	}
	return nil
}

const cascadeIDPrefix = model.GeneratedIDPrefix + "cascade:"

func (s *importScheduler) generateCascadeID(origin string) string {
	return cascadeIDPrefix + origin + ":" + s.generateID()
}

// readPastInvalidations is the model.Reader for the partitions that runs read.
func (s *schedulerCore) readPastInvalidations(request api.ReadStreamRequest) (api.StreamPage, error) {
	return s.environment.Reader.SkipOutdatedPartitions(s.state.Imports, s.topology)(request)
}

// declareMirrors lets realms without a direct link to this one see that their requests are read.
// It lists linked realms too, because a node of theirs may have lost its record of the link.
func (s *importScheduler) declareMirrors() error {
	stream := model.RelayedStream(s.state.Realm)
	declared, version, err := model.ReadLatest[model.MirrorsDeclared](s.environment.Reader, stream, model.TypeMirrorsDeclared)
	current := model.MirrorsDeclared{Realms: s.topology.Mirrored, Retired: s.listRetiredOrigins()}
	isNeeded := len(s.state.Jobs) > 0 || version != api.NoStream || s.hasEpoch && len(current.Retired) > 0
	if err == nil && isNeeded && (!slices.Equal(declared.Realms, current.Realms) || !slices.Equal(declared.Retired, current.Retired)) {
		s.addDecision(relayedKey).Add(stream, api.AnyVersion, model.TypeMirrorsDeclared, current)
	}
	return err
}

// listRetiredOrigins includes the realms that were retired before a restore without the mirrors.
func (s *importScheduler) listRetiredOrigins() []string {
	origins := slices.Concat(s.state.RetiredOrigins, s.topology.Mirrored)
	slices.Sort(origins)
	return slices.DeleteFunc(slices.Compact(origins), func(origin string) bool {
		mirror, isMirrored := s.topology.Statuses[origin]
		return isMirrored && !mirror.Retired
	})
}
