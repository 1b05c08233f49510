package scheduler

import (
	"cmp"
	"errors"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

const maxImportEvents = 500

// planImports copies what other realms ask of this one into local events. It
// reads three streams per mirrored realm, whatever else that realm appends: its
// job catalog, its outbox for this realm and its invalidations. It reports
// whether the active jobs are about to change.
func (s *Scheduler) planImports() (changesJobs bool) {
	s.inheritBacklogs()
	if s.deleteUntrustedJobs() {
		s.nextPoll = 0
		return true
	}
	s.attemptStep(relayedKey, s.declareMirrors)
	outgoingTaints := s.groupOutgoingTaints()
	s.auditedCount, s.sharedOrigins = 0, nil
	for _, origin := range s.topology.Mirrored {
		if s.countOpen(model.KindTaint) >= model.MaxOpenTaints/2 {
			break // An imported taint cannot be refused, so imports wait until open taints have been applied.
		}
		if slices.Contains(s.topology.Unindexed, origin) {
			continue // A later poll imports it. Waiting would delay leases and local wants.
		}
		key := model.Key{Kind: model.KindOutbox, Name: origin}
		decisionCount, succeeded := s.attemptStep(key, func() error {
			if hasEnded, err := s.auditHistory(key, origin); !hasEnded || err != nil {
				return err
			}
			importsJobs, err := s.importOrigin(key, origin)
			changesJobs = changesJobs || importsJobs
			return cmp.Or(err, s.recordAppliedTaints(key, origin, outgoingTaints[origin]), s.failUndeliverableWants(key, origin))
		})
		if !succeeded {
			s.removeArrivedBounds(origin)
		}
		if decisionCount > 0 {
			s.nextPoll = 0
		}
	}
	if s.auditedCount > 0 {
		s.nextPoll, s.hasBacklog = 0, true
	}
	return changesJobs
}

func (s *Scheduler) importOrigin(key model.Key, origin string) (importsJobs bool, err error) {
	// The outbox is read first, so a want never overtakes a job or an invalidation that origin appended before it.
	messages, err := s.readUnimported(model.KindOutbox.Stream(origin, s.state.Realm))
	var refusals map[api.Version]string
	if err == nil {
		s.updateBacklog(origin, messages)
		messages.Events, refusals, err = s.selectExportedMessages(origin, messages.Events)
	}
	if err != nil {
		return false, err
	}
	importsJobs, err = s.importJobs(key, origin)
	if model.IsNotExported(err) {
		messages.Events = nil // Messages are delayed until the job is exported, but invalidations are imported.
	} else if importsJobs || err != nil {
		return importsJobs, err
	}
	invalidations, err := s.readUnimported(model.InvalidationStream(origin))
	if err != nil {
		return false, err
	}
	if len(invalidations.Events) > 0 {
		// A want that follows a taint in origin must not be satisfied by what was built from the tainted instance.
		messages.Events = slices.DeleteFunc(messages.Events, func(event api.Event) bool { return event.Position > invalidations.Events[0].Position })
	}
	importMessage := func(batch *model.Batch, event api.Event) error {
		return s.importMessage(batch, event, refusals[event.Version])
	}
	return false, errors.Join(s.importEvents(key, messages, importMessage), s.importEvents(key, invalidations, s.importInvalidation))
}

// readUnimported returns the next events of another realm's stream.
func (s *Scheduler) readUnimported(stream string) (api.StreamPage, error) {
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
			// Imports are idempotent, so another history is read from its start.
			request.From, request.History = new(imported.Version+1), current.History
		}
	}
	return s.environment.Reader.ReadPastLostPrefix(request)
}

// isOtherHistory reports whether current, whose version is at most that of imported, shows that the
// origin has lost the imported event. Times are compared too, because a cursor of format version 1 has no history.
func isOtherHistory(current, imported model.ImportCursor) bool {
	if current.Version == imported.Version {
		return !current.Time.Equal(imported.Time) || imported.EventID != "" && current.EventID != imported.EventID
	}
	return imported.History != 0 && current.History != imported.History || current.Time.After(imported.Time)
}

