package scheduler

import (
	"slices"
	"strings"

	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// maxRebuildsPerTaint keeps the list of paths within the size of a partition range.
const maxRebuildsPerTaint = 24

var lostOutputKey = model.Key{Kind: model.KindScheduler, Name: "lost outputs"}

// taintLostInputs reports whether one of inputs has lost its output. The taint rebuilds its other consumers too, because the
// new output may differ. A round creates one such taint, so that the next one finds the input invalid.
func (s *wantScheduler) taintLostInputs(name string, target *model.Target, inputs []model.Input) (found bool) {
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

func formatList(paths []string) string {
	if len(paths) == 1 {
		return paths[0]
	}
	return "{" + strings.Join(paths, ",") + "}"
}
