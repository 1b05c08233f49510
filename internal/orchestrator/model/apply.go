package model

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

var errUnexpected = errors.New("the event type is not valid at this point of the stream")

// Apply folds the next event under StreamPrefix into the state. An error describes a malformed event, which has been skipped.
func (s *State) Apply(event api.Event) (err error) {
	defer RecoverPanic(&err)
	s.Timeline.observeCommitTime(event.Time, s.Position)
	s.Position = event.Position
	// The stream name may share memory with a whole block of the store's cache.
	event.Stream = strings.Clone(event.Stream)
	kind, name := SplitStream(event.Stream)
	switch kind {
	case KindRun:
		return s.applyRunEvent(name, event)
	case KindWant:
		return s.applyWantEvent(name, event)
	case KindPartition:
		if target := s.Targets[s.Realm+"/"+name]; target != nil && event.Seal {
			target.IsSealed = true
		}
		s.notifyObserver(KindPartition, s.Realm+"/"+name)
		return nil
	case KindJob:
		return s.applyJobEvent(name, event)
	case KindSchedule:
		return applyData(event, TypeScheduleFired, func(fired ScheduleFired) {
			s.LastTicks[name] = fired.Tick
			s.Timeline.observeReading(fired.Tick)
		})
	case KindWorker:
		return s.applyWorkerEvent(name, event)
	case KindTaint:
		return s.applyTaintEvent(name, event)
	case KindBackfill:
		return s.applyBackfillEvent(name, event)
	case KindScheduler:
		return s.applySchedulerEvent(event)
	case KindLog:
		s.applyLogEvent(name, event)
		return nil
	case KindStale:
		s.notifyObserver(KindPartition, s.Realm+"/"+name)
		return s.applyStaleEvent(s.Realm+"/"+name, event)
	case KindPresence:
		s.RecordRenewal(name)
		return nil
	case KindOutput, KindCopy, KindCode, KindConsumer, KindQueue, KindOutbox, KindOperation, KindCommand:
		return nil
	}
	return errUnexpected
}

// applyData calls apply with the data of event, which must have expectedType.
func applyData[T any](event api.Event, expectedType string, apply func(T)) error {
	if event.Type != expectedType {
		return errUnexpected
	}
	data, err := Decode[T](event)
	if err == nil {
		apply(data)
	}
	return err
}

// DecodeFirst decodes the event that starts the stream of a want, run, taint or backfill.
func DecodeFirst[T any](event api.Event, expectedType string) (header Header, data T, err error) {
	if event.Type != expectedType || event.Version != 0 || event.Seal {
		return header, data, errUnexpected
	}
	_, id := SplitStream(event.Stream)
	data, err = Decode[T](event)
	return Header{ID: id, Position: event.Position, CreatedAt: event.Time}, data, err
}

func (s *State) applySchedulerEvent(event api.Event) error {
	switch stream, suffix, _ := splitSuccessor(event.Stream); stream {
	case EpochStream(s.Realm):
		s.Epoch, s.EpochSuffix = event.Version, suffix
		if started, _ := Decode[EpochStarted](event); started.ExaminesNewSources && !s.ExaminesNewSources {
			s.ExaminesNewSources = true
			s.recordPatternPositions(1)
		}
	case CancelStream(s.Realm):
		s.CancelVersion, s.CancelSuffix = event.Version, suffix
		if recorded, _ := Decode[CancelRecorded](event); recorded.FailedBackfillID != "" {
			s.cancelBackfillWants(recorded.FailedBackfillID, true)
		}
	case ClockStream(s.Realm):
		return applyData(event, TypeLeaseClockAdvanced, s.advanceLeaseClock)
	case TimeStream(s.Realm):
		return s.applyTimeEvent(event)
	case OpenItemsStream(s.Realm):
		s.EndsSinceListing = 0
	case ScanStream(s.Realm):
		return s.applyScanEvent(event)
	case RelayedStream(s.Realm):
		return applyData(event, TypeMirrorsDeclared, func(declared MirrorsDeclared) { s.RetiredOrigins = declared.Retired })
	case InboxStream(s.Realm):
		return applyData(event, TypeStreamImported, s.applyImport)
	}
	return nil
}

// DecodeJob returns the valid definition in a JobDefined or JobImported event.
func DecodeJob(event api.Event) (*Job, error) {
	job := &Job{}
	_, job.Key = SplitStream(event.Stream)
	expectedKey, err := "", errUnexpected
	switch event.Type {
	case TypeJobDefined, TypeJobDefinedV2, TypeJobDefinedV3, TypeCanaryDefined:
		var defined JobDefined
		defined, err = Decode[JobDefined](event)
		job.Info = NewJobInfo(defined, partition.Realm(event.Stream), event.Version)
		job.Info.UpdatedAt = event.Time
		expectedKey = job.Info.Name
	case TypeJobImported:
		job.Info, err = Decode[api.JobInfo](event)
		expectedKey = ImportedID(job.Info.Realm, job.Info.Name)
	}
	if err != nil {
		return nil, err
	}
	if job.Key != expectedKey {
		return nil, fmt.Errorf("job %q does not belong in stream %q", job.Info.Name, event.Stream)
	}
	if len(job.Info.CanaryRealms) > 0 != (event.Type == TypeCanaryDefined) && event.Type != TypeJobImported {
		return nil, errUnexpected
	}
	if err := job.Compile(); err != nil {
		return nil, err
	}
	return job, nil
}

