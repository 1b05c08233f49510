package scheduler

import (
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// A filtered mirror hides lineage, so this realm cannot tell which instances of its origin a local taint will reach. A confirmation is
// a taint for that origin which names no instance. The origin applies it after the cascade of the invalidations that precede it.
// Until then it is an outgoing taint, and model.LineageCheck keeps whatever has a hidden ancestor out of use.

const (
	confirmationIDPrefix = model.GeneratedIDPrefix + "confirm:"
	confirmationPath     = "realmlog-confirmation"
	confirmationReason   = "confirms that taint %q has reached the hidden consumers of its partitions"
	// maxContactError exceeds the age that the saved time of a contact can have after a crash.
	maxContactError = 2 * time.Minute
)

// requestConfirmations follows a step of taint whose oldest instance has the commit time builtAt.
// Only a client's taint needs them: an instance that the scheduler replaces is outdated, but not wrong.
func (s *Scheduler) requestConfirmations(batch *model.Batch, taint *model.Taint, builtAt time.Time) error {
	if builtAt.IsZero() || strings.HasPrefix(taint.ID, model.GeneratedIDPrefix) {
		return nil
	}
	builtAt = builtAt.Add(-time.Duration(s.topology.Clock.CommitTimeOffset))
	for _, origin := range s.topology.Mirrored {
		mirror := s.topology.Statuses[origin]
		// No instance in the mirror can have an ancestor that was built after the last contact.
		if !mirror.Filtered || mirror.Retired || mirror.LastContact != nil && builtAt.Sub(*mirror.LastContact) > maxContactError {
			continue
		}
		isConfirmed, err := s.topology.CheckDelivery(s.environment.Reader, s.state.Realm, origin)
		if api.IsTransient(err) {
			return err
		}
		if isConfirmed {
			batch.CreateTaint(confirmationIDPrefix+s.generateID(), model.TaintCreated{
				Partition: origin + "/" + confirmationPath, Reason: model.FormatMessage(confirmationReason, taint.ID), NoRebuild: true,
			})
		}
	}
	return nil
}

// isConfirmation reports whether message has a confirmation, which needs no export.
func isConfirmation(message model.Message) bool {
	return message.Taint != nil && strings.HasPrefix(message.ID, confirmationIDPrefix) && message.Taint.EarlyWant == nil &&
		message.Taint.Partition == partition.Realm(message.Taint.Partition)+"/"+confirmationPath
}
