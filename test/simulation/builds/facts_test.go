package builds

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// maxPollDelay exceeds the interval at which a scheduler looks at its mirrors.
const maxPollDelay = 300 * time.Millisecond

type factKind int

const (
	factSourceEvent factKind = iota
	// factJobActivated is the definition or the import of a job.
	factJobActivated
	factRunScheduled
	factRunSucceeded
	// factRunFailed is the failure of a last attempt, and factRunAborted any other end.
	factRunFailed
	factRunAborted
	// factTaint is a client's taint, in the log of its requester or of the owner.
	factTaint
	// factTaintApplied repeats a taint when the owner has applied it.
	factTaintApplied
	factRetired
	factUnretired
	factRestored
	// factStalePublished is the owner's report that a run lacks an event or an input, and factTaintPublished
	// that a taint has reached it. They are facts only for other realms, which may be unable to see the cause.
	factStalePublished
	factTaintPublished
)

// fact is something that a client, a worker or an operator has caused.
type fact struct {
	kind     factKind
	position api.Position
	// serial is unique among the facts of all histories, and rises with time.
	serial int
	// One of the remaining fields is set.
	event *sourceEvent
	job   *job
	run   *run
	taint *taint
	site  string
	// replaced is the global snapshot before a restore.
	replaced snapshot
	// jobRevision counts the definitions of job that precede it. isRebuildRequested belongs to job too.
	jobRevision        api.Version
	isRebuildRequested bool
	// canarySite is set in the log of headquarters, if job is only for that site.
	canarySite string
}

// sourceEvent is an event that jobs read. An empty day concerns every day.
type sourceEvent struct {
	id, prefix, day string
	// isMalformed fails each run for which this is the last event of its realm.
	isMalformed bool
	realm       string
}

// taint is a client's taint as one realm has recorded it.
type taint struct {
	// request is the same in the requester and the owner.
	request   *taintRequest
	partition partitionName
	// known is what the recording realm knew at that time.
	known snapshot
}

type taintRequest struct {
	id        string
	noRebuild bool
	// isRefused is true if the owner does not act on it.
	isRefused bool
}

// run is an attempt to build a partition. One that has succeeded is an instance.
type run struct {
	id        string
	partition partitionName
	job       *job
	inputs    []*run
	omitted   []partitionName
	// missing has the inputs that the job has reported. A taint of one can reach the run.
	missing []partitionName
	// successors has the next run of the partition in each history.
	successors []*run
	scheduled  *model.RunScheduled
	// planned is what the scheduler knew at least when it decided on the run, and read what the realm had when the job read its sources.
	planned, read snapshot
	scheduledAt   time.Time
	output        string
	// hasRandomFailure is true if a repetition with the same inputs can succeed.
	hasRandomFailure bool
	// hasHeldInput is true if the run reads an instance whose successor had not arrived.
	hasHeldInput bool
	// awaitedInput is an input whose successor was known when the run was planned without a cut, or nil.
	awaitedInput *run
	// isCanceled is true once a client has asked for that.
	isCanceled bool
	// hasFailed is also true for an attempt that is not the last.
	hasFailed bool
}

func (r *run) findInput(name partitionName) *run {
	if index := slices.IndexFunc(r.inputs, func(used *run) bool { return used.partition == name }); index >= 0 {
		return r.inputs[index]
	}
	return nil
}

// history has the facts in a realm's log, from its start until it is replaced by a restore.
type history struct {
	facts []fact
}

// snapshot has, by realm, a prefix of the facts of one of its histories. It is immutable.
type snapshot map[string][]fact

func (h *history) slicePrefix(end api.Position) []fact {
	return slices.Clip(h.facts[:sort.Search(len(h.facts), func(index int) bool { return h.facts[index].position > end })])
}

// takeSnapshot returns the facts in the realm's own log and in its mirrors, whether or not they are exported.
func (r *realm) takeSnapshot() snapshot {
	facts := snapshot{r.name: slices.Clip(r.history.facts)}
	for _, m := range r.mirrors {
		facts[m.origin.name] = m.history.slicePrefix(m.readPosition())
	}
	return facts
}

// takePlanningSnapshot returns what a scheduler knows at least. It may use what it has read of a mirror until its next poll.
func (r *realm) takePlanningSnapshot() snapshot {
	facts := r.takeSnapshot()
	for _, m := range r.mirrors {
		end := api.Position(0)
		for _, past := range m.advances {
			if past.time+maxPollDelay <= r.Now() {
				end = min(past.position, m.readPosition())
			}
		}
		facts[m.origin.name] = m.history.slicePrefix(end)
	}
	return facts
}

// takeGlobalSnapshot returns all facts that no restore has lost.
func (f *fleet) takeGlobalSnapshot() snapshot {
	facts := snapshot{}
	for _, r := range f.realms {
		facts[r.name] = slices.Clip(r.history.facts)
	}
	return facts
}

