package scheduler

import (
	"fmt"
	"maps"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/jobspec"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// maxTailPages bounds what one query reads of one scan.
const maxTailPages = 16

// SourceTail is the source events after the positions that the search for late events has recorded. With
// it, the answer to a query does not depend on the progress of that search. It serves one query on any node.
type SourceTail struct {
	reader sourceReader
	// checks is keyed by job, and is filled on demand.
	checks map[string][]staleCheck
}

// NewSourceTail copies what it needs of state. Of environment, it uses ReadEvents, ReadTopology and ListAbandonedRanges.
func NewSourceTail(state *model.State, environment Environment) *SourceTail {
	copied := &model.State{Realm: state.Realm, Position: state.Position, SourcePositions: maps.Clone(state.SourcePositions)}
	copied.SourceFindings.AbandonedRanges = slices.Clone(state.SourceFindings.AbandonedRanges)
	copied.SourceGaps = slices.Clone(state.SourceGaps)
	return &SourceTail{reader: sourceReader{state: copied, environment: &environment}, checks: make(map[string][]staleCheck)}
}

// FindLateEvent implements model.Facts.FindLateEvent. If the tail is too long or unreadable, every run that may lack a part of it counts as stale.
func (t *SourceTail) FindLateEvent(job *model.Job, values map[string]string, start, end api.Position) (cause string, err error) {
	checks, isRead := t.checks[job.Key]
	if !isRead {
		if checks, err = t.readChecks(job); err != nil {
			return "", err
		}
		t.checks[job.Key] = checks
	}
	for _, check := range checks {
		if start <= check.position && end > check.exemptEnd && check.includes(values) {
			return check.cause, nil
		}
	}
	return "", nil
}

func (t *SourceTail) readChecks(job *model.Job) (checks []staleCheck, _ error) {
	if t.reader.topology == nil {
		topology, err := t.reader.environment.ReadTopology()
		if err != nil {
			return nil, err
		}
		t.reader.topology = &topology
	}
	for _, key := range t.reader.listScanKeys() {
		if !slices.ContainsFunc(job.Spec.Sources, func(source *jobspec.Source) bool { return key.isOfSource(job, source) }) {
			continue
		}
		scanned, err := t.readScan(job, &sourceScan{scanKey: key})
		if err != nil {
			return nil, err
		}
		checks = append(checks, scanned...)
	}
	return checks, nil
}

func (t *SourceTail) readScan(job *model.Job, scan *sourceScan) (checks []staleCheck, _ error) {
	for range maxTailPages {
		page, err := t.reader.readSourcePage(scan)
		if model.IsDeleted(err) || model.IsLost(err) {
			break
		} else if err != nil {
			return nil, err
		}
		for _, source := range job.Spec.Sources {
			if scan.isOfSource(job, source) {
				checks = append(checks, t.reader.listSourceChecks(scan, job, source, &page)...)
			}
		}
		scan.advance(page)
		if page.End || scan.isComplete {
			return checks, nil
		}
	}
	cause := fmt.Sprintf("source %s has events that have not been examined yet, and that may concern this partition", scan.prefix)
	return append(checks, staleCheck{position: t.reader.state.Position, cause: cause}), nil
}
