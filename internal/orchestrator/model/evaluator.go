package model

import (
	"cmp"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// Facts are the arguments of the Evaluator besides the partition streams and the PartitionStale events.
// They do not refer to the State.
type Facts struct {
	Realm string
	// FindJob returns the job of a partition and the values of its variables. It may return nil for another realm's.
	FindJob func(name string) (*Job, map[string]string)
	// MayHaveMark is false if the partition name is known to have no PartitionStale event. That only saves a read.
	MayHaveMark func(name string) bool
	// ReadUndoneRetirements returns the result of Retirements.SelectUndone.
	ReadUndoneRetirements func() (Retirements, error)
	// ListActiveRealms returns the result of Topology.ListActiveRealms.
	ListActiveRealms func() ([]string, error)
	// FindImport returns the entry of State.Imports for a stream, or the zero value.
	FindImport func(stream string) (ImportCursor, error)
	// FindLateEvent describes a source event of a local partition that has no PartitionStale
	// yet and concerns the run between the positions start and end, or returns "". It is nil if the caller waits for the marks instead.
	FindLateEvent func(job *Job, values map[string]string, start, end api.Position) (string, error)
	// LacksOutput reports whether the realm has yet to fetch the chunks of input. Nil means never.
	LacksOutput func(input Input) bool
	// IsUndelivered is LacksOutput while the local partition consumer does not wait for the chunks of input. Nil means never.
	IsUndelivered func(consumer string, input Input) bool
	// FindPublishedJob returns the latest definition of an imported job in the mirror of its publisher, or nil. Nil means never.
	FindPublishedJob func(imported *Job) *Job
	// HasLaggingMirror reports whether the mirror of a realm that matches pattern is cut off or catching up. Nil means never.
	HasLaggingMirror func(pattern string) bool
	// Upstreams are the realms that are mirrored over an uplink.
	Upstreams   []string
	DefinedJobs JobSet
	taints      *openTaints
}

// NewFacts returns the facts of the State. The caller sets ReadUndoneRetirements, ListActiveRealms and FindImport.
func (s *State) NewFacts() Facts {
	realm, jobs := s.Realm, s.activeJobs
	findJob := func(name string) (*Job, map[string]string) {
		if partition.Realm(name) != realm {
			return nil, nil
		}
		return jobs.FindJob(name)
	}
	return Facts{MayHaveMark: func(string) bool { return true }, Realm: realm, FindJob: findJob, DefinedJobs: s.definedJobs, taints: newOpenTaints(s)}
}

// Evaluator is the one function that says whether a partition is current. Every answer about builds comes from it.
//
// The trace of a success or of a final failure is
//   - invalid if an open taint names it, if a PartitionTainted record follows it, if a restore has lost it, or if an input is invalid;
//   - stale if its job has another version, a source has a later event, an omitted input has arrived, a pattern
//     matches a further realm, a later run has started, or an input is stale or has a successor;
//   - and otherwise fresh.
//
// The function is pure: it depends on Facts and on the streams that the realm can read, and sets Verdict.NeedsConfirmation
// where those do not suffice. The Evaluator only memoizes it. So the owner calls Forget after each change of a stream, and
// SetFacts after each change of the facts.
type Evaluator struct {
	facts Facts
	recordCache
	// generation invalidates the verdicts that were computed from earlier facts.
	generation int
}

// NewEvaluator returns an Evaluator that may make budget reads.
func NewEvaluator(facts Facts, reader Reader, budget int) *Evaluator {
	evaluator := &Evaluator{recordCache: recordCache{
		Budget: budget, reader: reader, localRealm: facts.Realm,
		nodes: make(map[string]*partitionNode), ownerCatalogs: make(map[string]ownerCatalog),
	}}
	evaluator.SetFacts(facts)
	return evaluator
}

// SetFacts keeps the records that have been read.
func (e *Evaluator) SetFacts(facts Facts) {
	e.facts = facts
	e.mayHaveMark = facts.MayHaveMark
	e.generation++
}

// EvaluatePartition returns the error of the read if the partition name is unreadable. With any error, the Status is zero.
func (e *Evaluator) EvaluatePartition(name string) (Status, error) {
	node, err := e.loadNode(name)
	if err != nil || node.readErr != nil {
		return Status{}, cmp.Or(err, node.readErr)
	}
	status := Status{Head: node.head, Instance: node.instance}
	runID := node.getLastTrace().RunID
	if runID == "" {
		return status, nil
	}
	verdict, err := e.evaluateRun(node, verdictKey{runID: runID})
	if err != nil {
		return Status{}, err
	}
	status.Verdict = *verdict
	return status, nil
}

// ReadUsableInstance is a HeadReader for inputs. The State of its result is api.PartitionBuilt if Status.IsUsable.
func (e *Evaluator) ReadUsableInstance(name string) (PartitionHead, error) {
	node, err := e.loadNode(name)
	if err != nil || !hasInstance(&node.head, &node.instance) {
		return PartitionHead{State: api.PartitionMissing}, cmp.Or(err, node.readErr)
	}
	if verdict, err := e.evaluateRun(node, verdictKey{runID: node.instance.RunID}); err != nil || verdict.IsInvalid {
		return PartitionHead{State: api.PartitionMissing}, err
	}
	return node.instance, nil
}

// EvaluateInputs returns the verdict that an instance of the partition name would inherit from inputs.
func (e *Evaluator) EvaluateInputs(name string, inputs []api.Instance) (Verdict, error) {
	var verdict Verdict
	err := e.addInputs(&verdict, &partitionNode{name: name, isDetached: true}, inputs, false)
	return verdict, err
}

// DescribeOpenTaint returns why an open taint keeps the partition name from being built, or "".
func (e *Evaluator) DescribeOpenTaint(name string) string {
	if taint := e.facts.taints.findByName(name); taint != nil {
		return e.describeTaint(taint, name)
	}
	return ""
}

func (e *Evaluator) describeTaint(taint *Taint, name string) string {
	return FormatMessage("realm %s has yet to apply taint %q to %s; see `realmlog taint list`", taint.FindOwner(e.facts.Realm), taint.ID, name)
}

// HasLocalTaints reports whether the local realm is applying a taint that invalidates instances.
func (e *Evaluator) HasLocalTaints() bool { return e.facts.taints.oldestPositions[e.facts.Realm] > 0 }

// FindUnconfirmedTaint returns a realm whose hidden lineage in verdict can be invalid because of a taint of the
// local realm, and the position of the oldest such taint. The realm is "" if there is none.
func (e *Evaluator) FindUnconfirmedTaint(verdict Verdict) (realm string, position api.Position) {
	for _, hidden := range verdict.HiddenRealms {
		if oldest := e.facts.taints.findOldestPosition(hidden); oldest > 0 && (realm == "" || oldest < position) {
			realm = hidden
			position = oldest
		}
	}
	return realm, position
}

// evaluateRun returns the memoized verdict for the trace of one run of the partition of node.
func (e *Evaluator) evaluateRun(node *partitionNode, key verdictKey) (*Verdict, error) {
	if node.generation != e.generation || node.verdicts == nil {
		node.generation = e.generation
		node.verdicts = make(map[verdictKey]*Verdict, 1)
	}
	if verdict := node.verdicts[key]; verdict != nil {
		return verdict, nil
	}
	// A worker can append records whose inputs form a cycle. The recursion then ends at this entry.
	node.verdicts[key] = &Verdict{}
	verdict, err := e.computeVerdict(node, key)
	if err != nil {
		delete(node.verdicts, key)
		return nil, err
	}
	node.verdicts[key] = verdict
	return verdict, nil
}

func (e *Evaluator) computeVerdict(node *partitionNode, key verdictKey) (*Verdict, error) {
	realm, runID := partition.Realm(node.name), key.runID
	history, err := e.loadHistory(node, runID)
	if err != nil {
		return nil, err
	}
	verdict := &Verdict{isSuperseded: history.isSuperseded}
	verdict.NeedsConfirmation = realm != e.facts.Realm && e.hasUnknownCauses(node, history.built)
	if IsNotExported(node.readErr) {
		verdict.HiddenRealms = []string{realm}
		verdict.HasUnmirroredInput = isMirrorBehindError(node.readErr)
	}
	if err := e.addOpenTaint(verdict, node, runID, history.built); err != nil {
		return nil, err
	}
	if history.taint.State != "" {
		return &Verdict{
			IsInvalid: true, isRecorded: true, NeedsRebuild: history.needsRebuild,
			PendingRealm: verdict.PendingRealm, Reason: cmp.Or(verdict.Reason, history.taint.Message),
		}, nil
	}
	if history.isAbsent {
		return verdict, e.addLoss(verdict, node)
	}
	if history.built.RunID != "" && !key.skipsStaleness {
		err = e.addOtherVersion(verdict, node, history.built)
		if err == nil && !history.isSuperseded {
			err = e.addOwnStaleness(verdict, node, history.built)
		}
		if err != nil {
			return nil, err
		}
	}
	return verdict, e.addInputs(verdict, node, history.built.Inputs, key.skipsStaleness)
}

// addLoss concerns an instance that the stream of node lacks.
func (e *Evaluator) addLoss(verdict *Verdict, node *partitionNode) error {
	// The answer can change without an event of that stream.
	e.unreadableNodes = append(e.unreadableNodes, node)
	isLost, err := e.isLostByRestore(node.name)
	if !isLost {
		verdict.HiddenRealms = []string{partition.Realm(node.name)}
		verdict.HasUnmirroredInput = true
	} else if !verdict.IsInvalid {
		verdict.IsInvalid = true
		verdict.NeedsRebuild = true
		verdict.Reason = FormatMessage("the instance of %s is not in the current history of its realm", node.name)
	}
	return err
}

func (e *Evaluator) addOtherVersion(verdict *Verdict, node *partitionNode, trace PartitionHead) error {
	job, err := e.findOtherVersion(node, trace)
	if job == nil {
		e.addDelayedVersion(verdict, node.name, trace)
		return err
	}
	staleness := StaleVersion
	if job.Info.RebuildRequested {
		staleness |= StaleDue
	}
	verdict.addDirectStaleness(staleness, "%s", DescribeOtherVersion(trace.CodeVersion, &job.Info))
	return nil
}

// addDelayedVersion concerns a local partition whose job has a later definition that waits for its code or its inputs.
func (e *Evaluator) addDelayedVersion(verdict *Verdict, name string, trace PartitionHead) {
	job, _ := e.facts.FindJob(name)
	if job == nil || e.facts.FindPublishedJob == nil || partition.Realm(name) != e.facts.Realm || job.Info.Realm == e.facts.Realm {
		return
	}
	if published := e.facts.FindPublishedJob(job); published != nil && !published.MatchesVersion(trace.CodeVersion) {
		verdict.addStaleness(StaleVersion, "%s, which this realm has yet to import", DescribeOtherVersion(trace.CodeVersion, &published.Info))
	}
}

func (e *Evaluator) addOpenTaint(verdict *Verdict, node *partitionNode, runID string, trace PartitionHead) error {
	taint := cmp.Or(e.facts.taints.findByName(node.name), e.facts.taints.byRunID[runID])
	if taint != nil && taint.FindOwner(e.facts.Realm) != e.facts.Realm {
		if isLater, err := e.followsAppliedTaint(taint, trace); err != nil {
			return err
		} else if isLater {
			taint = nil
		}
	}
	if owner := partition.Realm(node.name); taint == nil && len(e.facts.taints.tickRanges[owner]) > 0 {
		start, err := e.ReadStart(node.name, trace)
		if err != nil {
			return err
		}
		taint = e.facts.taints.findByStart(owner, start)
	}
	if taint != nil {
		verdict.IsInvalid, verdict.NeedsRebuild = true, !taint.NoRebuild
		verdict.PendingRealm = taint.FindOwner(e.facts.Realm)
		verdict.UninformedRealms = []string{verdict.PendingRealm}
		verdict.Reason = e.describeTaint(taint, node.name)
	}
	return nil
}

func (e *Evaluator) addInputs(verdict *Verdict, consumer *partitionNode, inputs []api.Instance, skipsStaleness bool) error {
	nodes, err := e.loadInputNodes(inputs)
	if err != nil {
		return err
	}
	for index, node := range nodes {
		node.addDependent(consumer)
		inputVerdict, err := e.evaluateRun(node, verdictKey{inputs[index].RunID, skipsStaleness})
		realm, owner := partition.Realm(consumer.name), partition.Realm(node.name)
		if err == nil && IsNotExported(node.readErr) && realm != owner && realm != e.facts.Realm {
			inputVerdict, err = e.addAnnouncedTaint(inputVerdict, owner, inputs[index].RunID)
		}
		if err == nil && inputVerdict.isSuperseded && !inputVerdict.IsInvalid && !skipsStaleness && !consumer.isDetached && realm != owner {
			inputVerdict, err = e.excludeCyclicSuccessor(inputVerdict, node.name, consumer.name)
		}
		if err == nil && inputVerdict.isSuperseded && !inputVerdict.IsInvalid && realm == e.facts.Realm && realm != owner {
			inputVerdict, err = e.excludeUndeliveredSuccessor(inputVerdict, consumer.name, node, inputs[index].RunID)
		}
		if err != nil {
			return err
		}
		verdict.addInput(realm, consumer.name, inputs[index], inputVerdict)
	}
	return nil
}

// excludeCyclicSuccessor returns a verdict that causes no rebuild if the successor of input is built from consumer.
// The owner of input takes such an optional input if the lineage is hidden from it, so the cycle has to end here.
func (e *Evaluator) excludeCyclicSuccessor(verdict *Verdict, input, consumer string) (*Verdict, error) {
	ancestors, err := e.loadAncestors(input)
	if !ancestors[consumer] {
		return verdict, err
	}
	cyclic := *verdict
	cyclic.isSuperseded = false
	cyclic.Staleness = StaleVersion
	return &cyclic, nil
}

// addOwnStaleness adds the causes that do not come from the instances which the run has read.
func (e *Evaluator) addOwnStaleness(verdict *Verdict, node *partitionNode, trace PartitionHead) error {
	job, values := e.facts.FindJob(node.name)
	isLocal := partition.Realm(node.name) == e.facts.Realm
	late, due := StaleLate, StaleDue
	if isLocal && job == nil {
		late = StaleVersion
		due = StaleVersion
	}
	switch mark := node.mark; {
	case mark.RunID == trace.RunID && mark.Immediate:
		verdict.addDirectStaleness(due, "%s", mark.Reason)
	case mark.RunID == trace.RunID:
		verdict.addDirectStaleness(late, "%s", mark.Reason)
	case node.head.Version > trace.Version:
		verdict.addDirectStaleness(late, "run %s was started to replace it", node.head.RunID)
	}
	if isLocal && job != nil && len(job.Spec.Sources) > 0 {
		verdict.SourceJobs = []string{job.Key}
		verdict.HasLaggingSource = e.HasLaggingSource(job, values)
		if err := e.addLateEvent(verdict, node.name, trace, job, values); err != nil {
			return err
		}
	}
	verdict.HasRealmPattern = isLocal && job != nil && job.Spec.HasRealmPattern()
	if isLocal && job == nil {
		return nil
	}
	if err := e.addArrivals(verdict, node, trace, job, values); err != nil || !e.hasComparablePattern(node.name, trace, job) {
		return err
	}
	return e.addNewRealms(verdict, trace, job, values)
}

// HasLaggingSource reports whether a source of the local partition of job with values selects a realm with Facts.HasLaggingMirror.
func (e *Evaluator) HasLaggingSource(job *Job, values map[string]string) bool {
	for _, source := range job.Spec.Sources {
		if pattern := source.SelectRealmPattern(values); pattern != "" && e.facts.HasLaggingMirror != nil && e.facts.HasLaggingMirror(pattern) {
			return true
		}
	}
	return false
}

func (e *Evaluator) addLateEvent(verdict *Verdict, name string, trace PartitionHead, job *Job, values map[string]string) error {
	if e.facts.FindLateEvent == nil || verdict.DirectStaleness >= StaleLate {
		return nil
	}
	start, err := e.ReadStart(name, trace)
	if err != nil {
		return err
	}
	cause, err := e.facts.FindLateEvent(job, values, start.Position, trace.Position)
	if cause != "" {
		verdict.addDirectStaleness(StaleLate, "%s, after the start of run %s", cause, trace.RunID)
	}
	return err
}

// FindArrival returns the staleness that the partition name has from inputs which its last trace lacks, and the run of that
// trace. It evaluates no input that the trace has. The run is "" if no arrival can concern the trace, or if it has a mark.
func (e *Evaluator) FindArrival(name string) (verdict Verdict, runID string, _ error) {
	node, err := e.loadNode(name)
	if err != nil {
		return verdict, "", err
	}
	trace := *node.getLastTrace()
	job, values := e.facts.FindJob(name)
	if job == nil || trace.RunID == "" || node.mark.RunID == trace.RunID {
		return verdict, "", nil
	}
	err = e.addArrivals(&verdict, node, trace, job, values)
	if verdict.Staleness == 0 && len(trace.OmittedInputs) == 0 {
		return verdict, "", err
	}
	return verdict, trace.RunID, err
}

// addArrivals adds the inputs that trace lacks and that exist now. The parameter job is nil only for another realm's partition.
func (e *Evaluator) addArrivals(verdict *Verdict, node *partitionNode, trace PartitionHead, job *Job, values map[string]string) error {
	var arrived []string
	for _, name := range trace.OmittedInputs {
		isBuilt, err := e.isOmittedInputBuilt(name, node, trace)
		if err != nil {
			return err
		}
		switch input := e.nodes[name]; {
		case isBuilt && e.lacksInstance(node.name, input):
			// No stream changes when the chunks arrive. FindArrival, which is not memoized, finds that.
			verdict.addStaleness(StaleVersion, "the optional input %s is built, but its output has not arrived", name)
		case isBuilt:
			arrived = append(arrived, name)
		case isMirrorBehindError(input.readErr):
			verdict.HasUnmirroredOmission = true
		case input.head.IsFinalFailure() && input.instance.RunID != "":
			verdict.HasWithdrawnInput = true
		}
	}
	if len(arrived) > 0 {
		staleness := StaleLate
		if len(arrived) == len(trace.OmittedInputs) {
			staleness = StaleDue
		}
		verdict.addDirectStaleness(staleness, "the optional input %s has arrived after the start of run %s", arrived[0], trace.RunID)
	}
	if !e.hasComparablePattern(node.name, trace, job) {
		return nil
	}
	return e.addReturnedRealms(verdict, trace, job, values)
}

// isOmittedInputBuilt reports whether the input name, which trace has omitted, has an instance that is valid for consumer.
func (e *Evaluator) isOmittedInputBuilt(name string, consumer *partitionNode, trace PartitionHead) (bool, error) {
	node, err := e.loadNode(name)
	if err != nil {
		return false, err
	}
	node.addDependent(consumer)
	if IsLost(node.readErr) && partition.Realm(consumer.name) == e.facts.Realm {
		// An earlier report does not count: the owner has failed the input since, and a rebuild would omit it again.
		reportPosition, err := e.reader.FindLostInstanceReport(e.facts.Realm, name)
		start, startErr := e.ReadStart(consumer.name, trace)
		return reportPosition > cmp.Or(start.CheckedPosition, start.Position), cmp.Or(err, startErr)
	}
	if !hasInstance(&node.head, &node.instance) {
		return false, nil
	}
	if isCyclic, err := e.DependsOn(name, consumer.name); isCyclic || err != nil {
		return false, err
	}
	verdict, err := e.evaluateRun(node, verdictKey{runID: node.instance.RunID, skipsStaleness: true})
	return err == nil && !verdict.IsInvalid, err
}

// lacksInstance reports whether consumer is a local partition, and its realm has yet to fetch the chunks of the instance of node.
func (e *Evaluator) lacksInstance(consumer string, node *partitionNode) bool {
	input := Input{Instance: api.Instance{Partition: node.name, RunID: node.instance.RunID}, Output: node.instance.Output}
	return e.facts.LacksOutput != nil && partition.Realm(consumer) == e.facts.Realm && e.facts.LacksOutput(input)
}

// DependsOn reports whether the lineage of the instance of the partition name has read or omitted the partition other.
// If other took it as an optional input, the two would replace each other without end.
func (e *Evaluator) DependsOn(name, other string) (bool, error) {
	ancestors, err := e.loadAncestors(name)
	_, isAncestor := ancestors[other]
	return isAncestor, err
}

// loadAncestors maps the partitions in the lineage of the instance of name to true if a run has read them, and to false if all have omitted them.
func (e *Evaluator) loadAncestors(name string) (map[string]bool, error) {
	root, err := e.loadNode(name)
	if err != nil {
		return nil, err
	}
	if root.ancestors != nil {
		return root.ancestors, nil
	}
	ancestors := make(map[string]bool)
	isVisited := make(map[api.Instance]bool)
	for queue := []api.Instance{{Partition: name, RunID: root.instance.RunID}}; len(queue) > 0; queue = queue[1:] {
		node, err := e.loadNode(queue[0].Partition)
		if err != nil {
			return nil, err
		}
		history, err := e.loadHistory(node, queue[0].RunID)
		if err != nil {
			return nil, err
		}
		for _, omitted := range history.built.OmittedInputs {
			if !ancestors[omitted] {
				ancestors[omitted] = false
			}
		}
		for _, input := range slices.DeleteFunc(slices.Clone(history.built.Inputs), func(input api.Instance) bool { return isVisited[input] }) {
			ancestors[input.Partition] = true
			isVisited[input] = true
			queue = append(queue, input)
		}
	}
	root.ancestors = ancestors
	e.size += len(ancestors)
	return ancestors, nil
}
