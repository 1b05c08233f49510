package scheduler

import (
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// Another realm may want, taint or backfill only the partitions that it may receive.
// That does not limit a cascade, which follows the inputs that local runs have read.

// checkExport reports whether origin has been sent partitions. The result refusal says why it may not have one of them.
func (s *schedulerCore) checkExport(origin string, partitions ...string) (areExported bool, refusal string, err error) {
	if s.environment.AreExported == nil || len(partitions) == 0 {
		return true, "", nil
	}
	areExported, err = s.environment.AreExported(origin, partitions)
	if model.IsNotExported(err) {
		return false, api.AsError(err, api.CodePermissionDenied).Message, nil
	}
	return areExported, "", err
}

// selectExportedMessages returns the messages before the first want for a partition that has not
// been exported to origin yet. So the partition and its output precede the want's outcome there.
// It also stops once it has checked api.MaxTaintPartitions, which bounds the duration of a round.
// The result refusals has, by message version, why origin may not have a partition of a want or taint.
func (s *importScheduler) selectExportedMessages(origin string, messages []api.Event) (_ []api.Event, refusals map[api.Version]string, _ error) {
	refusals = make(map[api.Version]string)
	checkedCount := 0
	for index, event := range messages {
		if checkedCount >= api.MaxTaintPartitions {
			return messages[:index], refusals, nil
		}
		var partitions []string
		message, err := model.Decode[model.Message](event)
		switch {
		case err != nil || s.validateMessage(message) != nil: // importMessage reports it.
		case isConfirmation(message):
		case message.Want != nil:
			partitions = []string{message.Want.Partition}
		case message.Taint != nil:
			roots, _ := message.Taint.ParseRoots() // validateMessage has parsed them.
			partitions = slices.Collect(roots.All())
		}
		areExported, refusal, err := s.checkExport(origin, partitions...)
		if err != nil || message.Want != nil && !areExported && refusal == "" {
			return messages[:index], refusals, err
		}
		refusals[event.Version], checkedCount = refusal, checkedCount+len(partitions)
	}
	return messages, refusals, nil
}
