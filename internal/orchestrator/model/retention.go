package model

import (
	"strconv"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/retention"
)

// Results of Retention.CountKeptEvents.
const (
	// KeepAll keeps a whole stream.
	KeepAll = retention.KeepAll
	// keepRecent suits a stream that is followed, or read from its end.
	keepRecent api.Version = 1024
	// keepEnds keeps the first and the last event.
	keepEnds api.Version = 1
)

// TickLayout is the time format in the ID of the want of a tick.
const TickLayout = "20060102T150405Z"

// IsDeleted reports whether a Reader's error says that retention has deleted the events. A want or run has then ended.
func IsDeleted(err error) bool { return event.IsDeleted(err) }

// IgnoreDeleted returns err unless IsDeleted is true for it.
func IgnoreDeleted(err error) error {
	if IsDeleted(err) {
		return nil
	}
	return err
}

// SplitSerial is the indexedlog.SplitSerialFunc for the runs, with their logs and outputs, and the wants that a
// scheduler has numbered. The evaluation of appends depends on it, so its results must never change.
func SplitSerial(stream string) (anchor, series string, number uint64) {
	realm, path := api.SplitStream(stream)
	if !strings.HasPrefix(path, "build/") {
		return "", "", 0
	}
	kind, id := SplitStream(stream)
	source, _, _ := strings.Cut(id, ":")
	switch {
	case kind == KindRun || kind == KindLog || kind == KindOutput:
		return splitNumber(KindRun.Stream(realm, id), "-")
	case kind != KindWant:
	case source == "@input" || source == "@rebuild":
		return splitNumber(stream, "-")
	case source == "@backfill":
		return splitNumber(stream, ":")
	case source == "@tick":
		return splitTick(stream)
	}
	return "", "", 0
}

func splitNumber(stream, separator string) (anchor, series string, number uint64) {
	start := strings.LastIndex(stream, separator) + 1
	number, err := strconv.ParseUint(stream[start:], 10, 64)
	if err != nil {
		return "", "", 0
	}
	return stream, stream[:start], number
}

// splitTick numbers @tick:JOB:TIME:INDEX by its time.
func splitTick(stream string) (anchor, series string, number uint64) {
	if fields := strings.Split(stream, ":"); len(fields) == 4 {
		if tick, err := time.Parse(TickLayout, fields[2]); err == nil && tick.Unix() > 0 {
			return stream, fields[0] + ":" + fields[1] + "::" + fields[3], uint64(tick.Unix())
		}
	}
	return "", "", 0
}

// Retention selects what builds need from the prefix of their realm's log that is about to be deleted.
type Retention struct {
	retention.Deletion
	// Fold has all build events of the prefix, and of the append in which it ends.
	Fold Checkpoint
}

// LoadFold starts Fold from the encoding of the previous one, which is empty if there is none.
func (r *Retention) LoadFold(realm string, encoded []byte) (err error) {
	r.Fold = Checkpoint{State: NewState(realm)}
	if len(encoded) > 0 {
		r.Fold, err = DecodeCheckpoint(encoded)
	}
	return err
}

// ApplyEvent adds event to Fold, unless it is malformed.
func (r *Retention) ApplyEvent(event api.Event) {
	_ = r.Fold.State.Apply(event) // The fold of the orchestrator reports it.
}

// CountKeptEvents implements checkpoint.Policy for a stream with StreamPrefix.
func (r *Retention) CountKeptEvents(stream string) (api.Version, error) {
	realm, _ := api.SplitStream(stream)
	kind, name := SplitStream(stream)
	switch kind {
	case KindJob, KindCode, KindPartition, KindConsumer, KindWorker:
		return KeepAll, nil
	case KindTaint, KindBackfill:
		return r.keepUntilSealed(stream, keepEnds)
	case KindWant:
		// The origin of a request may send it again after a restore.
		if _, _, isImported := SplitImportedID(name); isImported {
			return r.keepUntilSealed(stream, keepEnds)
		}
		return r.keepUntilSealed(stream, 0)
	case KindOutput:
		if _, isInUse, err := r.ReadHead(KindConsumer.Stream(realm, name)); isInUse || err != nil {
			return KeepAll, err
		}
		return r.keepUntilSealed(KindRun.Stream(realm, name), 0)
	case KindCopy:
		return r.countKeptChunks(stream)
	case KindRun, KindLog:
		return r.keepUntilSealed(KindRun.Stream(realm, name), 0)
	case KindQueue, KindSchedule:
		return keepRecent, nil
	}
	return keepEnds, nil
}

// countKeptChunks keeps one copy of an output while runs read it, or while the end of that copy follows the prefix.
func (r *Retention) countKeptChunks(stream string) (api.Version, error) {
	_, name := SplitStream(stream)
	runID, chunkCount := splitCopyName(name)
	for _, evidence := range []string{KindConsumer.Stream(r.Realm, runID), stream} {
		if _, hasLaterEvents, err := r.ReadHead(evidence); hasLaterEvents || err != nil {
			return chunkCount, err
		}
	}
	return 0, nil
}

func (r *Retention) keepUntilSealed(stream string, laterCount api.Version) (api.Version, error) {
	isSealed, _, err := r.ReadHead(stream)
	if isSealed {
		return laterCount, err
	}
	return KeepAll, err
}

// FindEndedSerial implements checkpoint.Policy.
func (r *Retention) FindEndedSerial(stream string) (series string, number uint64, _ error) {
	anchor, series, number := SplitSerial(stream)
	if series == "" {
		return "", 0, nil
	}
	if isSealed, _, err := r.ReadHead(anchor); !isSealed {
		return "", 0, err
	}
	return series, number, nil
}

// EncodeState implements checkpoint.Policy.
func (r *Retention) EncodeState() (_ []byte, err error) {
	defer RecoverPanic(&err)
	return r.Fold.Encode(), nil
}
