package scheduler

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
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

// staleSearcher runs the staleSearch, and knows how far its marks reach.
type staleSearcher struct {
	*schedulerCore
	rebuildTimers rebuildTimers
	search        staleSearch
	isSearchDue   bool
	// hasResumedRead is true if the result of a pending read has arrived.
	hasResumedRead bool
	// searchedPosition is the position up to which every late event has its mark.
	searchedPosition api.Position
	// unsearchedJobs has, by the key of a job whose search has failed, the position that applies instead.
	unsearchedJobs map[string]api.Position
}

// staleSearch finds the instances that late events or a new code version make stale.
//
// Each pass continues one sourceScan per literal prefix of the jobs' sources, and turns the events into checks.
// A position is recorded only once its checks are complete. A check compares positions in the log and reads
// no clock, so repeating it after a failover has no further effect. The zero value continues from the State.
type staleSearch struct {
	// scans is ahead of State.SourcePositions. unreadScans is the remainder of the current pass over them.
	scans, unreadScans []*sourceScan
	checks             []staleCheck
	// limits becomes Scheduler.unsearchedJobs at the end of the current pass.
	limits map[string]api.Position
	// startPosition and topologyPosition are those of the State and the topology at the start of the current pass.
	startPosition, topologyPosition api.Position
	// isResumption is true if only the result of a read has started the current pass. It then
	// starts no other background read, whose result would start the next pass, and so on without end.
	isResumption bool
	// hasUnreadPage is true if the current pass has left a part of the merged order to the next.
	hasUnreadPage bool
	// recordDeadline is the monotonic time by which positions are recorded. It is 0 unless they precede a source event that has been read.
	recordDeadline time.Duration
	// otherRecordDeadline is recordDeadline for the other events, apart from the last record itself.
	otherRecordDeadline time.Duration
	// hasUncommittedStep is true from the start of a step until its decision, if any, has committed.
	hasUncommittedStep bool
}

func (s *staleSearch) hasBacklog() bool { return len(s.checks)+len(s.unreadScans) > 0 }

func (s *staleSearcher) searchStaleInstances(isResumption bool) error {
	if s.search.hasUncommittedStep {
		s.search = staleSearch{}
	}
	search := &s.search
	search.hasUncommittedStep = true
	if !search.hasBacklog() {
		s.startSearchPass()
		search.isResumption = isResumption
	}
	decision := s.newDecision(staleSearchKey)
	s.readSourceEvents()
	isPending := s.runStaleChecks(decision.Batch)
	if len(search.checks) == 0 {
		s.recordSourcePositions(decision.Batch)
	}
	decision.onCommit = s.completeSearchStep
	if !s.addUnlessEmpty(decision) {
		s.completeSearchStep()
	}
	s.isSearchDue = s.isSearchDue || search.hasUnreadPage
	s.hasBacklog = s.hasBacklog || !isPending && (search.hasBacklog() || search.hasUnreadPage)
	return nil
}

func (s *staleSearcher) completeSearchStep() {
	s.search.hasUncommittedStep = false
	if !s.search.hasBacklog() {
		s.searchedPosition = s.search.startPosition
		s.releaseSearchedJobs()
		s.releaseStaleWaiters()
	}
}

func (s *staleSearcher) startSearchPass() {
	search, previous := &s.search, make(map[scanKey]*sourceScan)
	search.startPosition = s.state.Position
	search.topologyPosition = s.topology.Position
	search.hasUnreadPage = false
	search.limits = make(map[string]api.Position)
	for _, scan := range search.scans {
		previous[scan.scanKey] = scan
	}
	search.scans = nil
	for _, key := range s.newSourceReader().listScanKeys() {
		search.scans = append(search.scans, cmp.Or(previous[key], &sourceScan{scanKey: key}))
	}
	search.unreadScans = slices.DeleteFunc(slices.Clone(search.scans), func(scan *sourceScan) bool { return scan.isComplete })
	for _, job := range s.state.ActiveJobs() {
		if s.state.UnscannedJobs[job.Key] {
			s.search.checks = append(s.search.checks, staleCheck{job: job})
		}
	}
}

