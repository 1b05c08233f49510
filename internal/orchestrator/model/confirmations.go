package model

import (
	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// ConfirmationsKey tells an observer that a Confirmation has been recorded.
var ConfirmationsKey = Key{Kind: KindScheduler, Name: "confirmations"}

// Confirmation is the outcome of the last want with NeedsConfirmation for another realm's partition.
// Its owner has evaluated the partition after Position, which is that of the want.
type Confirmation struct {
	Position api.Position
	// RunID is empty unless the want was satisfied.
	RunID                  string
	IsStale, IsUnconfirmed bool
}

// NeedsConfirmation reports whether the want waits for the owners of the inputs with Verdict.NeedsConfirmation.
func (w *Want) NeedsConfirmation() bool {
	return w.Source == SourceConfirmation || w.NeedsCurrentInstance() && !w.SkipsConfirmation
}

// FindConfirmation returns the zero value if the State has none for input, and the open want with SourceConfirmation or nil.
func (s *State) FindConfirmation(input string) (Confirmation, *Want) {
	return s.confirmations[input], s.confirmationWants[input]
}

// recordConfirmation is called when want ends.
func (s *State) recordConfirmation(want *Want, outcome WantOutcome) {
	if s.confirmationWants[want.Partition] == want {
		delete(s.confirmationWants, want.Partition)
	}
	isAnswer := want.Source == SourceConfirmation || outcome.State == api.WantSatisfied && want.NeedsConfirmation()
	if !isAnswer || partition.Realm(want.Partition) == s.Realm || want.Position < s.confirmations[want.Partition].Position {
		return
	}
	confirmation := Confirmation{Position: want.Position, IsUnconfirmed: true}
	if outcome.State == api.WantSatisfied {
		confirmation.RunID = outcome.RunID
		confirmation.IsStale = outcome.Stale
		confirmation.IsUnconfirmed = outcome.Unconfirmed || !outcome.IsEvaluated
	}
	s.confirmations[want.Partition] = confirmation
	if len(s.confirmations) > maxInputAnswers {
		evictOlderHalf(s.confirmations, func(kept Confirmation) api.Position { return kept.Position })
	}
	s.notifyObserver(ConfirmationsKey.Kind, ConfirmationsKey.Name)
}

// NeedsConfirmation returns that field of the Verdict for instance.
func (e *Evaluator) NeedsConfirmation(instance api.Instance) (bool, error) {
	node, err := e.loadNode(instance.Partition)
	if err != nil {
		return false, err
	}
	verdict, err := e.evaluateRun(node, verdictKey{runID: instance.RunID})
	return err == nil && verdict.NeedsConfirmation, err
}

// ReadInputInstances returns the inputs in the trace of instance. The caller must not modify the result.
func (e *Evaluator) ReadInputInstances(instance api.Instance) ([]api.Instance, error) {
	node, err := e.loadNode(instance.Partition)
	if err != nil {
		return nil, err
	}
	history, err := e.loadHistory(node, instance.RunID)
	return history.built.Inputs, err
}
