package kafkaapi

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/kolvana/realmlog/internal/budget"
)

const (
	// groupTickInterval is the precision of the timeouts of groups.
	groupTickInterval = 100 * time.Millisecond
	consumerProtocol  = "consumer"
)

// groupTable has the groups with members that this node coordinates. Its methods are safe for concurrent use.
type groupTable struct {
	budget *budget.Budget

	mutex sync.Mutex
	// term is the cluster.term of groups.
	term      uint64
	groups    map[string]*group
	isTicking bool
}

func newGroupTable(memory *budget.Budget) *groupTable {
	return &groupTable{budget: memory, groups: map[string]*group{}}
}

// updateGroup calls update with the group of name, which is empty if it is new.
func (t *groupTable) updateGroup(name string, term uint64, update func(_ *group, now time.Time)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	if term > t.term {
		t.term = term
		for _, ended := range t.groups {
			ended.removeMembers(now, kerr.NotCoordinator.Code, func(*member) bool { return true })
		}
	}
	updated := t.groups[name]
	if updated == nil {
		updated = &group{state: stateEmpty, protocolType: consumerProtocol}
	}
	update(updated, now)
	if updated.state != stateEmpty {
		t.groups[name] = updated
		t.planTick()
	}
}

// planTick requires the mutex.
func (t *groupTable) planTick() {
	if !t.isTicking && len(t.groups) > 0 {
		t.isTicking = true
		time.AfterFunc(groupTickInterval, t.advanceGroups)
	}
}

func (t *groupTable) advanceGroups() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	for name, ticked := range t.groups {
		ticked.advanceTime(now)
		if ticked.state == stateEmpty {
			delete(t.groups, name)
		}
	}
	t.isTicking = false
	t.planTick()
}

func (t *groupTable) listNames() []string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(maps.Keys(t.groups))
}
