package scheduler

import (
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

const (
	// maxAuditStepInstances bounds the instances that the audits of one round examine.
	maxAuditStepInstances = 200
	// auditRepeatDelay precedes the repetition of an audit that has skipped an instance.
	auditRepeatDelay = time.Minute
	// auditRequestDelay precedes the wants for the partitions whose export an audit awaits.
	auditRequestDelay = time.Minute
)

// audit compares the instances of another realm that this one has read with a new history of that realm.
//
// An origin that is restored or initialized again loses instances. It can never announce a taint of those or of their
// inputs, so this realm taints what it has built from them. Until the audit has ended, nothing is imported from
// the origin: a want that follows a taint there must not be satisfied by such a consumer.
//
// It waits for an unexported instance only if a job of the origin declares it, because any other may never be exported.
// An audit that has skipped one is not recorded, and is repeated.
type audit struct {
	// history is the cursor of the last event of ORIGIN/$realm.
	history model.ImportCursor
	// sourcePosition is the lowest end of its log that the origin has reported. A mirror below it is still being filled.
	sourcePosition     api.Position
	hasCheckedLiveRuns bool
	// lastStream is the last consumer stream that has been examined.
	lastStream string
	hasEnded   bool
	// repeatAt is a monotonic time. It is 0 unless an instance was skipped.
	repeatAt time.Duration
	// requestAt is a monotonic time. It is 0 unless the audit awaits an export.
	requestAt time.Duration
}

// auditHistory advances the audit of origin, and reports whether it has ended.
func (s *importScheduler) auditHistory(key model.Key, origin string) (hasEnded bool, err error) {
	_, history, err := s.environment.Reader.ReadImportCursor(model.HistoryStream(origin), api.StreamEnd)
	if history == nil {
		err = model.IgnoreLost(err)
		return err == nil, err
	}
	if s.state.Imports[history.Stream].Equal(*history) {
		delete(s.audits, origin)
		return true, nil
	}
	current := s.audits[origin]
	switch {
	case current == nil || !current.history.Equal(*history):
		current = &audit{history: *history}
		s.audits[origin] = current
	case current.hasEnded && 0 < current.repeatAt && current.repeatAt <= s.environment.Monotonic:
		*current = audit{history: *history, sourcePosition: current.sourcePosition}
	}
	if !current.hasEnded {
		err = s.advanceAudit(key, origin, current)
	}
	// A realm without builds appends nothing.
	if current.hasEnded && current.repeatAt == 0 && s.hasEpoch {
		s.addDecision(key).RecordImport(*history)
	}
	return current.hasEnded, err
}

func (s *importScheduler) advanceAudit(key model.Key, origin string, current *audit) error {
	if s.auditedCount >= maxAuditStepInstances {
		return nil
	}
	mirror := s.topology.Statuses[origin]
	if mirror.LastContact != nil && (current.sourcePosition == 0 || mirror.SourcePosition < current.sourcePosition) {
		current.sourcePosition = mirror.SourcePosition
	}
	next := *current
	inputs, err := s.listNextInputs(origin, &next)
	if err != nil {
		return err
	}
	lost, hidden, err := s.listLostInstances(origin, inputs)
	next.requestAt = 0
	if len(hidden) > 0 || next.repeatAt > 0 {
		next.repeatAt = s.environment.Monotonic + auditRepeatDelay
	}
	if model.IsNotExported(err) {
		s.requestExports(key, current, hidden)
		return nil
	}
	isMirrorComplete := current.sourcePosition > 0 && mirror.Position >= current.sourcePosition
	if err != nil || len(lost) > 0 && !isMirrorComplete {
		return err
	}
	s.auditedCount += len(inputs)
	if len(lost) == 0 {
		*current = next
		return nil
	}
	pendingCount := 0
	for instances := range slices.Chunk(lost, maxTaintStepInstances) {
		pendingCount++
		reason := model.FormatMessage("an input is not in the current history of realm %s", origin)
		s.addDecision(key).CreateTaint(s.generateCascadeID(origin), model.TaintCreated{Instances: instances, Reason: reason})
		s.decisions[len(s.decisions)-1].onCommit = func() {
			pendingCount--
			if pendingCount == 0 {
				*current = next
			}
		}
	}
	return nil
}

// requestExports makes the origin export the partitions hidden. It does so by itself once it has read this
// realm's wants or consumer streams, unless restores have lost both the want and the run that a consumer names.
func (s *importScheduler) requestExports(key model.Key, current *audit, hidden []string) {
	if current.requestAt == 0 {
		current.requestAt = s.environment.Monotonic + auditRequestDelay
	}
	if s.environment.Monotonic < current.requestAt {
		return
	}
	current.requestAt = 0
	decision := s.newDecision(key)
	for _, name := range slices.Compact(slices.Sorted(slices.Values(hidden))) {
		if _, request := s.state.FindConfirmation(name); request == nil && !decision.IsFull() {
			decision.CreateWant(model.ConfirmationIDPrefix+s.generateID(), model.WantCreated{Partition: name, Source: model.SourceConfirmation})
		}
	}
	s.addUnlessEmpty(decision)
}

// listNextInputs returns the next instances of origin that runs have read, and advances progress past them. Live
// runs come first, because one that succeeds later can add a consumer stream before progress.lastStream.
func (s *importScheduler) listNextInputs(origin string, progress *audit) ([]model.Input, error) {
	page, err := s.environment.ListStreams(api.ListStreamsRequest{
		Prefix: model.KindConsumer.Stream(s.state.Realm, model.NewRunID(origin, "")), After: progress.lastStream, Limit: maxAuditStepInstances, Stale: true,
	})
	if err != nil {
		return nil, err
	}
	var inputs []model.Input
	if !progress.hasCheckedLiveRuns {
		for _, run := range model.SortByCreation(s.state.Runs) {
			inputs = append(inputs, run.Inputs...)
		}
		inputs = slices.DeleteFunc(inputs, func(input model.Input) bool { return partition.Realm(input.Partition) != origin })
	}
	inputsByRunID := make(map[string]model.Input)
	for _, info := range page.Streams {
		_, runID := model.SplitStream(info.Stream)
		if _, found := inputsByRunID[runID]; !found {
			if err := s.addInputsOfFirstConsumer(inputsByRunID, runID); err != nil {
				return nil, err
			}
		}
		if input, found := inputsByRunID[runID]; found && partition.Realm(input.Partition) == origin {
			inputs = append(inputs, input)
		}
		progress.lastStream = info.Stream
	}
	progress.hasCheckedLiveRuns, progress.hasEnded = true, page.End
	return inputs, nil
}

// addInputsOfFirstConsumer finds the partition and version of the run runID, which its consumer stream does not have.
func (s *importScheduler) addInputsOfFirstConsumer(inputsByRunID map[string]model.Input, runID string) error {
	return s.environment.Reader.VisitConsumers(s.state.Realm, runID, 0, func(consumer api.Instance, _ api.Version) (bool, error) {
		inputs, err := s.environment.Reader.ReadInputs(consumer)
		if err != nil && !model.IsUnreadable(err) {
			return false, err
		}
		// A malformed consumer has no inputs, so the next one is read.
		for _, input := range inputs {
			inputsByRunID[input.RunID] = input
		}
		_, found := inputsByRunID[runID]
		return !found, nil
	})
}

// listLostInstances returns those of inputs that the mirror of origin does not have, and the partitions that are not exported.
func (s *importScheduler) listLostInstances(origin string, inputs []model.Input) (lost []api.Instance, hidden []string, _ error) {
	var exportErr error
	isVisited := make(map[api.Instance]bool)
	for _, input := range inputs {
		if isVisited[input.Instance] {
			continue
		}
		isVisited[input.Instance] = true
		switch record, err := s.environment.Reader.ReadPartitionAt(input.Partition, input.Version); {
		case model.IsNotExported(err):
			hidden, exportErr = append(hidden, input.Partition), err
		case model.IsLost(err):
			// The mirror keeps a deleted prefix only if both histories share it.
		case err != nil && api.CodeOf(err) != api.CodeInvalidArgument:
			return nil, nil, err
		case !record.IsInstance(input.RunID):
			lost = append(lost, input.Instance)
		}
	}
	if len(hidden) == 0 {
		return lost, nil, nil
	}
	published, _, err := model.Reader(s.readExactVersion).ReadPublishedJobs(origin)
	if slices.ContainsFunc(hidden, func(name string) bool { return published.DeclaresInput(s.state.Realm, name) }) {
		err = exportErr
	}
	return lost, hidden, err
}
