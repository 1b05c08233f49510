package scheduler

import (
	"strings"

	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// A filtered mirror hides lineage, so this realm cannot tell which instances of its origin a local taint will reach.
// A confirmation is a taint for that origin which names no instance. The origin applies it after the invalidations that
// precede it. Until then it is an outgoing taint, and model.Evaluator.FindUnconfirmedTaint finds it.

const confirmationPath = "realmlog-confirmation"

// requestConfirmations adds them to the last step of a taint that has tainted an instance.
func (s *schedulerCore) requestConfirmations(batch *model.Batch, taint *model.Taint) error {
	if !taint.HasTainted || !batch.Seals(model.KindTaint.Stream(s.state.Realm, taint.ID)) {
		return nil
	}
	for _, origin := range s.topology.Mirrored {
		if !s.topology.Statuses[origin].Filtered || s.topology.IsClosed(origin) {
			continue
		}
		// An origin that does not mirror this realm has no consumer of its instances.
		isDelivered, err := s.topology.CheckDelivery(s.environment.Reader, s.state.Realm, origin)
		if model.IsRetryable(err) && !model.IsLost(err) {
			return err
		}
		if isDelivered {
			batch.CreateTaint(model.ConfirmationIDPrefix+s.generateID(), model.TaintCreated{
				Partition: origin + "/" + confirmationPath, NoRebuild: true, ConfirmedPosition: taint.Position,
				Reason: model.FormatMessage("confirms that taint %q has reached the hidden consumers of its partitions", taint.ID),
			})
		}
	}
	return nil
}

// isConfirmation reports whether message has a confirmation, which needs no export.
func isConfirmation(message model.Message) bool {
	return message.Taint != nil && strings.HasPrefix(message.ID, model.ConfirmationIDPrefix) &&
		message.Taint.Partition == partition.Realm(message.Taint.Partition)+"/"+confirmationPath
}