// omitFacts returns the facts for which isOmitted is false.
func (s snapshot) omitFacts(isOmitted func(realm string, f *fact) bool) snapshot {
	kept := snapshot{}
	for realm, facts := range s {
		kept[realm] = make([]fact, 0, len(facts))
		for index := range facts {
			if !isOmitted(realm, &facts[index]) {
				kept[realm] = append(kept[realm], facts[index])
			}
		}
	}
	return kept
}

// omitLostFacts returns the facts that are still in later, a later snapshot.
func (s snapshot) omitLostFacts(later snapshot) snapshot {
	kept := snapshot{}
	for realm, facts := range s {
		count := sort.Search(min(len(facts), len(later[realm])), func(index int) bool { return facts[index].serial != later[realm][index].serial })
		kept[realm] = facts[:count]
	}
	return kept
}

// findLast returns the last fact of realm for which matches is true, or nil.
func (s snapshot) findLast(realm string, matches func(*fact) bool) *fact {
	facts := s[realm]
	for index := len(facts) - 1; index >= 0; index-- {
		if matches(&facts[index]) {
			return &facts[index]
		}
	}
	return nil
}

func (s snapshot) findLastRun(name partitionName, kind factKind) *run {
	found := s.findLast(name.realm(), func(f *fact) bool { return f.kind == kind && f.run.partition == name })
	if found == nil {
		return nil
	}
	return found.run
}

// findInstance returns the last run of a partition that has succeeded, or nil.
func (s snapshot) findInstance(name partitionName) *run { return s.findLastRun(name, factRunSucceeded) }

func (s snapshot) findEnd(ended *run) *fact {
	return s.findLast(ended.partition.realm(), func(f *fact) bool {
		return f.run == ended && factRunSucceeded <= f.kind && f.kind <= factRunAborted
	})
}

func (s snapshot) hasRunFact(of *run, kind factKind) bool {
	return s.findLast(of.partition.realm(), func(f *fact) bool { return f.run == of && f.kind == kind }) != nil
}

// findJob returns the fact with the definition that the partition's realm runs, or nil.
func (s snapshot) findJob(name partitionName) *fact {
	realm, jobName, _ := name.split()
	return s.findLast(realm, func(f *fact) bool { return f.kind == factJobActivated && f.job.name == jobName && f.canarySite == "" })
}

// findLatestJob is findJob for a realm that may know a definition which the partition's realm has yet to import.
func (s snapshot) findLatestJob(name partitionName) *fact {
	realm, jobName, day := name.split()
	if last := s.findLast(headquarters, func(f *fact) bool { return f.kind == factJobActivated && f.job.name == jobName }); last != nil && last.canarySite == realm {
		return last
	}
	return cmp.Or(s.findJob(formatPartition(headquarters, jobName, day)), s.findJob(name))
}

func (s snapshot) isRetired(site string) bool {
	last := s.findLast(headquarters, func(f *fact) bool { return f.site == site })
	return last != nil && last.kind == factRetired
}

// listRealms returns the realms that pattern selects in a job of the realm local, retired or not.
func (s snapshot) listRealms(pattern, local string) (realms []string) {
	switch pattern {
	case "":
		return []string{local}
	case allSites:
		for realm := range s {
			if realm != headquarters {
				realms = append(realms, realm)
			}
		}
		slices.Sort(realms)
		return realms
	}
	return []string{pattern}
}

// listSourceEvents returns the events that definition reads for a partition.
func (s snapshot) listSourceEvents(definition *job, name partitionName) (events []*sourceEvent) {
	local, _, day := name.split()
	for _, declared := range definition.sources {
		for _, realm := range s.listRealms(declared.realms, local) {
			for index := range s[realm] {
				if event := s[realm][index].event; event != nil && event.prefix == declared.prefix && (event.day == "" || event.day == day) {
					events = append(events, event)
				}
			}
		}
	}
	return events
}

// dependency is a partition that a job needs for another one.
type dependency struct {
	partition partitionName
	kind      inputKind
	// isRetired is true if only a pattern names it, and its realm is retired.
	isRetired bool
}

func (s snapshot) listDependencies(definition *job, name partitionName) (dependencies []dependency) {
	local, _, ownDay := name.split()
	for _, declared := range definition.inputs {
		inputDays := declared.days
		if len(inputDays) == 0 {
			inputDays = []string{ownDay}
		}
		for _, realm := range s.listRealms(declared.realms, local) {
			for _, day := range inputDays {
				isRetired := declared.realms == allSites && s.isRetired(realm)
				dependencies = append(dependencies, dependency{formatPartition(realm, declared.job, day), declared.kind, isRetired})
			}
		}
	}
	return dependencies
}

func (s snapshot) listDiscoveredInputs(definition *job, name partitionName) (names []partitionName) {
	for _, needed := range s.listDependencies(definition, name) {
		if needed.kind == inputDiscovered {
			names = append(names, needed.partition)
		}
	}
	return names
}

// hasUncorrectedEvent reports whether the last of events from some realm is malformed.
func hasUncorrectedEvent(events []*sourceEvent) bool {
	for index, event := range events {
		if event.isMalformed && (index == len(events)-1 || events[index+1].realm != event.realm) {
			return true
		}
	}
	return false
}