func (s *State) applyJobEvent(key string, event api.Event) error {
	if event.Stream == CatalogStream(s.Realm) {
		s.CatalogVersion = event.Version
	}
	switch event.Type {
	case TypeCatalogPublished:
		return nil
	case TypeJobDeleted:
		delete(s.Jobs, key)
		delete(s.LastTicks, key)
		delete(s.Canaries, key)
	default:
		job, err := DecodeJob(event)
		if err != nil {
			return err
		}
		if event.Type == TypeCanaryDefined {
			s.setCanary(job)
		} else {
			s.Jobs[key] = job
			delete(s.Canaries, key)
		}
	}
	previous := s.activeJobs
	s.indexJobs()
	s.pruneStreaks()
	for name, target := range s.Targets {
		if len(target.DiscoveredInputs) == 0 {
			continue
		}
		// The new definition reports the inputs that it needs.
		before, _ := previous.FindJob(name)
		if after, _ := s.activeJobs.FindJob(name); after != before {
			target.DiscoveredInputs = nil
		}
	}
	s.updateSourceGaps(previous)
	s.updateScans(key)
	for _, job := range s.activeJobs {
		if job.Spec.Ticks != nil && !slices.ContainsFunc(previous, job.HasSameTicks) && event.Time.After(s.LastTicks[job.Key]) {
			s.LastTicks[job.Key], s.Timeline.LatestStart = s.findScheduleStart(job, previous, event.Time), event.Time
		}
	}
	s.notifyObserver(KindJob, key)
	return nil
}

// findScheduleStart returns the time after which the schedule of job fires, which takes effect at changeTime.
// It has no earlier ticks, unless it takes over a partition from the schedule that its job has in previous.
func (s *State) findScheduleStart(job *Job, previous JobSet, changeTime time.Time) time.Time {
	index := slices.IndexFunc(previous, func(replaced *Job) bool { return replaced.Key == job.Key && replaced.Spec.Ticks != nil })
	if index < 0 {
		return changeTime
	}
	return job.Spec.Ticks.FindStartAfter(previous[index].Spec.Ticks, s.LastTicks[job.Key], changeTime)
}

// HasSameTicks reports whether other is the same job as j, which must have a schedule, and fires at the same times.
func (j *Job) HasSameTicks(other *Job) bool {
	first, second := j.Info.Schedule, other.Info.Schedule
	return j.Key == other.Key && second != nil && first.Cron == second.Cron && first.TimeZone == second.TimeZone
}

// ParsePartitions returns the range of the backfill.
func (b BackfillCreated) ParsePartitions() (partition.Range, error) {
	return partition.ParseRealmRange(b.Partition, api.MaxBackfillPartitions)
}

func (s *State) applyBackfillEvent(id string, event api.Event) error {
	backfill := s.Backfills[id]
	switch {
	case backfill == nil && (event.Type == TypeBackfillCancelRequested || event.Type == TypeBackfillFailed):
		return nil
	case backfill == nil:
		header, created, err := DecodeFirst[BackfillCreated](event, TypeBackfillCreated)
		var names partition.Range
		if err == nil {
			names, err = created.ParsePartitions()
		}
		if err == nil && partition.Realm(created.Partition) == s.Realm {
			s.Backfills[id] = &Backfill{Header: header, BackfillCreated: created, names: names}
			s.addBackfillCount(id, 1)
		}
		return err
	case event.Seal:
		delete(s.Backfills, id)
		s.addBackfillCount(id, -1)
		s.cancelBackfillWants(id, event.Type == TypeBackfillCanceled)
		return nil
	}
	return applyData(event, TypeBackfillAdvanced, func(progress BackfillProgress) {
		backfill.Recorded = progress
		backfill.Progress.CreatedCount = max(backfill.Progress.CreatedCount, progress.CreatedCount)
	})
}

// cancelBackfillWants ends the open wants of the backfill id. With includesDerived, its repetitions and its wants for omitted inputs end too.
func (s *State) cancelBackfillWants(id string, includesDerived bool) {
	if includesDerived {
		s.cancelResumptions(id)
	}
	for _, want := range SortByCreation(s.Wants) {
		if (want.BackfillID == id || want.ConsumerBackfillID == id && includesDerived) && want.Outcome == nil {
			s.detachWant(want)
			s.decideWant(want, WantOutcome{State: api.WantCanceled, Message: "the backfill was canceled"})
		}
	}
}