func (s *staleSearcher) readSourceEvents() {
	search := &s.search
	for eventCount := 0; len(search.unreadScans) > 0 && len(search.checks) < maxRoundStaleChecks && eventCount < maxRoundSourceEvents; {
		scan := search.unreadScans[0]
		search.unreadScans = search.unreadScans[1:]
		if s.state.SourcePositions[scan.prefix] == 0 {
			continue // Its last job has been deleted.
		}
		if search.isResumption && (scan.isMerged || scan.wasPending) && scan.pendingSince == 0 {
			s.visitSources(scan, func(job *model.Job, _ *jobspec.Source) { s.limitSearchedPosition(job, scan.position) })
			continue
		}
		var page sourcePage
		var err error
		s.trackReads(model.Key{Kind: model.KindStale, Name: fmt.Sprint(scan.scanKey)}, func() { page, err = s.newSourceReader().readSourcePage(scan) })
		hasOutdatedJobs := false
		if err == nil && len(page.Events) > 0 {
			hasOutdatedJobs, err = s.mayFollowJobChange(page.end)
		}
		switch {
		case (model.IsDeleted(err) || model.IsLost(err)) && (scan.isMerged || scan.isBounded()):
			s.passUnreadableEvents(scan, err)
		case model.IsPending(err) && !scan.isAbandoned():
			scan.pendingSince = cmp.Or(scan.pendingSince, s.state.Position)
			s.visitSources(scan, func(job *model.Job, _ *jobspec.Source) { s.limitSearchedPosition(job, scan.position) })
		case api.IsTransient(err):
			s.visitSources(scan, func(job *model.Job, _ *jobspec.Source) { s.skipJob(job, err) })
		case err != nil:
			s.skipScan(scan, err)
		case hasOutdatedJobs:
			search.unreadScans = append(search.unreadScans, scan)
			return
		default:
			s.acceptSourcePage(scan, page)
			scan.pendingSince, scan.wasPending = 0, scan.pendingSince > 0
			eventCount += len(page.Events) + readCost
		}
	}
}

// mayFollowJobChange reports whether an event at position can follow a change of the jobs that the State does not include. A later round must read it again.
func (s *staleSearcher) mayFollowJobChange(position api.Position) (bool, error) {
	if position <= s.state.Position {
		return false, nil
	}
	catalog, _, err := s.environment.Reader.ReadEvent(model.CatalogStream(s.state.Realm), api.StreamEnd)
	return catalog.Position > s.state.Position, err
}

// visitSources calls visit with each source of an active job that scan reads.
func (s *staleSearcher) visitSources(scan *sourceScan, visit func(*model.Job, *jobspec.Source)) {
	for _, job := range s.state.ActiveJobs() {
		for _, source := range job.Spec.Sources {
			if scan.isOfSource(job, source) {
				visit(job, source)
			}
		}
	}
}

func (s *staleSearcher) acceptSourcePage(scan *sourceScan, page sourcePage) {
	search := &s.search
	s.visitSources(scan, func(job *model.Job, source *jobspec.Source) {
		search.checks = append(search.checks, s.newSourceReader().listSourceChecks(scan, job, source, &page)...)
	})
	if len(page.Events) > 0 {
		scan.lastEventPosition = page.end
		search.recordDeadline = cmp.Or(search.recordDeadline, s.environment.Monotonic+maxUnrecordedAge)
	}
	if scan.isMerged && int64(page.Cursor-scan.cursor) > int64(page.end-scan.position) {
		search.otherRecordDeadline = cmp.Or(search.otherRecordDeadline, s.environment.Monotonic+maxUnrecordedOtherAge)
	}
	scan.advance(page)
	switch {
	case scan.isMerged:
		// A site's backlog can take long, so it delays only the wants that depend on it.
		search.hasUnreadPage = search.hasUnreadPage || !page.End
		if scan.position < search.startPosition {
			// A page that was pending can precede the wants that wait.
			isOutdated := 0 < scan.pendingSince && scan.pendingSince < search.startPosition
			search.hasUnreadPage = search.hasUnreadPage || isOutdated && s.staleWaiters.Len() > 0
			s.visitSources(scan, func(job *model.Job, _ *jobspec.Source) { s.limitSearchedPosition(job, scan.position) })
		}
	case scan.gap.Last > 0 && !page.End && !scan.isComplete:
		// So can the whole history of a new source.
		search.hasUnreadPage = true
		s.visitSources(scan, func(job *model.Job, _ *jobspec.Source) { s.limitSearchedPosition(job, scan.position) })
	case !page.End && !scan.isComplete:
		search.unreadScans = append(search.unreadScans, scan)
	}
}

