package scheduler

import (
	"maps"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

var retirementKey = model.Key{Kind: model.KindScheduler, Name: "retirements"}

// retirementRecorder keeps the model.Retirements of the realm, which outlast their undo.
type retirementRecorder struct {
	// isLoaded is false after a change of the mirrored or the retired realms, and isRecorded until the log has all.
	isLoaded, isRecorded bool
	all, undone          model.Retirements
	// active has the mirrored realms that are not retired.
	active []string
}

func (r *retirementRecorder) getUndone() (model.Retirements, error) {
	if !r.isLoaded {
		return nil, api.Errorf(api.CodeUnavailable, "the retired realms are not known yet")
	}
	return r.undone, nil
}

func (r *retirementRecorder) getActive() ([]string, error) {
	_, err := r.getUndone()
	return r.active, err
}

// load adds the realms that topology shows as retired to the recorded ones.
func (r *retirementRecorder) load(reader model.Reader, state *model.State, topology *model.Topology) error {
	recorded, err := reader.ReadRetirements(state.Realm)
	all := model.Retirements{}
	maps.Copy(all, r.all)
	maps.Copy(all, recorded)
	for _, realm := range topology.Mirrored {
		if err == nil && topology.Statuses[realm].Retired && all[realm] == 0 {
			all[realm], err = reader.FindRetirementPosition(state.Realm, realm, state.Position)
		}
	}
	if err == nil {
		*r = retirementRecorder{isLoaded: true, isRecorded: maps.Equal(all, recorded), all: all, undone: all.SelectUndone(*topology), active: topology.ListActiveRealms()}
	}
	return err
}

// recordRetirements reports whether it has loaded them after a change.
func (l *lineageTracker) recordRetirements() (hasChanged bool) {
	recorder, core := &l.retirements, l.core
	if !recorder.isLoaded && core.topology.Statuses != nil {
		_, hasChanged = core.attemptStep(retirementKey, func() error { return recorder.load(core.environment.Reader, core.state, &core.topology) })
		l.hasOutdatedFacts = l.hasOutdatedFacts || hasChanged
	}
	if recorder.isLoaded && !recorder.isRecorded && core.hasEpoch && !core.isDelayed(retirementKey) {
		decision := core.newDecision(retirementKey)
		decision.Add(model.NameRetirementStream(core.state.Realm), api.AnyVersion, model.TypeRetirementsListed, model.RetirementsListed{Positions: recorder.all})
		decision.onCommit = func() { recorder.isRecorded = true }
		core.addUnlessEmpty(decision)
	}
	return hasChanged
}
