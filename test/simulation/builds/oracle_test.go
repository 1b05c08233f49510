package builds

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// state is what the rule says about a partition. The first three are ordered, and also describe a run.
type state int

const (
	stateFresh state = iota
	stateStale
	stateInvalid
	stateFailed
	stateMissing
)

func (s state) String() string {
	return [...]string{"fresh", "stale", "invalid", "failed", "missing"}[s]
}

// verdict is a state with its explanation.
type verdict struct {
	state  state
	reason string
}

func (v verdict) String() string { return strings.TrimSuffix(v.state.String()+": "+v.reason, ": ") }

func newVerdict(concluded state, format string, arguments ...any) verdict {
	return verdict{concluded, fmt.Sprintf(format, arguments...)}
}

// oracle is the rule for builds, as a pure function of facts. It has no index, cache or limit.
//
//   - A run is invalid if a client's taint names it or an ancestor, or if a restore has lost an ancestor.
//   - It is stale if its trace differs from the facts: the job's version, the events of its sources or the instances
//     of its inputs. It is also stale if an input is.
//   - A partition has failed only while the trace of that failure matches.
type oracle struct {
	facts snapshot
	// canRead reports whether the lineage through a partition is known. Nil means always.
	canRead func(partitionName) bool
	// canFollow reports whether the record of a run names one of its inputs, which an export can hide. Nil means always.
	canFollow func(consumer *run, input partitionName) bool
	// mayBeInvalid, unless nil, reports whether a taint that is on its way can keep an instance from being used.
	mayBeInvalid func(*run) bool
	// local, unless it is empty, is the only realm whose sources are examined. The others publish what theirs have made stale.
	local string
	// mirrored has the runs of other realms whose records local has now.
	mirrored snapshot
	// laterJobs have been applied after the facts. A run may have one of their versions.
	laterJobs []*job
	// awaitsRebuildRequest ignores another version of a job until its rebuild has been requested.
	awaitsRebuildRequest bool
}

// computePartitionState ignores a live run.
func (o oracle) computePartitionState(name partitionName) verdict {
	lastEnd := o.facts.findLast(name.realm(), func(f *fact) bool {
		return (f.kind == factRunSucceeded || f.kind == factRunFailed) && f.run.partition == name
	})
	if lastEnd != nil && lastEnd.kind == factRunFailed && o.isFailureCurrent(lastEnd.run) {
		return newVerdict(stateFailed, "run %s has failed", lastEnd.run.id)
	}
	if instance := o.facts.findInstance(name); instance != nil {
		return o.computeRunState(instance)
	}
	return verdict{state: stateMissing}
}

// isFailureCurrent reports whether another run would get the same job, sources and inputs as failed.
// Like an instance, a failure outlasts its job's version until a rebuild is requested.
func (o oracle) isFailureCurrent(failed *run) bool {
	o.awaitsRebuildRequest = true
	return o.compareTrace(failed).state == stateFresh &&
		!slices.ContainsFunc(o.listKnownInputs(failed), func(used *run) bool { return o.isLost(used) || o.computeRunState(used).state == stateInvalid })
}

func (o oracle) computeRunState(checked *run) verdict {
	if o.canRead != nil && !o.canRead(checked.partition) {
		return verdict{}
	}
	if found := o.findTaint(checked); found != nil {
		return newVerdict(stateInvalid, "taint %s names %s", found.request.id, checked)
	}
	if o.isForeign(checked) && o.mirrored.findEnd(checked) == nil {
		return verdict{}
	}
	if o.isForeign(checked) && o.facts.hasRunFact(checked, factTaintPublished) {
		return newVerdict(stateInvalid, "its realm has published that %s is tainted", checked)
	}
	worst := o.compareTrace(checked)
	for _, used := range o.listKnownInputs(checked) {
		if o.isLost(used) {
			return newVerdict(stateInvalid, "a restore has lost %s", used)
		}
		if inherited := o.computeRunState(used); inherited.state > worst.state {
			worst = inherited
		}
	}
	return worst
}

func (o oracle) listKnownInputs(consumer *run) []*run {
	if o.canFollow == nil {
		return consumer.inputs
	}
	return slices.DeleteFunc(slices.Clone(consumer.inputs), func(used *run) bool { return !o.canFollow(consumer, used.partition) })
}

func (o oracle) isForeign(checked *run) bool {
	return o.local != "" && o.local != checked.partition.realm()
}

