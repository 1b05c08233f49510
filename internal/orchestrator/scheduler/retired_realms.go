package scheduler

import (
	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

var (
	retiredWantsKey     = model.Key{Kind: model.KindScheduler, Name: "retired wants"}
	retiredInputsKey    = model.Key{Kind: model.KindScheduler, Name: "retired inputs"}
	retiredBackfillsKey = model.Key{Kind: model.KindScheduler, Name: "retired backfills"}
)

// maxRoundListedBackfills bounds the backfills that one call of failBackfillsOfRetiredRealms reads.
const maxRoundListedBackfills = 64

// backfillScan is a pass over the realm's backfill streams. Its zero value starts one.
type backfillScan struct {
	lastStream string
	isComplete bool
}

// failBackfillsOfRetiredRealms continues a pass that fails the backfills which a closed realm has not ended.
// It lists their streams, because the State has no backfill of another realm's partitions.
func (s *Scheduler) failBackfillsOfRetiredRealms() error {
	if len(s.topology.Closed) == 0 || s.retiredBackfills.isComplete {
		return nil
	}
	list, err := s.environment.ListStreams(api.ListStreamsRequest{
		Prefix: model.KindBackfill.Stream(s.state.Realm, ""), After: s.retiredBackfills.lastStream, Limit: maxRoundListedBackfills, Stale: true,
	})
	if err != nil {
		return err
	}
	decision, next := s.newDecision(retiredBackfillsKey), backfillScan{lastStream: s.retiredBackfills.lastStream, isComplete: list.End}
	for _, listed := range list.Streams {
		next.lastStream = listed.Stream
		if listed.Sealed {
			continue
		}
		if err := s.failBackfillOfRetiredRealm(decision.Batch, listed.Stream); model.IgnoreDeleted(err) != nil && !model.IsUnreadable(err) {
			return err
		}
	}
	decision.onCommit = func() { s.retiredBackfills = next }
	if !s.addUnlessEmpty(decision) {
		s.retiredBackfills = next
	}
	return nil
}

// failBackfillOfRetiredRealm also cancels the backfill in stream, in case its owner returns.
func (s *Scheduler) failBackfillOfRetiredRealm(batch *model.Batch, stream string) error {
	reader := s.environment.Reader
	first, _, err := reader.ReadEvent(stream, 0)
	_, created, decodeErr := model.DecodeFirst[model.BackfillCreated](first, model.TypeBackfillCreated)
	owner := partition.Realm(created.Partition)
	if err != nil || decodeErr != nil || !s.topology.IsClosed(owner) {
		return err
	}
	_, id := model.SplitStream(stream)
	location, err := reader.LocateRequest(model.Request{Kind: model.KindBackfill, Origin: s.state.Realm, ID: id, Partitions: created.Partition, Time: first.Time})
	if err != nil || location.IsLost || location.Conflict != "" {
		return err
	}
	if isEnded, err := reader.IsSealed(location.Stream); isEnded || err != nil {
		return err
	}
	batch.SendMessage(owner, model.Message{ID: id, CancelBackfill: true})
	batch.EndBackfill(id, api.BackfillFailed, model.BackfillProgress{Message: model.DescribeClosedRealm(owner)})
	return nil
}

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
