package scheduler

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/jobspec"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

const (
	// maxRoundSourceEvents and maxRoundStaleChecks bound the events and the partitions that one round reads.
	maxRoundSourceEvents = 2048
	maxRoundStaleChecks  = 256
	// maxUnrecordedPositions bounds what the next scheduler reads again.
	maxUnrecordedPositions = 256
	// The other two limits apply after a source event, which retention must not delete first. That takes a segment of 16 MiB.
	maxUnrecordedSourcePositions = 16
	maxUnrecordedAge             = 5 * time.Second
	// maxUnrecordedOtherAge applies after any other event, which retention by age can delete before maxUnrecordedPositions follow.
	maxUnrecordedOtherAge = 10 * time.Minute
)

var staleSearchKey = model.Key{Kind: model.KindStale, Name: "search"}

// staleSearch finds the instances that late events or a new code version make stale.
//
// It reads the realm's log through the index, once per literal prefix of the jobs' sources, and turns the events into
// checks. A position is recorded only once its checks are complete. A check compares positions in the log and reads
// no clock, so repeating it after a failover has no further effect. The zero value continues from the State.
type staleSearch struct {
	// positions is ahead of State.SourcePositions. unreadPrefixes is the remainder of the current pass over them.
	positions      map[string]api.Position
	unreadPrefixes []string
	// cursors continue the reads. After a restore they differ from positions, and a page can end without an event.
	cursors map[string]api.Cursor
	checks  []staleCheck
	// skippedJobs has the keys of the jobs for which the current pass has failed.
	skippedJobs []string
	// startPosition is that of the State at the start of the current pass.
	startPosition api.Position
	// recordDeadline is the monotonic time by which positions are recorded. It is 0 unless a source event has been read since the last record.
	recordDeadline time.Duration
	// otherRecordDeadline is recordDeadline for the other events, apart from the last record itself.
	otherRecordDeadline time.Duration
	// hasUncommittedStep is true from the start of a step until its decision, if any, has committed.
	hasUncommittedStep bool
}

// staleCheck examines one partition of job or, if partition is empty, all that have values.
type staleCheck struct {
	job       *model.Job
	partition string
	values    map[string]string
	// prefix, stream and position are those of a source event. If position is 0, the check compares code versions.
	prefix, stream string
	position       api.Position
	// lastListed is the last partition stream that has been examined.
	lastListed string
}

func (s *staleSearch) hasBacklog() bool { return len(s.checks)+len(s.unreadPrefixes) > 0 }

func (s *Scheduler) searchStaleInstances() error {
	if s.search.hasUncommittedStep || s.search.positions == nil {
		s.search = staleSearch{positions: make(map[string]api.Position), cursors: make(map[string]api.Cursor)}
	}
	search := &s.search
	search.hasUncommittedStep = true
	if !search.hasBacklog() {
		s.startSearchPass()
	}
	decision := s.newDecision(staleSearchKey)
	s.readSourceEvents()
	s.runStaleChecks(decision.Batch)
	if len(search.checks) == 0 {
		s.recordSourcePositions(decision.Batch)
	}
	decision.onCommit = s.completeSearchStep
	if !s.addUnlessEmpty(decision) {
		s.completeSearchStep()
	}
	s.hasBacklog = s.hasBacklog || search.hasBacklog()
	return nil
}

func (s *Scheduler) completeSearchStep() {
	s.search.hasUncommittedStep = false
	if !s.search.hasBacklog() {
		s.searchedPosition = s.search.startPosition
		s.releaseSearchedJobs()
		s.releaseStaleWaiters()
	}
}

func (s *Scheduler) startSearchPass() {
	s.search.startPosition = s.state.Position
	maps.DeleteFunc(s.search.positions, func(prefix string, _ api.Position) bool { return s.state.SourcePositions[prefix] == 0 })
	maps.DeleteFunc(s.search.cursors, func(prefix string, _ api.Cursor) bool { return s.state.SourcePositions[prefix] == 0 })
	s.search.unreadPrefixes = slices.Sorted(maps.Keys(s.state.SourcePositions))
	for _, job := range s.state.ActiveJobs() {
		if s.state.UnscannedJobs[job.Key] {
			s.search.checks = append(s.search.checks, staleCheck{job: job})
		}
	}
}