// isLost reports whether the facts show that the current history of an instance's realm does not have it.
func (o oracle) isLost(instance *run) bool {
	isKnown := o.canRead == nil || o.canRead(instance.partition)
	return isKnown && o.hasLost(instance.partition.realm(), func(f *fact) bool { return f.kind == factRunSucceeded && f.run == instance })
}

// hasLost reports whether a restore of realm has removed a fact for which matches is true.
func (o oracle) hasLost(realm string, matches func(*fact) bool) bool {
	restore := o.facts.findLast(realm, func(f *fact) bool { return f.kind == factRestored && f.replaced.findLast(realm, matches) != nil })
	return restore != nil && o.facts.findLast(realm, matches) == nil
}

// findTaint returns a taint of the partition of checked that has followed the start of that run.
func (o oracle) findTaint(checked *run) *taint {
	for _, realm := range slices.Sorted(maps.Keys(o.facts)) {
		if found := o.facts.findLast(realm, func(f *fact) bool { return f.taint != nil && f.taint.names(checked) }); found != nil {
			return found.taint
		}
	}
	return nil
}

func (t *taint) names(checked *run) bool {
	return t.partition == checked.partition && !t.request.isRefused && t.known.hasRunFact(checked, factRunScheduled)
}

// compareTrace compares what a run has recorded with the facts, without regard to the state of its inputs.
func (o oracle) compareTrace(checked *run) verdict {
	active := o.facts.findLatestJob(checked.partition)
	hasOtherVersion := active != nil && !checked.job.hasVersionOf(active.job) && !slices.ContainsFunc(o.laterJobs, checked.job.hasVersionOf)
	if hasOtherVersion && (active.isRebuildRequested || !o.awaitsRebuildRequest) {
		return newVerdict(stateStale, "%s has another version than its job", checked)
	}
	if mismatch := o.compareSources(checked); mismatch.state != stateFresh {
		return mismatch
	}
	for _, needed := range o.facts.listDependencies(checked.job, checked.partition) {
		if mismatch := o.compareInput(checked, needed); mismatch.state != stateFresh {
			return mismatch
		}
	}
	return verdict{}
}

func (o oracle) compareSources(checked *run) verdict {
	if o.isForeign(checked) {
		if o.facts.hasRunFact(checked, factStalePublished) {
			return newVerdict(stateStale, "its realm has published that %s is stale", checked)
		}
		return verdict{}
	}
	if checked.read == nil {
		return verdict{}
	}
	read, current := checked.read.listSourceEvents(checked.job, checked.partition), o.facts.listSourceEvents(checked.job, checked.partition)
	for _, event := range current {
		if !slices.Contains(read, event) {
			return newVerdict(stateStale, "%s lacks event %s", checked, event.id)
		}
	}
	for _, event := range read {
		if o.hasLost(event.realm, func(f *fact) bool { return f.event == event }) {
			return newVerdict(stateStale, "%s has read event %s, which a restore has lost", checked, event.id)
		}
	}
	return verdict{}
}

func (o oracle) compareInput(checked *run, needed dependency) verdict {
	if needed.isRetired || o.canRead != nil && !o.canRead(needed.partition) || o.canFollow != nil && !o.canFollow(checked, needed.partition) {
		return verdict{}
	}
	used, current := checked.findInput(needed.partition), o.facts.findInstance(needed.partition)
	switch {
	case used != nil && used != current && o.facts.hasRunFact(used, factRunSucceeded):
		return newVerdict(stateStale, "%s has read %s, which run %s has replaced", checked, used, current.id)
	// Another realm cannot tell why a run has neither read nor omitted an input.
	case used != nil || needed.kind == inputDiscovered || o.isForeign(checked) && !slices.Contains(checked.omitted, needed.partition):
		return verdict{}
	case needed.kind == inputRequired:
		return newVerdict(stateStale, "%s lacks %s, whose realm was retired", checked, needed.partition)
	case current == nil || checked.planned.hasRunFact(current, factRunSucceeded) || o.mayBeInvalid != nil && o.mayBeInvalid(current):
		return verdict{}
	case o.facts.findLastRun(needed.partition, factRunScheduled) == current && o.computeRunState(current).state == stateFresh:
		return newVerdict(stateStale, "%s has omitted %s, which is built", checked, current)
	}
	return verdict{}
}

// followsDefinition reports whether the run has a definition that was applied after the one in activated.
func (r *run) followsDefinition(activated *fact) bool {
	return r.scheduled.Job.Version > activated.jobRevision
}

func (r *run) String() string { return fmt.Sprintf("%s (run %s)", r.partition, r.id) }

