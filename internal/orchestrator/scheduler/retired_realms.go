package scheduler

import (
	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

var (
	retiredWantsKey     = model.Key{Kind: model.KindScheduler, Name: "retired wants"}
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
func (s *importScheduler) failBackfillsOfRetiredRealms() error {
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
func (s *importScheduler) failBackfillOfRetiredRealm(batch *model.Batch, stream string) error {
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
func (s *importScheduler) failWantsOfRetiredRealms() {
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
