package model

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
)

// checkpointFormat 1 lacks parts of the State, so such a checkpoint is replaced by a replay.
const checkpointFormat = 2

// unrecordedPosition stands for a position that a State of format version 2 lacks.
const unrecordedPosition api.Position = math.MaxInt64

// Checkpoint is a State with the identity of its last event, by which a reader
// tells whether it belongs to the realm's current history.
type Checkpoint struct {
	State         *State
	LastEventID   string
	LastEventTime time.Time
}

// EndsWith reports whether event is the last one in the checkpoint.
func (c Checkpoint) EndsWith(event api.Event) bool {
	return event.Position == c.State.Position && event.ID == c.LastEventID && event.Time.Equal(c.LastEventTime)
}

// Encode returns the content of a checkpoint file. Equal states give equal bytes.
func (c Checkpoint) Encode() []byte { return bincodec.EncodeEnvelope(checkpointFormat, Encode(c)) }

// DecodeCheckpoint is the inverse of Encode.
func DecodeCheckpoint(data []byte) (Checkpoint, error) {
	payload, err := bincodec.DecodeEnvelope(data, checkpointFormat)
	if err != nil {
		return Checkpoint{}, err
	}
	if version := bincodec.EnvelopeVersion(data); version < checkpointFormat {
		return Checkpoint{}, fmt.Errorf("its format %d is older than %d", version, checkpointFormat)
	}
	checkpoint := Checkpoint{State: NewState("")}
	checkpoint.State.LastStalePosition = unrecordedPosition
	err = json.Unmarshal(payload, &checkpoint)
	if err == nil {
		err = checkpoint.State.rebuildIndexes()
	}
	if err != nil {
		return Checkpoint{}, fmt.Errorf("%w: %w", bincodec.ErrCorrupt, err)
	}
	return checkpoint, nil
}

func hasNull[T any](items map[string]*T) bool {
	return items == nil || slices.Contains(slices.Collect(maps.Values(items)), nil)
}

func (s *State) rebuildIndexes() (err error) {
	if s == nil || s.LastTicks == nil || s.Imports == nil || s.InputFailures == nil || hasNull(s.Jobs) || hasNull(s.Wants) || hasNull(s.Runs) ||
		hasNull(s.Targets) || hasNull(s.Workers) || hasNull(s.Taints) || hasNull(s.Backfills) || hasNull(s.RevokedRuns) || hasNull(s.OutgoingTaints) ||
		s.Canaries != nil && hasNull(s.Canaries) || hasNull(s.Stale) || hasNull(s.Resumptions) || s.SourcePositions == nil || s.UnscannedJobs == nil {
		return errors.New("the state has a null value")
	}
	for _, job := range slices.AppendSeq(slices.Collect(maps.Values(s.Jobs)), maps.Values(s.Canaries)) {
		if err := job.Compile(); err != nil {
			return err
		}
	}
	s.indexJobs()
	s.convertFormatVersion2()
	for _, taint := range append(SortByCreation(s.Taints), SortByCreation(s.OutgoingTaints)...) {
		taint.roots, err = taint.ParseRoots()
		if err != nil {
			return err
		}
	}
	for _, backfill := range s.Backfills {
		s.addBackfillCount(backfill.ID, 1)
		backfill.names, err = backfill.ParsePartitions()
		if err != nil {
			return err
		}
	}
	for _, want := range SortByCreation(s.Wants) {
		s.indexWant(want)
	}
	for _, run := range s.Runs {
		s.indexRun(run)
	}
	for _, run := range s.RevokedRuns {
		s.addRevokedRun(run)
	}
	return nil
}

// convertFormatVersion2 has no effect on a State that this release has stored.
func (s *State) convertFormatVersion2() {
	// The partitions with omitted inputs were among the resumptions. Their records show those inputs.
	maps.DeleteFunc(s.Resumptions, func(name string, resumption *Resumption) bool {
		return resumption.RunID != "" || slices.Contains(resumption.Inputs, name)
	})
	if s.LastStalePosition != unrecordedPosition {
		return
	}
	s.LastStalePosition = 0
	if len(s.SourcePositions)+len(s.Stale) > 0 {
		s.LastStalePosition = s.Position
	}
}
