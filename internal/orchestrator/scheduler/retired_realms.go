package scheduler

import (
	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

var (
	retiredWantsKey  = model.Key{Kind: model.KindScheduler, Name: "retired wants"}
	retiredInputsKey = model.Key{Kind: model.KindScheduler, Name: "retired inputs"}
)

// failWantsOfRetiredRealms fails the wants for one realm that will not answer them.
func (s *Scheduler) failWantsOfRetiredRealms() {
	if len(s.topology.Closed) == 0 || s.isDelayed(retiredWantsKey) {
		return
	}
	var oldest *model.Want
	for _, want := range s.state.Wants {
		if s.topology.IsClosed(partition.Realm(want.Partition)) && (oldest == nil || want.Position < oldest.Position) {
			oldest = want
		}
	}
	if oldest != nil {
		owner := partition.Realm(oldest.Partition)
		s.failWantsOfOwner(retiredWantsKey, owner, model.DescribeClosedRealm(owner), func(*model.Want) bool { return true })
	}
}

// taintConsumersOfRetiredRealms starts the cascade that a closed realm would have caused by tainting its invalid instances.
// It acts on what the lineage checks since the last taint have found.
func (s *Scheduler) taintConsumersOfRetiredRealms() {
	if len(s.topology.Closed) == 0 || len(s.state.Taints) > 0 || s.isDelayed(retiredInputsKey) {
		return
	}
	for _, instance := range s.barrier.check.ListBlockedRemoteInputs() {
		// A consumer with a sealed stream stays built, so an instance is taken only once.
		if owner := partition.Realm(instance.Partition); s.topology.IsClosed(owner) && !s.retiredInputs[instance] {
			s.addDecision(retiredInputsKey).CreateTaint(s.generateCascadeID(owner), model.TaintCreated{
				Instances: []api.Instance{instance}, Reason: model.FormatMessage("%s is invalid, and %s", instance.Partition, model.DescribeClosedRealm(owner)),
			})
			s.decisions[len(s.decisions)-1].onCommit = func() { s.retiredInputs[instance] = true }
			return
		}
	}
}

// failWantsWithRetiredInput fails the wants of a blocked partition if one of inputs is an invalid instance that no realm will rebuild.
func (s *Scheduler) failWantsWithRetiredInput(name string, inputs []model.Input) error {
	for _, input := range inputs {
		owner := partition.Realm(input.Partition)
		if !s.topology.IsClosed(owner) {
			continue
		}
		isBlocked, isComplete, err := s.checkLineage(name, model.Resolution{Inputs: []model.Input{input}})
		if err != nil || !isComplete {
			return err
		}
		if isBlocked && len(s.state.Taints) == 0 {
			s.failWants(name, "input %s is invalid, and %s", input.Partition, model.DescribeClosedRealm(owner))
			return nil
		}
	}
	return nil
}
