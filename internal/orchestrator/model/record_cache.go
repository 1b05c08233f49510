package model

import (
	"cmp"
	"errors"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// ErrBudgetExhausted says that an Evaluator has used its Budget. With a new one, the same call continues.
var ErrBudgetExhausted = errors.New("the evaluation has used its budget of reads")

// inputsPerRead is the count of inputs whose decoding costs as much as one read.
const inputsPerRead = 16

// recordCache has what an Evaluator has read, and knows which verdicts follow from it.
type recordCache struct {
	// Budget is the count of reads that may still start.
	Budget int

	reader     Reader
	localRealm string
	// mayHaveMark is Facts.MayHaveMark.
	mayHaveMark func(name string) bool
	nodes       map[string]*partitionNode
	// nodesByRealm has the loaded nodes, and unreadableNodes those with a readErr.
	nodesByRealm    map[string]map[*partitionNode]struct{}
	unreadableNodes []*partitionNode
	// announcements and ownerCatalogs are keyed by realm.
	announcements map[string]*announcements
	ownerCatalogs map[string]ownerCatalog
	// size counts the nodes and names that have been stored.
	size int
}

// partitionNode is the cache entry of one partition.
type partitionNode struct {
	name string
	// isDetached is true for a node that is not in the cache.
	isDetached bool
	partitionRecords
	// verdicts is valid for one generation of the Evaluator.
	verdicts   map[verdictKey]*Verdict
	generation int
	// dependents have a verdict that was computed from this partition.
	dependents map[*partitionNode]struct{}
}

// verdictKey names the trace of a run. With skipsStaleness, the recursion follows only the recorded inputs, which have no cycle.
type verdictKey struct {
	runID          string
	skipsStaleness bool
}

// partitionRecords is the part of a partitionNode that is read from streams.
type partitionRecords struct {
	isLoaded bool
	// readErr is nil unless IsUnreadable holds for it.
	readErr        error
	head, instance PartitionHead
	mark           PartitionStale
	// hasHiddenMarks is true if the owner does not export the stream of mark.
	hasHiddenMarks bool
	// ownerJob is the result of readOwnerJob. It is nil for a local partition.
	ownerJob *Job
	// histories and starts are keyed by run ID, and are filled on demand. So is ancestors, which is that of instance.
	histories map[string]instanceHistory
	starts    map[string]PartitionHead
	ancestors map[string]bool
	// announcementSearch is that of the last predecessor of instance that a run was to read.
	announcementSearch announcementSearch
}

// getLastTrace returns the record of the final failure or else of the instance, or the zero value.
func (n *partitionNode) getLastTrace() *PartitionHead {
	if n.head.IsFinalFailure() {
		return &n.head
	}
	return &n.instance
}

func (n *partitionNode) addDependent(dependent *partitionNode) {
	if dependent.isDetached {
		return
	}
	if n.dependents == nil {
		n.dependents = make(map[*partitionNode]struct{})
	}
	n.dependents[dependent] = struct{}{}
}

// Size returns a measure of the memory in use.
func (c *recordCache) Size() int { return c.size }

// HasRecordsOf reports whether a partition of realm has been read.
func (c *recordCache) HasRecordsOf(realm string) bool { return len(c.nodesByRealm[realm]) > 0 }

// Forget discards the records of the partition name, and each verdict that follows from them.
func (c *recordCache) Forget(name string) {
	if node := c.nodes[name]; node != nil {
		c.forgetNode(node)
	}
}

// ForgetRealm is Forget for each partition of realm.
func (c *recordCache) ForgetRealm(realm string) {
	for node := range c.nodesByRealm[realm] {
		c.forgetNode(node)
	}
}

// ForgetUnreadable is Forget for the unreadable partitions, which can become readable without a new event.
func (c *recordCache) ForgetUnreadable() {
	for _, node := range c.unreadableNodes {
		c.forgetNode(node)
	}
	c.unreadableNodes = nil
	for _, announced := range c.announcements {
		announced.isCurrent = false
	}
}

func (c *recordCache) forgetNode(changed *partitionNode) {
	if changed.isLoaded {
		c.size -= len(changed.instance.Inputs) + len(changed.ancestors)
	}
	changed.partitionRecords = partitionRecords{}
	delete(c.nodesByRealm[partition.Realm(changed.name)], changed)
	for stack := []*partitionNode{changed}; len(stack) > 0; {
		node := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		for dependent := range node.dependents {
			stack = append(stack, dependent)
		}
		node.verdicts = nil
		node.dependents = nil
	}
}

// ReadHead is a HeadReader. It is not limited by the Budget.
func (c *recordCache) ReadHead(name string) (PartitionHead, error) {
	node, err := c.readNode(name)
	return node.head, cmp.Or(err, node.readErr)
}

// ReadStart is Reader.ReadStart.
func (c *recordCache) ReadStart(name string, record PartitionHead) (start PartitionHead, err error) {
	node, err := c.readNode(name)
	start, found := node.starts[record.RunID]
	if found || err != nil {
		return start, err
	}
	c.Budget--
	if start, err = c.reader.ReadStart(name, record); err == nil {
		if node.starts == nil {
			node.starts = make(map[string]PartitionHead, 1)
		}
		node.starts[record.RunID] = start
	}
	return start, err
}

// loadNode is readNode within the Budget. The node is never nil.
func (c *recordCache) loadNode(name string) (*partitionNode, error) {
	if node := c.nodes[name]; node != nil && node.isLoaded {
		return node, nil
	}
	if c.Budget <= 0 {
		return &partitionNode{}, ErrBudgetExhausted
	}
	return c.readNode(name)
}

// loadInputNodes continues after a failed read, so that reads which complete in the background all start at once.
func (c *recordCache) loadInputNodes(inputs []api.Instance) (nodes []*partitionNode, firstErr error) {
	nodes = make([]*partitionNode, len(inputs))
	for index, input := range inputs {
		node, err := c.loadNode(input.Partition)
		nodes[index] = node
		firstErr = cmp.Or(firstErr, err)
		if errors.Is(err, ErrBudgetExhausted) {
			break
		}
	}
	return nodes, firstErr
}

func (c *recordCache) readNode(name string) (*partitionNode, error) {
	node := c.nodes[name]
	if node == nil {
		node = &partitionNode{name: name}
		c.nodes[name] = node
		c.size += inputsPerRead
	}
	if node.isLoaded {
		return node, nil
	}
	records, err := c.reader.readPartitionRecords(name, c.mayHaveMark(name))
	c.Budget -= 1 + len(records.instance.Inputs)/inputsPerRead
	if owner := partition.Realm(name); err == nil && records.head.Version == api.NoStream && owner != c.localRealm && partition.IsHidden(name) {
		// A wider export covers the name, but does not change the records that were redacted before it.
		err = api.Errorf(api.CodePermissionDenied, "%s is the redacted name of a partition of realm %q", name, owner)
	}
	if IsUnreadable(err) {
		records = partitionRecords{readErr: err, head: PartitionHead{Version: api.NoStream}}
		c.unreadableNodes = append(c.unreadableNodes, node)
	} else if err != nil {
		return node, err
	}
	if records.readErr == nil && records.head.Version != api.NoStream && partition.Realm(name) != c.localRealm {
		if records.ownerJob, err = c.readOwnerJob(name); IsNotExported(err) {
			c.unreadableNodes = append(c.unreadableNodes, node)
		} else if ignoreUnreadable(err) != nil {
			return node, err
		}
	}
	records.isLoaded = true
	node.partitionRecords = records
	c.size += len(records.instance.Inputs)
	c.indexByRealm(node)
	return node, nil
}

func (c *recordCache) indexByRealm(node *partitionNode) {
	realm := partition.Realm(node.name)
	if c.nodesByRealm == nil {
		c.nodesByRealm = make(map[string]map[*partitionNode]struct{})
	}
	if c.nodesByRealm[realm] == nil {
		c.nodesByRealm[realm] = make(map[*partitionNode]struct{})
	}
	c.nodesByRealm[realm][node] = struct{}{}
}

func (r Reader) readPartitionRecords(name string, mayHaveMark bool) (records partitionRecords, err error) {
	records.head, err = r.ReadPartition(name)
	if err == nil {
		records.instance, err = r.ReadInstance(name, records.head)
	}
	if err == nil && records.head.IsFinalFailure() && len(records.head.Inputs)+len(records.head.OmittedInputs) == 0 {
		// A worker of format version 2 records them only in the run's stream.
		var run RunScheduled
		run, err = r.ReadScheduledRun(partition.Realm(name), records.head.RunID)
		records.head.OmittedInputs = run.OmittedInputs
	}
	if err == nil && mayHaveMark && (records.instance.RunID != "" || records.head.IsFinalFailure()) {
		records.mark, records.hasHiddenMarks, err = r.readStaleMark(name)
	}
	return records, err
}

// loadHistory returns the history of the instance or the final failure of the run runID.
func (c *recordCache) loadHistory(node *partitionNode, runID string) (instanceHistory, error) {
	if trace := node.getLastTrace(); trace.RunID == runID {
		return instanceHistory{built: *trace}, nil
	}
	if history, found := node.histories[runID]; found || node.readErr != nil {
		return history, nil
	}
	if c.Budget <= 0 {
		return instanceHistory{}, ErrBudgetExhausted
	}
	history, err := c.reader.readInstanceHistory(api.Instance{Partition: node.name, RunID: runID})
	c.Budget -= history.readCount
	if err != nil {
		return history, err
	}
	if node.histories == nil {
		node.histories = make(map[string]instanceHistory, 1)
	}
	node.histories[runID] = history
	return history, nil
}
