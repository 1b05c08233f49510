package model

import (
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// TaintsKey tells an observer that the open taints among the Facts have changed.
var TaintsKey = Key{Kind: KindTaint}

// ParseRoots returns the partitions that the taint names directly.
func (t TaintCreated) ParseRoots() (partition.Range, error) {
	if t.Partition == "" && (len(t.Instances) > 0 || t.Ticks != nil) {
		return partition.Range{}, nil
	}
	return partition.ParseRealmRange(t.Partition, api.MaxTaintPartitions)
}

// ConfirmationIDPrefix starts the ID of a want with SourceConfirmation, and of a taint that names no instance and only asks another realm for an answer.
const ConfirmationIDPrefix = GeneratedIDPrefix + "confirm:"

// IsFromClient reports whether a client of this or another realm has created the taint.
func (t *Taint) IsFromClient() bool {
	id := t.ID
	if _, originID, isImported := SplitImportedID(id); isImported {
		id = TrimReusePrefix(originID)
	}
	return !strings.HasPrefix(id, GeneratedIDPrefix)
}

func (s *State) applyTaintEvent(id string, event api.Event) error {
	switch taint := s.Taints[id]; {
	case event.Seal && (taint != nil || s.OutgoingTaints[id] != nil):
		delete(s.Taints, id)
		delete(s.OutgoingTaints, id)
		if taint == nil || taint.Cause != CauseReplaced {
			s.notifyObserver(TaintsKey.Kind, TaintsKey.Name)
		}
		return nil
	case taint != nil:
		return applyData(event, TypeTaintAdvanced, taint.applyStep)
	}
	return s.createTaint(event)
}

func (s *State) createTaint(event api.Event) error {
	header, created, err := DecodeFirst[TaintCreated](event, TypeTaintCreated)
	if err != nil {
		return err
	}
	roots, err := created.ParseRoots()
	if err != nil {
		return err
	}
	taint := &Taint{Header: header, TaintCreated: created, Frontier: created.Instances, roots: roots}
	if created.Partition == "" || partition.Realm(created.Partition) == s.Realm {
		s.Taints[taint.ID] = taint
	} else {
		s.OutgoingTaints[taint.ID] = taint
	}
	if created.Cause == CauseReplaced {
		s.Replaced = slices.DeleteFunc(s.Replaced, func(replaced api.Instance) bool { return slices.Contains(created.Instances, replaced) })
		return nil
	}
	s.LastTaintPosition = event.Position
	s.notifyObserver(TaintsKey.Kind, TaintsKey.Name)
	return nil
}

func (t *Taint) applyStep(step TaintAdvanced) {
	visitedCount := min(max(step.VisitedCount, 0), len(t.Frontier))
	t.Frontier = slices.Concat(t.Frontier[visitedCount:], step.Instances)
	t.NextIndex, t.NextConsumer = max(step.NextIndex, t.NextIndex), max(step.NextConsumer, 0)
	t.TaintCursor = step.TaintCursor
	t.HasTainted = t.HasTainted || len(step.Instances) > 0
}

func (s *State) applyImport(imported StreamImported) {
	for _, id := range imported.AppliedTaints {
		delete(s.OutgoingTaints, id)
	}
	if imported.Stream != "" {
		s.Imports[imported.Stream] = imported.ImportCursor
	}
	if len(imported.AppliedTaints) > 0 {
		s.notifyObserver(TaintsKey.Kind, TaintsKey.Name)
	}
}