// importEvents records the effects of events and the cursor in one append.
func (s *Scheduler) importEvents(key model.Key, page api.StreamPage, importEvent func(*model.Batch, api.Event) error) error {
	events := page.Events
	if len(events) == 0 {
		return nil
	}
	batch := s.addDecision(key)
	var cursor model.ImportCursor
	for ; len(events) > 0 && !batch.IsFull(); events = events[1:] {
		if err := importEvent(batch, events[0]); err != nil {
			return err
		}
		cursor = model.NewImportCursor(events[0], page.History)
	}
	batch.RecordImport(cursor)
	return nil
}

// isSharedOrigin reports whether another mirrored realm may mirror origin, and so may have consumers of its instances.
func (s *Scheduler) isSharedOrigin(origin string) bool {
	if s.sharedOrigins != nil {
		return s.sharedOrigins[origin]
	}
	shared := make(map[string]bool)
	for _, realm := range s.topology.Mirrored {
		if slices.Contains(s.topology.Unindexed, realm) {
			continue
		}
		declared, _, err := model.ReadLatest[model.MirrorsDeclared](s.environment.Reader, model.RelayedStream(realm), model.TypeMirrorsDeclared)
		if s.topology.Statuses[realm].Filtered || err != nil {
			// Its declaration is redacted or unreadable.
			declared.Realms = s.topology.Mirrored
		}
		for _, mirrored := range declared.Realms {
			shared[mirrored] = shared[mirrored] || mirrored != realm
		}
		if err != nil {
			break // Each further read could take its whole timeout.
		}
	}
	s.sharedOrigins = shared
	return shared[origin]
}

// importInvalidation creates a local taint if this realm, or one that it mirrors, may have read one of the tainted
// instances. For the latter, the taint only starts the model.LineageCheck that keeps their consumers out of use.
func (s *Scheduler) importInvalidation(batch *model.Batch, event api.Event) error {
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
	for _, instance := range announced.Instances {
		isUsed := isLiveInput[instance]
		if err := s.environment.Reader.VisitConsumers(s.state.Realm, instance.RunID, 0, func(api.Instance, api.Version) (bool, error) {
			isUsed = true
			return false, nil
		}); err != nil {
			return err
		}
		if model.RunRealm(instance.RunID) == origin && (isUsed || instance.Partition != "" && s.isSharedOrigin(origin)) {
			taint.Instances = append(taint.Instances, instance)
		}
	}
	if len(taint.Instances) > 0 {
		batch.CreateTaint(s.generateCascadeID(origin), taint)
	}
	return nil
}

const cascadeIDPrefix = model.GeneratedIDPrefix + "cascade:"

func (s *Scheduler) generateCascadeID(origin string) string {
	return cascadeIDPrefix + origin + ":" + s.generateID()
}

// readPastInvalidations is the model.Reader for the partitions that runs read.
func (s *Scheduler) readPastInvalidations(request api.ReadStreamRequest) (api.StreamPage, error) {
	return s.environment.Reader.SkipOutdatedPartitions(s.state.Imports, s.topology)(request)
}

// declareMirrors lets realms without a direct link to this one see that their requests are read.
// It lists linked realms too, because a node of theirs may have lost its record of the link.
func (s *Scheduler) declareMirrors() error {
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
func (s *Scheduler) listRetiredOrigins() []string {
	origins := slices.Concat(s.state.RetiredOrigins, s.topology.Mirrored)
	slices.Sort(origins)
	return slices.DeleteFunc(slices.Compact(origins), func(origin string) bool {
		mirror, isMirrored := s.topology.Statuses[origin]
		return isMirrored && !mirror.Retired
	})
}