// passUnreadableEvents makes every instance stale that may lack an event that scan cannot read any more, and continues after those events.
func (s *staleSearcher) passUnreadableEvents(scan *sourceScan, cause error) {
	scan.position = s.state.Position
	scan.lastEventPosition = scan.position
	scan.hasCursor = false
	scan.isComplete = scan.isBounded()
	s.visitSources(scan, func(job *model.Job, _ *jobspec.Source) {
		s.search.checks = append(s.search.checks, staleCheck{
			job: job, scan: scan, position: scan.position, cause: fmt.Sprintf("source %s may have unreadable events (%v)", scan.prefix, cause),
		})
	})
}

// runStaleChecks reports whether the next check waits for a pending read.
func (s *staleSearcher) runStaleChecks(batch *model.Batch) (isPending bool) {
	search := &s.search
	for checkCount := 0; len(search.checks) > 0 && checkCount < maxRoundStaleChecks; {
		check, unchanged := &search.checks[0], search.checks[0]
		names, isComplete, err := s.listCheckedPartitions(check)
		for index := 0; err == nil && index < len(names); index++ {
			err = s.checkPartition(batch, check, names[index])
		}
		checkCount += max(len(names), 1)
		if model.IsPending(err) {
			*check = unchanged
			return true
		} else if err != nil && check.scan != nil {
			s.skipScan(check.scan, err)
			continue
		} else if err != nil {
			s.skipJob(check.job, err)
			search.checks = search.checks[1:]
			continue
		}
		if isComplete && check.scan == nil {
			batch.Add(model.ScanStream(s.state.Realm), api.AnyVersion, model.TypeInstancesScanned, model.InstancesScanned{JobKey: check.job.Key, JobVersion: check.job.Info.Version})
		}
		if isComplete {
			search.checks = search.checks[1:]
		}
	}
	return false
}

func (s *staleSearcher) checkPartition(batch *model.Batch, check *staleCheck, name string) error {
	job, values := s.state.ActiveJobs().FindJob(name)
	if job == nil || job.Key != check.job.Key || partition.Validate(name) != nil || !check.includes(values) {
		return nil
	}
	head, err := s.environment.Reader.ReadPartition(name)
	if err != nil {
		return err
	}
	if check.scan != nil {
		return s.checkLateEvent(batch, check, name, head)
	}
	if !isReplaceable(head) || job.MatchesVersion(head.CodeVersion) || !s.state.UnscannedJobs[job.Key] {
		return nil
	}
	return s.markStale(batch, name, model.PartitionStale{RunID: head.RunID, Reason: model.DescribeOtherVersion(head.CodeVersion, &job.Info), Immediate: true})
}

// checkLateEvent ignores a partition that has no run or is tainted, because its next run starts after the event.
func (s *staleSearcher) checkLateEvent(batch *model.Batch, check *staleCheck, name string, head model.PartitionHead) (err error) {
	if !isReplaceable(head) || head.State != api.PartitionBuilding && head.Position <= check.exemptEnd {
		return nil
	}
	start := head
	if head.State != api.PartitionBuilding && head.Position > check.position && head.Version > 0 {
		start, err = s.environment.Reader.ReadPartitionAt(name, head.Version-1)
	}
	if err != nil || start.Position > check.position {
		return err
	}
	s.rebuildTimers.ensureTimer(name, s.environment.Monotonic).lastArrival = s.environment.Monotonic
	reason := model.FormatMessage("%s, after the start of run %s", check.cause, head.RunID)
	return s.markStale(batch, name, model.PartitionStale{RunID: head.RunID, Reason: reason})
}

