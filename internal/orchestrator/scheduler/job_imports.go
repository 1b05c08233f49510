package scheduler

import (
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// inputGrantTimeout is the time after which a publisher whose mirror is complete is known not to export an input, as after the loss of an archive.
const inputGrantTimeout = time.Minute

var errInputsInTransit = errors.New("the new inputs of the changed jobs have not arrived")

// hasOnlyOutcomes reports whether each of messages answers a want of this realm. Any other must not overtake a job change.
func hasOnlyOutcomes(messages []api.Event) bool {
	return !slices.ContainsFunc(messages, func(event api.Event) bool {
		message, _ := model.Decode[model.Message](event)
		return message.WantOutcome == nil
	})
}

func (s *importScheduler) isTrusted(origin string) bool {
	return origin == s.state.Realm || api.MatchRealm(s.config.TrustedRealms, origin)
}

// deleteUntrustedJobs reports whether the State has jobs from a realm that is no longer trusted.
func (s *importScheduler) deleteUntrustedJobs() (found bool) {
	for _, key := range slices.Sorted(maps.Keys(s.state.Jobs)) {
		if s.isTrusted(s.state.Jobs[key].Info.Realm) {
			continue
		}
		found = true
		if !s.isDelayed(trustKey) {
			s.addDecision(trustKey).Add(model.KindJob.Stream(s.state.Realm, key), api.AnyVersion, model.TypeJobDeleted, model.Empty{})
		}
	}
	return found
}

// importJobs makes the imported jobs of origin equal to those of its latest catalog that apply here.
// With mayAwaitInputs, it returns errInputsInTransit instead while every changed definition waits for a new input.
func (s *importScheduler) importJobs(key model.Key, origin string, mayAwaitInputs bool) (changesJobs bool, err error) {
	if !s.isTrusted(origin) {
		return false, nil
	}
	catalog, latest, err := s.environment.Reader.ReadImportCursor(model.CatalogStream(origin), api.StreamEnd)
	if latest == nil {
		return false, err
	}
	cursor, imported := *latest, s.state.Imports[catalog.Stream]
	isMirrorBehind := cursor.Version < imported.Version && !isOtherHistory(cursor, imported)
	if isMirrorBehind || s.comparedCatalogs[origin] == cursor {
		return false, nil
	}
	changes, err := s.listJobChanges(origin, catalog, mayAwaitInputs)
	if err != nil {
		return false, err
	}
	if len(changes) == 0 {
		s.comparedCatalogs[origin] = cursor
		return false, nil
	}
	batch := s.addDecision(key)
	for _, jobKey := range slices.Sorted(maps.Keys(changes)) {
		batch.AddEvent(model.KindJob.Stream(s.state.Realm, jobKey), api.AnyVersion, changes[jobKey])
	}
	batch.RecordImport(cursor)
	return true, nil
}

// readExactVersion is a model.Reader for the versions that a catalog lists. A job that has
// become exported can arrive after the catalog, and a backward read would then return an earlier version.
func (s *importScheduler) readExactVersion(request api.ReadStreamRequest) (api.StreamPage, error) {
	page, err := s.environment.Reader(request)
	if err == nil && page.LastVersion < request.ResolveFrom() {
		err = api.Errorf(api.CodePermissionDenied, "version %d of stream %q has not been exported yet", request.ResolveFrom(), request.Stream)
	}
	return page, err
}

// listJobChanges returns the event to append to each local job stream, by its NAME.
func (s *importScheduler) listJobChanges(origin string, catalogEvent api.Event, mayAwaitInputs bool) (map[string]api.NewEvent, error) {
	catalog, err := model.Decode[model.CatalogPublished](catalogEvent)
	if err != nil {
		model.ReportMalformed(catalogEvent, err)
		return nil, nil
	}
	published, err := model.Reader(s.readExactVersion).ReadJobs(origin, catalog)
	changes, waitingCount := make(map[string]api.NewEvent), 0
	for jobKey, job := range s.state.Jobs {
		if job.Info.Realm == origin {
			changes[jobKey] = api.NewEvent{Type: model.TypeJobDeleted, Data: model.Encode(model.Empty{})}
		}
	}
	published = published.SelectForRealm(s.state.Realm)
	if err == nil {
		s.recordPublishedJobs(origin, published)
	}
	for _, job := range published {
		jobKey := model.ImportedID(origin, job.Info.Name)
		if s.topology.FormatVersion < format.V3 {
			if job.Spec.NeedsFormatV3() {
				slog.Warn("skipped a definition that needs format version 3; upgrade every node of this realm",
					"job", job.Info.Name, "publisher", origin)
				delete(changes, jobKey)
				continue
			}
			job.Info.Secrets = nil
		}
		// An import at format version 2 has dropped the secrets.
		current := s.state.Jobs[jobKey]
		if current != nil && current.Info.Version == job.Info.Version && current.Info.UpdatedAt.Equal(job.Info.UpdatedAt) &&
			slices.Equal(current.Info.Secrets, job.Info.Secrets) {
			delete(changes, jobKey)
			continue
		}
		if err == nil && current != nil && !job.Info.RebuildRequested {
			job.Info.RebuildRequested, err = s.findSkippedRebuildRequest(&current.Info, job.Info.Version)
		}
		if err == nil {
			err = s.checkCodeArrival(&job.Info)
		}
		if err == nil && current != nil && mayAwaitInputs {
			if err = s.checkInputArrival(current, job, catalogEvent); model.IsNotExported(err) {
				waitingCount, err = waitingCount+1, nil
			}
		}
		if err == nil && current != nil {
			err = s.checkMissedTicks(current, &model.Job{Key: jobKey, Info: job.Info})
		}
		changes[jobKey] = api.NewEvent{Type: model.TypeJobImported, Data: model.Encode(job.Info)}
	}
	if err == nil && waitingCount > 0 && waitingCount == len(changes) {
		return nil, errInputsInTransit
	}
	return changes, err
}

func (s *importScheduler) recordPublishedJobs(origin string, published model.JobSet) {
	if !slices.EqualFunc(s.publishedJobs[origin], published, func(previous, job *model.Job) bool {
		return previous.Info.Name == job.Info.Name && previous.Info.CodeVersion == job.Info.CodeVersion
	}) {
		s.publishedJobs[origin] = published
		s.lineage.hasOutdatedFacts = true
	}
}

// findSkippedRebuildRequest reports whether a definition after imported and before the version end has a request that imported lacks.
func (s *importScheduler) findSkippedRebuildRequest(imported *api.JobInfo, end api.Version) (found bool, err error) {
	err = s.environment.Reader.VisitEvents(model.KindJob.Stream(imported.Realm, imported.Name), imported.Version+1, func(event api.Event) (bool, error) {
		defined, err := model.Decode[model.JobDefined](event)
		isOtherCanary := len(defined.CanaryRealms) > 0 && !api.MatchRealm(defined.CanaryRealms, s.state.Realm)
		if err == nil && event.Version < end && defined.RebuildRequested && !isOtherCanary {
			found = !imported.RebuildRequested || model.NewJobInfo(defined, imported.Realm, event.Version).CodeVersion != imported.CodeVersion
		}
		return !found && event.Version < end, nil
	})
	return found, err
}

// checkCodeArrival delays the import of job until its code is in the mirror. If the link fails meanwhile, the previous definition stays in use.
func (s *importScheduler) checkCodeArrival(job *api.JobInfo) error {
	if job.CodeHash == "" {
		return nil
	}
	stream := model.KindCode.Stream(job.Realm, job.CodeHash)
	hasArrived, err := s.environment.Reader.IsSealed(stream)
	if err == nil && !hasArrived {
		err = api.Errorf(api.CodePermissionDenied, "stream %q has not been exported yet", stream)
	}
	return err
}

// checkInputArrival returns api.CodePermissionDenied until the realm holds the constant inputs that next adds to current.
// An input that the publisher has not built delays nothing. Nor does one that it has not exported within inputGrantTimeout of catalogEvent.
func (s *importScheduler) checkInputArrival(current, next *model.Job, catalogEvent api.Event) error {
	origin, previousInputs := next.Info.Realm, current.Spec.ListConstantInputs(s.state.Realm)
	mirror := s.topology.Statuses[origin]
	isGrantOverdue := mirror.LastContact != nil && mirror.Position >= mirror.SourcePosition && mirror.LastContact.Sub(catalogEvent.Time) > inputGrantTimeout
	for _, name := range next.Spec.ListConstantInputs(s.state.Realm) {
		if partition.Realm(name) != origin || slices.Contains(previousInputs, name) {
			continue
		}
		head, err := s.environment.Reader.ReadPartition(name)
		if err == nil {
			head, err = s.environment.Reader.ReadInstance(name, head)
		}
		if model.IsNotExported(err) && !isGrantOverdue || err != nil && !model.IsUnreadable(err) {
			return err
		}
		input := model.Input{Instance: api.Instance{Partition: name, RunID: head.RunID}, Output: head.Output}
		if s.environment.AwaitsOutput != nil && s.environment.AwaitsOutput(input) {
			return api.Errorf(api.CodePermissionDenied, "the output of %s, a new input of job %q, has not arrived yet", name, next.Info.Name)
		}
	}
	return nil
}

// checkMissedTicks delays the import of next, as checkCodeArrival does, while the schedule that it replaces has ticks to fire.
// A new schedule starts at its import. A schedule that cannot fire for another reason than the clock delays nothing.
func (s *importScheduler) checkMissedTicks(current, next *model.Job) error {
	if current.Spec.Ticks == nil || next.Info.Schedule == nil || current.HasSameTicks(next) || !slices.Contains(s.state.ActiveJobs(), current) {
		return nil
	}
	canFire := !s.ticks.isRepairing() && !s.isDelayed(model.Key{Kind: model.KindSchedule, Name: current.Key}) && s.countOpen(model.KindWant) < model.MaxOpenWants
	if tick := current.Spec.Ticks.FindNext(s.state.LastTicks[current.Key]); !canFire || tick.IsZero() || s.environment.RealmTime.Sub(tick) <= time.Second {
		return nil
	}
	return api.Errorf(api.CodePermissionDenied, "job %q has ticks of its previous schedule to fire", current.Info.Name)
}