func (s *Scheduler) readSourceEvents() {
	search := &s.search
	for eventCount := 0; len(search.unreadPrefixes) > 0 && len(search.checks) < maxRoundStaleChecks && eventCount < maxRoundSourceEvents; {
		prefix := search.unreadPrefixes[0]
		search.unreadPrefixes = search.unreadPrefixes[1:]
		if s.state.SourcePositions[prefix] == 0 {
			continue // Its last job has been deleted.
		}
		filter := api.Filter{StreamPrefix: s.state.Realm + "/" + prefix}
		if isUnmatchable(filter) {
			search.positions[prefix] = max(search.positions[prefix], s.topology.Position)
			continue
		}
		after := search.cursors[prefix]
		if recorded := s.state.SourcePositions[prefix]; recorded > search.positions[prefix] {
			after, search.positions[prefix] = api.Cursor(recorded), recorded
		}
		page, err := s.environment.ReadEvents(api.ReadEventsRequest{
			Realm: s.state.Realm, After: after, History: api.CurrentHistory,
			Filter: filter, Limit: maxRoundSourceEvents, Stale: true,
		})
		hasOutdatedJobs := false
		if err == nil {
			hasOutdatedJobs, err = s.mayFollowJobChange(page.Events)
		}
		if err != nil {
			s.skipPrefix(prefix, err)
			continue
		} else if hasOutdatedJobs {
			search.cursors[prefix], search.unreadPrefixes = after, append(search.unreadPrefixes, prefix)
			return
		}
		s.addSourceChecks(prefix, page.Events)
		search.cursors[prefix] = page.Cursor
		if len(page.Events) > 0 {
			search.positions[prefix] = page.Events[len(page.Events)-1].Position
			search.recordDeadline = cmp.Or(search.recordDeadline, s.environment.Monotonic+maxUnrecordedAge)
		}
		eventCount += len(page.Events) + readCost
		if page.End {
			search.positions[prefix] = max(search.positions[prefix], s.topology.Position)
		} else {
			search.unreadPrefixes = append(search.unreadPrefixes, prefix)
		}
	}
}

// mayFollowJobChange reports whether one of events can follow a change of the jobs that the State does not include. A later round must read it again.
func (s *Scheduler) mayFollowJobChange(events []api.Event) (bool, error) {
	if len(events) == 0 || events[len(events)-1].Position <= s.state.Position {
		return false, nil
	}
	catalog, _, err := s.environment.Reader.ReadEvent(model.CatalogStream(s.state.Realm), api.StreamEnd)
	return catalog.Position > s.state.Position, err
}

// isUnmatchable reports whether the prefix of filter is longer than any stream. The store refuses such a filter.
func isUnmatchable(filter api.Filter) bool { return len(filter.StreamPrefix) > api.MaxStreamBytes }

func (s *Scheduler) addSourceChecks(prefix string, events []api.Event) {
	for _, job := range s.state.ActiveJobs() {
		for _, source := range job.Spec.Sources {
			if source.LiteralPrefix() == prefix {
				s.search.checks = append(s.search.checks, s.listSourceChecks(job, source, events)...)
			}
		}
	}
}

// listSourceChecks returns a check for the last event of each partition, or of each set of partitions.
func (s *Scheduler) listSourceChecks(job *model.Job, source *jobspec.Source, events []api.Event) (checks []staleCheck) {
	isMatchedStream, isExpanded, isListed := make(map[string]bool), make(map[string]bool), make(map[string]bool)
	for _, event := range slices.Backward(events) {
		if isMatchedStream[event.Stream] || strings.HasPrefix(event.Stream, model.StreamPrefix(s.state.Realm)) {
			continue
		}
		isMatchedStream[event.Stream] = source.TimeField == ""
		_, streamName := api.SplitStream(event.Stream)
		for _, values := range source.MatchStream(streamName) {
			for _, name := range s.listEventPartitions(job, source, values, event, isExpanded) {
				// Several splits of a segment can give one name, and checkPartition accepts only that of the job's pattern.
				if key := fmt.Sprint(name, values); !isListed[key] {
					isListed[key] = true
					checks = append(checks, staleCheck{job: job, partition: name, values: values, prefix: source.LiteralPrefix(), stream: event.Stream, position: event.Position})
				}
			}
		}
	}
	return checks
}

// listEventPartitions returns one empty name if values leave a variable of the job's pattern open.
// It returns none for a time and values that are in isExpanded, to which it adds them.
func (s *Scheduler) listEventPartitions(job *model.Job, source *jobspec.Source, values map[string]string, event api.Event, isExpanded map[string]bool) []string {
	if source.TimeField == "" {
		if path, err := partition.Substitute(job.Info.Partition, values); err == nil {
			return []string{s.state.Realm + "/" + path}
		}
		return []string{""}
	}
	eventTime, isValid := source.ReadEventTime(event.Data)
	if !isValid {
		eventTime = event.Time
	}
	if !isValid && !s.jobsWithInvalidTimes[job.Key] {
		s.jobsWithInvalidTimes[job.Key] = true
		slog.Warn("an event has no valid time_field, so its commit time selects its partition",
			"job", job.Info.Name, "time_field", source.TimeField, "stream", event.Stream, "version", event.Version)
	}
	key := fmt.Sprint(source.FormatTime(eventTime), values)
	if isExpanded[key] {
		return nil
	}
	isExpanded[key] = true
	names, _ := source.ExpandPartitions(s.state.Realm, values, eventTime) // No partition has an invalid name.
	return names
}

