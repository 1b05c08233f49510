package scheduler

import (
	"slices"
	"strings"

	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

var lostOutputKey = model.Key{Kind: model.KindScheduler, Name: "lost outputs"}

// taintLostInputs reports whether one of inputs has lost its output. The taint rebuilds its other consumers too, because the
// new output may differ. A round creates one such taint, so that the lineage check of the next prevents a second for the same input.
func (s *Scheduler) taintLostInputs(name string, target *model.Target, inputs []model.Input) (found bool) {
	var paths []string
	for _, input := range inputs {
		if slices.Contains(target.LostInputs, input.Instance) && len(paths) < maxRebuildsPerTaint {
			paths = append(paths, strings.TrimPrefix(input.Partition, s.state.Realm+"/"))
		}
	}
	if len(paths) == 0 {
		return false
	}
	s.timers.put(name, s.environment.RealmTime)
	if !s.decided[lostOutputKey] && !s.isDelayed(lostOutputKey) {
		s.addDecision(lostOutputKey).CreateTaint(model.GeneratedIDPrefix+"lost:"+s.generateID(), model.TaintCreated{
			Partition: s.state.Realm + "/" + formatList(paths), Reason: model.LostReason,
		})
	}
	return true
}