// markStale omits a stream that an application has sealed, for which the store would always refuse batch.
func (s *schedulerCore) markStale(batch *model.Batch, name string, stale model.PartitionStale) error {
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

func (s *staleSearcher) recordSourcePositions(batch *model.Batch) {
	search, now := &s.search, s.environment.Monotonic
	scanned := s.summarizeScans()
	isDue := len(scanned.Findings.AbandonedRanges)+len(scanned.Gaps) > 0
	for _, scan := range search.scans {
		// A merged event follows its position, so only the position of a later own event, such as a record, passes it.
		if recorded := s.state.SourcePositions[scan.prefix]; scan.isMerged && 0 < recorded && recorded <= scan.lastEventPosition {
			search.recordDeadline = cmp.Or(search.recordDeadline, now+maxUnrecordedAge)
		}
	}
	limit := api.Position(maxUnrecordedPositions)
	if search.recordDeadline > 0 {
		limit = maxUnrecordedSourcePositions
	}
	for prefix, recorded := range s.state.SourcePositions {
		if scanned.Positions[prefix] > recorded+1 {
			search.otherRecordDeadline = cmp.Or(search.otherRecordDeadline, now+maxUnrecordedOtherAge)
		}
		isDue = isDue || scanned.Positions[prefix] >= recorded+limit
	}
	hasPassed := func(deadline time.Duration) bool { return 0 < deadline && deadline <= now }
	if !isDue && !hasPassed(search.recordDeadline) && !hasPassed(search.otherRecordDeadline) {
		return
	}
	search.recordDeadline, search.otherRecordDeadline = 0, 0
	for _, scan := range search.scans {
		scan.findings = model.SourceFindings{}
	}
	batch.Add(model.ScanStream(s.state.Realm), api.AnyVersion, model.TypeSourcesScanned, scanned)
}

// summarizeScans returns what all scans of each prefix, abandoned range and gap have completed.
func (s *staleSearcher) summarizeScans() model.SourcesScanned {
	scanned := model.SourcesScanned{Positions: make(map[string]api.Position), Gaps: s.listExaminedGaps()}
	incompleteRanges := make(map[api.LostRange]bool)
	for _, scan := range s.search.scans {
		if scan.isAbandoned() {
			incompleteRanges[scan.abandoned] = incompleteRanges[scan.abandoned] || !scan.isComplete
		}
		if scan.isBounded() {
			continue
		}
		position, hasOtherScan := scanned.Positions[scan.prefix]
		if !hasOtherScan && !scan.isMerged && strings.Contains(scan.prefix, "/") {
			// A realm that the prefix names may have been mirrored since the topology was read.
			position = s.search.topologyPosition
		} else if !hasOtherScan {
			position = scan.position
		}
		scanned.Positions[scan.prefix] = min(position, scan.position)
	}
	if s.topology.FormatVersion < format.V3 {
		return scanned
	}
	findings := &scanned.Findings
	for _, job := range s.state.ActiveJobs() {
		findings.AddInvalidTimes(job, s.state.SourceFindings.InvalidTimes[job.Key])
		for _, scan := range s.search.scans {
			findings.AddInvalidTimes(job, scan.findings.InvalidTimes[job.Key])
		}
	}
	for _, scan := range s.search.scans {
		isRecorded := slices.Contains(s.state.SourceFindings.AbandonedRanges, scan.abandoned) || slices.Contains(findings.AbandonedRanges, scan.abandoned)
		if scan.isAbandoned() && !incompleteRanges[scan.abandoned] && !isRecorded {
			findings.AbandonedRanges = append(findings.AbandonedRanges, scan.abandoned)
		}
	}
	return scanned
}

// listExaminedGaps returns the gaps that have scans, all of which are complete.
func (s *staleSearcher) listExaminedGaps() []model.SourceGap {
	isExamined := make(map[model.SourceGap]bool)
	for _, scan := range s.search.scans {
		areOthersComplete, hasOthers := isExamined[scan.gap]
		isExamined[scan.gap] = scan.isComplete && (areOthersComplete || !hasOthers)
	}
	return slices.DeleteFunc(slices.Clone(s.state.SourceGaps), func(gap model.SourceGap) bool { return !isExamined[gap] })
}