func (s *Scheduler) runStaleChecks(batch *model.Batch) {
	search := &s.search
	for checkCount := 0; len(search.checks) > 0 && checkCount < maxRoundStaleChecks; {
		check := &search.checks[0]
		names, isComplete, err := s.listCheckedPartitions(check)
		for index := 0; err == nil && index < len(names); index++ {
			err = s.checkPartition(batch, check, names[index])
		}
		checkCount += max(len(names), 1)
		if err != nil && check.position != 0 {
			s.skipPrefix(check.prefix, err)
			continue
		} else if err != nil {
			s.skipJob(check.job, err)
			search.checks = search.checks[1:]
			continue
		}
		if isComplete && check.position == 0 {
			batch.Add(model.ScanStream(s.state.Realm), api.AnyVersion, model.TypeInstancesScanned, model.InstancesScanned{JobKey: check.job.Key, JobVersion: check.job.Info.Version})
		}
		if isComplete {
			search.checks = search.checks[1:]
		}
	}
}

// listCheckedPartitions returns the next page of a superset of the partitions of check.
func (s *Scheduler) listCheckedPartitions(check *staleCheck) (names []string, isComplete bool, _ error) {
	if check.partition != "" {
		return []string{check.partition}, true, nil
	}
	literals, variables := partition.SplitTemplate(check.job.Info.Partition)
	prefix := literals[0]
	for index := 0; index < len(variables) && check.values[variables[index]] != ""; index++ {
		prefix += check.values[variables[index]] + literals[index+1]
	}
	if len(prefix) > api.MaxPartitionPathBytes {
		return nil, true, nil
	}
	list, err := s.environment.ListStreams(api.ListStreamsRequest{Prefix: model.KindPartition.Stream(s.state.Realm, prefix), After: check.lastListed, Limit: maxRoundStaleChecks, Stale: true})
	for _, listed := range list.Streams {
		_, path := model.SplitStream(listed.Stream)
		names = append(names, s.state.Realm+"/"+path)
		check.lastListed = listed.Stream
	}
	return names, list.End, err
}

func (s *Scheduler) checkPartition(batch *model.Batch, check *staleCheck, name string) error {
	job, values := s.state.ActiveJobs().FindJob(name)
	if job == nil || job.Key != check.job.Key || partition.Validate(name) != nil {
		return nil
	}
	for variable, value := range check.values {
		if values[variable] != value {
			return nil
		}
	}
	head, err := s.environment.Reader.ReadPartition(name)
	if err != nil {
		return err
	}
	if check.position != 0 {
		return s.checkLateEvent(batch, check, name, head)
	}
	if !isReplaceable(head) || head.CodeVersion == job.Info.CodeVersion || !s.state.UnscannedJobs[job.Key] {
		return nil
	}
	return s.markStale(batch, name, model.PartitionStale{RunID: head.RunID, Reason: model.DescribeOtherVersion(head.CodeVersion, &job.Info), Immediate: true})
}

// checkLateEvent ignores a partition that is missing or tainted, because its next run starts after the event.
func (s *Scheduler) checkLateEvent(batch *model.Batch, check *staleCheck, name string, head model.PartitionHead) (err error) {
	if !isReplaceable(head) {
		return nil
	}
	start := head
	if head.State != api.PartitionBuilding && head.Position > check.position && head.Version > 0 {
		start, err = s.environment.Reader.ReadPartitionAt(name, head.Version-1)
	}
	if err != nil || start.Position > check.position {
		return err
	}
	s.ensureRebuildTimer(name).lastArrival = s.environment.Monotonic
	reason := model.FormatMessage("stream %s has an event at position %d, after the start of run %s", check.stream, check.position, head.RunID)
	return s.markStale(batch, name, model.PartitionStale{RunID: head.RunID, Reason: reason})
}

// markStale omits a stream that an application has sealed, for which the store would always refuse batch.
func (s *Scheduler) markStale(batch *model.Batch, name string, stale model.PartitionStale) error {
	stream := model.StaleStream(name)
	if marked := s.state.Stale[name]; marked != nil && marked.RunID == stale.RunID || batch.Contains(stream) {
		return nil
	}
	isSealed, err := s.environment.Reader.IsSealed(stream)
	if !isSealed {
		batch.Add(stream, api.AnyVersion, model.TypePartitionStale, stale)
	}
	return err
}

func (s *Scheduler) recordSourcePositions(batch *model.Batch) {
	isDue := s.search.recordDeadline > 0 && s.environment.Monotonic >= s.search.recordDeadline
	limit := api.Position(maxUnrecordedPositions)
	if s.search.recordDeadline > 0 {
		limit = maxUnrecordedSourcePositions
	}
	for prefix, recorded := range s.state.SourcePositions {
		if s.search.positions[prefix] > recorded+1 {
			s.search.otherRecordDeadline = cmp.Or(s.search.otherRecordDeadline, s.environment.Monotonic+maxUnrecordedOtherAge)
			isDue = isDue || s.environment.Monotonic >= s.search.otherRecordDeadline
		}
		if isDue || s.search.positions[prefix] >= recorded+limit {
			s.search.recordDeadline, s.search.otherRecordDeadline = 0, 0
			batch.Add(model.ScanStream(s.state.Realm), api.AnyVersion, model.TypeSourcesScanned, model.SourcesScanned{Positions: s.search.positions})
			return
		}
	}
}