// computeOutput returns a hash of everything that a job has read.
func computeOutput(definition *job, name partitionName, events []*sourceEvent, inputOutputs map[partitionName]string) string {
	eventIDs := make([]string, len(events))
	for index, event := range events {
		eventIDs[index] = event.id
	}
	return hashText(fmt.Sprint(definition.version(), name, eventIDs, inputOutputs))
}

// buildFromScratch returns the output that a partition would have if it and all its ancestors were built now.
func (s snapshot) buildFromScratch(name partitionName) string {
	definition, inputOutputs := s.findJob(name).job, map[partitionName]string{}
	for _, needed := range s.listDependencies(definition, name) {
		inputOutputs[needed.partition] = s.buildFromScratch(needed.partition)
	}
	return computeOutput(definition, name, s.listSourceEvents(definition, name), inputOutputs)
}

// upperBound says which states an answer may have, if it errs on the safe side. A realm cannot
// tell whether a job has read an event that followed the start of its run. And it may still act
// on a fact that a later one has undone, or that a restore has lost.
type upperBound struct {
	// histories has the global snapshot from before each restore, and then the current one.
	histories []snapshot
	// states memoizes computeRunState.
	states map[*run]state
}

func (u upperBound) computeRunState(checked *run) state {
	if _, found := u.states[checked]; !found {
		u.states[checked] = u.examineRun(checked)
	}
	return u.states[checked]
}

func (u upperBound) isKept(checked *run, kind factKind) bool {
	return u.histories[len(u.histories)-1].hasRunFact(checked, kind)
}

func (u upperBound) examineRun(checked *run) (worst state) {
	// The repair of a clock error taints what ticks have caused.
	if !u.isKept(checked, factRunScheduled) || checked.job.isMinutely {
		return stateInvalid
	}
	for _, facts := range u.histories {
		worst = max(worst, computeWorstState(facts, checked))
	}
	// A taint that reaches a partition names all its earlier runs too.
	if slices.ContainsFunc(checked.successors, func(next *run) bool {
		if !u.isKept(next, factRunScheduled) {
			// Another realm can have imported the taint before a restore lost it.
			return slices.ContainsFunc(u.histories, func(facts snapshot) bool { return facts.hasRunFact(next, factTaintPublished) })
		}
		return u.computeRunState(next) == stateInvalid
	}) {
		return stateInvalid
	}
	for _, used := range checked.inputs {
		if !u.isKept(used, factRunSucceeded) {
			return stateInvalid
		}
		worst = max(worst, u.computeRunState(used))
	}
	return worst
}

// computeWorstState examines the facts that checked was not planned with.
func computeWorstState(facts snapshot, checked *run) (worst state) {
	owner, jobName, _ := checked.partition.split()
	dependencies := facts.listDependencies(checked.job, checked.partition)
	isDependency := func(name partitionName) bool {
		return checked.findInput(name) != nil ||
			slices.ContainsFunc(dependencies, func(needed dependency) bool { return needed.partition == name })
	}
	if !slices.Equal(facts.listSourceEvents(checked.job, checked.partition), checked.planned.listSourceEvents(checked.job, checked.partition)) {
		worst = stateStale
	}
	for realm, realmFacts := range facts {
		for index, later := range realmFacts {
			isKnown := index < len(checked.planned[realm]) && checked.planned[realm][index].serial == later.serial
			switch {
			case later.kind == factTaint:
				isApplied := checked.planned.findLast(owner, func(f *fact) bool { return f.taint != nil && f.taint.request == later.taint.request }) != nil
				if (later.taint.partition == checked.partition || slices.Contains(checked.missing, later.taint.partition)) && !isApplied {
					return stateInvalid
				}
			// A restored realm receives the events of its mirrors again.
			case later.kind == factRestored && !isKnown && realm == owner && slices.ContainsFunc(checked.job.sources, source.isRemote),
				later.kind == factRunSucceeded && !isKnown && isDependency(later.run.partition),
				later.kind == factRunScheduled && !isKnown && later.run != checked && later.run.partition == checked.partition,
				later.kind == factJobActivated && later.job.name == jobName && cmp.Or(later.canarySite, owner) == owner && !checked.job.hasVersionOf(later.job) &&
					(!isKnown || realm != owner && !checked.followsDefinition(&later)),
				later.kind == factRetired && owner == headquarters:
				worst = stateStale
			}
		}
	}
	for _, name := range checked.omitted {
		if facts.findInstance(name) != nil {
			worst = cmp.Or(worst, stateStale)
		}
	}
	return worst
}
