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
// That includes unrelated instances, so the wait is limited to confirmationTimeout: a cut-off realm must keep building.

const (
	confirmationIDPrefix = model.GeneratedIDPrefix + "confirm:"
	confirmationPath     = "realmlog-confirmation"
	confirmationReason   = "confirms that taint %q has reached the hidden consumers of its partitions"
	confirmationTimeout  = 10 * time.Second
)

// requestConfirmations follows each step of taint, and acts on the last one if an earlier one has tainted something.
// Only a client's taint needs them: an instance that the scheduler replaces is outdated, but not wrong.
func (s *Scheduler) requestConfirmations(batch *model.Batch, taint *model.Taint) {
	if !taint.IsFromClient() || taint.NextIndex == 0 || !batch.Seals(model.KindTaint.Stream(s.state.Realm, taint.ID)) {
		return
	}
	for _, origin := range s.topology.Mirrored {
		if mirror := s.topology.Statuses[origin]; mirror.Filtered && s.isInContact(mirror) {
			batch.CreateTaint(confirmationIDPrefix+s.generateID(), model.TaintCreated{
				Partition: origin + "/" + confirmationPath, Reason: model.FormatMessage(confirmationReason, taint.ID), NoRebuild: true,
			})
		}
	}
}

// expireConfirmations also ends one whose commit time is ahead of the realm clock.
func (s *Scheduler) expireConfirmations() {
	for _, taint := range model.SortByCreation(s.state.OutgoingTaints) {
		key := model.Key{Kind: model.KindTaint, Name: taint.ID}
		if strings.HasPrefix(taint.ID, confirmationIDPrefix) && s.environment.RealmTime.Sub(taint.CreatedAt).Abs() >= confirmationTimeout && !s.isDelayed(key) {
			s.addDecision(key).AddFinal(model.KindTaint.Stream(s.state.Realm, taint.ID), api.StreamExists, model.TypeTaintRefused, model.TaintRefused{
				Message: model.FormatMessage("realm %q has not answered within %s", partition.Realm(taint.Partition), confirmationTimeout),
			})
		}
	}
}

// isConfirmation reports whether message has a confirmation, which needs no export.
func isConfirmation(message model.Message) bool {
	return message.Taint != nil && strings.HasPrefix(message.ID, confirmationIDPrefix) && message.Taint.EarlyWant == nil &&
		message.Taint.Partition == partition.Realm(message.Taint.Partition)+"/"+confirmationPath
}
