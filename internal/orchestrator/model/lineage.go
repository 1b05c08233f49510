package model

import (
	"errors"
	"maps"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// ErrBudgetExhausted says that a LineageCheck has stopped at its Budget. The same call continues it.
var ErrBudgetExhausted = errors.New("the lineage check has used its budget")

// LineageCheck finds the instances that a taint of this realm invalidates but has not reached. They must
// satisfy no want and be read by no new run. Everything else is unaffected by the taint, and does not wait for it.
//
// It searches from an instance through its recorded inputs, also in mirrors, for one that an open taint names or that
// is tainted already. The latter outlasts the taint if the path leads through a realm that is cut off. The search
// ends at a run whose inputs were checked after the realm's last taint, so an ancestor is read once per taint.
//
// It is valid until the State notifies its observer of TaintsKey. It does not refer to the State.
type LineageCheck struct {
	// Budget is the count of instances that may still be read.
	Budget int
	// AwaitsReplacement reports whether the hidden consumers in owner of a local instance that was replaced at taintedAt are still blocked. It may be nil.
	AwaitsReplacement func(owner string, taintedAt time.Time) bool
	// AcceptsReplaced reports whether AwaitsReplacement also applies to the visible consumers in owner. It is nil unless the check is for wants without Want.NeedsCurrentInstance.
	AcceptsReplaced func(owner string) bool

	awaitsReplacement bool
	realm             string
	lastTaintPosition api.Position
	isCascading       bool
	hasRemoteInputs   bool
	taints            openTaints
	// lastOutgoingIDs has, by realm, the last taint that it has yet to apply.
	lastOutgoingIDs map[string]string
	// importedIDs has, by realm, the last open taint of one of its clients. That realm's later wants can precede the taint's last step.
	importedIDs map[string]string
	// orderedRealm imports this realm's invalidations before it acts on the request that is being checked. It may be empty.
	orderedRealm string
	// earlyWants has, by realm, the oldest EarlyWant of the taints that it has yet to apply.
	earlyWants map[string]EarlyWant
	// invalidatedRuns has, by realm, the results of readInvalidatedRuns.
	invalidatedRuns map[string]map[string]bool
	// listedAncestors has the results of examineAncestor, which many instances can share.
	listedAncestors map[hiddenAncestorKey]examinedAncestor
	// blockers has the results of findBlocker.
	blockers map[api.Instance]string
	// blockedRemoteInputs are the instances of other realms through which a built local instance is blocked.
	blockedRemoteInputs []api.Instance
	// searches has the calls of findBlocker that ended with an error.
	searches map[api.Instance]*lineageSearch
}

// lineageSearch is a depth-first search. A worker can append a record whose inputs form a cycle, hence isVisited.
type lineageSearch struct {
	stack     []lineageFrame
	isVisited map[api.Instance]bool
}

type lineageFrame struct {
	instance        api.Instance
	uncheckedInputs []api.Instance
	// lastInput is the one that was checked last.
	lastInput api.Instance
}

// NewLineageCheck returns a check against the taints that the State has now.
func (s *State) NewLineageCheck() *LineageCheck {
	lastOutgoingIDs, earlyWants := map[string]string{}, map[string]EarlyWant{}
	for _, taint := range SortByCreation(s.OutgoingTaints) {
		owner := partition.Realm(taint.Partition)
		lastOutgoingIDs[owner] = taint.ID
		if oldest, found := earlyWants[owner]; taint.EarlyWant != nil && (!found || taint.EarlyWant.Position < oldest.Position) {
			earlyWants[owner] = *taint.EarlyWant
		}
	}
	importedIDs := map[string]string{}
	for _, taint := range SortByCreation(s.Taints) {
		if origin, _, isImported := SplitImportedID(taint.ID); isImported && taint.IsFromClient() {
			importedIDs[origin] = taint.ID
		}
	}
	return &LineageCheck{
		importedIDs: importedIDs, listedAncestors: map[hiddenAncestorKey]examinedAncestor{},
		lastOutgoingIDs: lastOutgoingIDs, earlyWants: earlyWants, invalidatedRuns: map[string]map[string]bool{},
		realm: s.Realm, lastTaintPosition: s.LastTaintPosition, isCascading: len(s.Taints) > 0, hasRemoteInputs: s.HasRemoteInputs,
		taints: newOpenTaints(s), blockers: map[api.Instance]string{}, searches: map[api.Instance]*lineageSearch{},
	}
}

// NewLineageCheckFor returns a check that omits the taints for owner, which applies those before a later request. It returns nil if nothing can be blocked.
func (s *State) NewLineageCheckFor(owner string) *LineageCheck {
	view := *s
	view.OutgoingTaints = maps.Clone(s.OutgoingTaints)
	maps.DeleteFunc(view.OutgoingTaints, func(_ string, taint *Taint) bool { return partition.Realm(taint.Partition) == owner })
	if len(view.Taints)+len(view.OutgoingTaints) == 0 && (s.LastTaintPosition == 0 || !s.HasRemoteInputs) {
		return nil
	}
	check := view.NewLineageCheck()
	check.orderedRealm = owner
	return check
}

// CountResults returns the count of cached results.
func (c *LineageCheck) CountResults() int { return max(len(c.blockers), len(c.listedAncestors)) }

// ListBlockedRemoteInputs returns the instances of other realms that have blocked a built local consumer. The caller must not modify the result.
func (c *LineageCheck) ListBlockedRemoteInputs() []api.Instance { return c.blockedRemoteInputs }

// CheckResolution returns why the partition name, whose inputs are built unless it is built
// itself, can neither satisfy a want nor start a run yet. It returns "" if it can.
func (c *LineageCheck) CheckResolution(reader Reader, name string, resolution Resolution) (blocker string, err error) {
	if resolution.Head.State == api.PartitionBuilt {
		return c.findBlocker(reader, api.Instance{Partition: name, RunID: resolution.Head.RunID})
	}
	blocker = c.describeOpenTaint(name)
	for _, input := range resolution.Inputs {
		if blocker != "" || err != nil {
			break
		}
		blocker, err = c.findBlocker(reader, input.Instance)
	}
	return blocker, err
}

func (c *LineageCheck) describeOpenTaint(name string) string {
	taint := c.taints.findTaint(name)
	if taint == nil {
		return ""
	}
	return FormatMessage("it waits until realm %s has applied taint %q to %s; see `realmlog taint list`", partition.Realm(name), taint.ID, name)
}

func (c *LineageCheck) findBlocker(reader Reader, root api.Instance) (string, error) {
	isLocal := partition.Realm(root.Partition) == c.realm
	if c.lastTaintPosition == 0 || isLocal && !c.isCascading && !c.hasRemoteInputs {
		return "", nil
	}
	if blocker, found := c.blockers[root]; found {
		return blocker, nil
	}
	search := c.searches[root]
	if search == nil {
		search = &lineageSearch{stack: []lineageFrame{{instance: root, uncheckedInputs: []api.Instance{root}}}, isVisited: map[api.Instance]bool{}}
		c.searches[root] = search
	}
	blocker, err := c.continueSearch(reader, search)
	if err == nil {
		delete(c.searches, root)
	}
	return blocker, err
}

func (c *LineageCheck) continueSearch(reader Reader, search *lineageSearch) (blocker string, err error) {
	for len(search.stack) > 0 {
		frame := &search.stack[len(search.stack)-1]
		if blocker != "" || len(frame.uncheckedInputs) == 0 {
			c.blockers[frame.instance] = blocker
			if owner := partition.Realm(frame.lastInput.Partition); blocker != "" && partition.Realm(frame.instance.Partition) == c.realm && owner != "" && owner != c.realm {
				c.blockedRemoteInputs = append(c.blockedRemoteInputs, frame.lastInput)
			}
			search.stack = search.stack[:len(search.stack)-1]
			continue
		}
		input := frame.uncheckedInputs[0]
		frame.lastInput = input
		if cached, found := c.blockers[input]; found || search.isVisited[input] {
			blocker, frame.uncheckedInputs = cached, frame.uncheckedInputs[1:]
			continue
		}
		next := lineageFrame{instance: input}
		blocker, next.uncheckedInputs, err = c.checkInstance(reader, input, frame.instance)
		if err != nil {
			return "", err
		}
		search.isVisited[input], frame.uncheckedInputs = true, frame.uncheckedInputs[1:]
		search.stack = append(search.stack, next)
	}
	return blocker, nil
}

// checkInstance returns either why consumer is invalid because of its input instance, or the inputs on which that depends.
func (c *LineageCheck) checkInstance(reader Reader, instance, consumer api.Instance) (blocker string, inputs []api.Instance, err error) {
	if blocker := c.describeOpenTaint(instance.Partition); blocker != "" {
		return blocker, nil, nil
	}
	if c.Budget <= 0 {
		return "", nil, ErrBudgetExhausted
	}
	c.Budget--
	record, err := reader.readLastRecord(instance)
	isLocal, consumerRealm := partition.Realm(instance.Partition) == c.realm, partition.Realm(consumer.Partition)
	switch owner := partition.Realm(instance.Partition); {
	case IsNotExported(err) && c.lastOutgoingIDs[owner] != "":
		return c.describeOutgoingTaint(instance.Partition), nil, nil
	case IsNotExported(err) && c.importedIDs[owner] != "":
		return FormatMessage("it waits until taint %q has been applied, which may reach %s", c.importedIDs[owner], instance.Partition), nil, nil
	case IsNotExported(err) && consumerRealm != owner:
		// The partition is hidden, so its run ID is looked up in the invalidations, which consumerRealm may not have imported yet.
		if runIDs, err := c.readInvalidatedRuns(reader, owner); !runIDs[instance.RunID] {
			return "", nil, err
		}
	case IsNotExported(err):
		inputs, err = c.listHiddenAncestors(reader, instance)
		return "", inputs, err
	case IsUnreadable(err):
		return "", nil, nil
	case err != nil:
		return "", nil, err
	case record.IsInstance(instance.RunID):
		if blocker, err := c.describeEarlyBuild(reader, instance.Partition, record); blocker != "" || err != nil {
			return blocker, nil, err
		}
		inputs, err = c.listUncheckedInputs(reader, instance.Partition, record)
		if err == nil && !isLocal && c.AcceptsReplaced != nil && c.AcceptsReplaced(owner) {
			inputs, err = c.skipReplacedAncestors(reader, owner, inputs)
		}
		return "", inputs, err
	case !isLocal && record.recordedState != api.PartitionTainted:
		// The local mirror of owner does not have the run of instance yet.
		return "", nil, nil
	case isLocal && consumerRealm == c.orderedRealm:
		return "", nil, nil
	case isLocal && consumerRealm == c.realm && !c.isCascading:
		// Without an open taint, a local consumer of a tainted instance remains only after an admin has abandoned that taint.
		return "", nil, nil
	}
	return FormatMessage("it waits until realm %s has tainted %s, whose input %s is invalid", consumerRealm, consumer.Partition, instance.Partition), nil, nil
}

func (c *LineageCheck) describeOutgoingTaint(name string) string {
	owner := partition.Realm(name)
	return FormatMessage("it waits until realm %s has applied taint %q, which may reach %s; see `realmlog taint list`", owner, c.lastOutgoingIDs[owner], name)
}

// describeEarlyBuild returns a blocker if the record built follows its owner's import of an EarlyWant. Only the owner knows whether it was built for that want.
func (c *LineageCheck) describeEarlyBuild(reader Reader, name string, built PartitionHead) (string, error) {
	want, found := c.earlyWants[partition.Realm(name)]
	if !found {
		return "", nil
	}
	position, err := reader.ReadImportPosition(partition.Realm(name), c.realm, want)
	if position == 0 || built.Position < position {
		return "", err
	}
	return c.describeOutgoingTaint(name), nil
}

// readInvalidatedRuns returns the run IDs of the instances that owner has tainted, which it exports even without their partitions.
func (c *LineageCheck) readInvalidatedRuns(reader Reader, owner string) (map[string]bool, error) {
	if cached := c.invalidatedRuns[owner]; cached != nil {
		return cached, nil
	}
	runIDs := map[string]bool{}
	err := reader.VisitEvents(InvalidationStream(owner), 0, func(event api.Event) (bool, error) {
		announced, _ := Decode[TaintCreated](event) // The import reports a malformed event.
		for _, instance := range announced.Instances {
			runIDs[instance.RunID] = true
		}
		return true, nil
	})
	if err != nil {
		return nil, err
	}
	c.invalidatedRuns[owner] = runIDs
	return runIDs, nil
}

// listUncheckedInputs returns the inputs of a built record, unless the scheduler of this realm checked them after the last taint.
func (c *LineageCheck) listUncheckedInputs(reader Reader, name string, built PartitionHead) ([]api.Instance, error) {
	if len(built.Inputs) == 0 || partition.Realm(name) != c.realm || built.Position < c.lastTaintPosition {
		return built.Inputs, nil
	}
	building, err := reader.ReadPartitionAt(name, built.Version-1)
	if building.RunID == built.RunID && building.CheckedPosition >= c.lastTaintPosition {
		return nil, err
	}
	return built.Inputs, err
}
