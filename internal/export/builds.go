package export

import (
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

const maxCachedRuns = 4096

// run describes the first event of a run. Its partition is empty if that event is malformed.
type run struct {
	id, partition string
	position      api.Position
}

// newRequestScope returns the build streams through which realm exchanges requests with the origin.
func (l *Log) newRequestScope(realm string) scope {
	requests := scope{Streams: []string{model.KindOutbox.Stream(l.realm, realm), model.CatalogStream(l.realm), model.InvalidationStream(l.realm), model.RelayedStream(l.realm)}}
	for _, kind := range []model.Kind{model.KindWant, model.KindTaint, model.KindBackfill} {
		requests.Prefixes = append(requests.Prefixes, kind.Stream(l.realm, model.ImportedID(realm, "")))
	}
	return requests
}

// splitBuildStream returns an empty kind for a stream outside REALM/build/. It does not allocate.
func (l *Log) splitBuildStream(stream string) (model.Kind, string) {
	rest, isBuildStream := strings.CutPrefix(stream[min(len(stream), len(l.realm)):], model.StreamPrefix(""))
	if !isBuildStream {
		return "", ""
	}
	kind, name, _ := strings.Cut(rest, "/")
	return model.Kind(kind), name
}

// findGrantSubject returns the stream whose grant selects stream, or "". For an output that is its partition's, and producer is its run.
func (l *Log) findGrantSubject(stream string) (subject string, producer *run, err error) {
	switch kind, name := l.splitBuildStream(stream); kind {
	case model.KindJob, model.KindCode, model.KindPartition:
		return stream, nil, nil
	case model.KindOutput:
		found, err := l.findRun(name)
		if found.partition == "" {
			return "", nil, err
		}
		return model.PartitionStream(found.partition), &found, nil
	}
	return "", nil, nil
}

// findRun ignores a run that was scheduled after the start of its output, so that the result for an output never changes.
func (l *Log) findRun(id string) (run, error) {
	// The mutex is released during the reads, which can wait for the archive.
	l.runsMutex.Lock()
	cached, isCached := l.runs[id]
	l.runsMutex.Unlock()
	if isCached {
		return cached, nil
	}
	limit := l.events.End()
	outputStart, err := l.events.FindStreamPositions(model.KindOutput.Stream(l.realm, id), eventlog.Range{First: 1, Last: limit}, 1)
	if err != nil {
		return run{}, err
	}
	if len(outputStart) > 0 {
		limit = outputStart[0]
	}
	first, found, err := l.newReader(limit).ReadEvent(model.KindRun.Stream(l.realm, id), 0)
	if !found {
		return run{}, err
	}
	result := run{id: strings.Clone(id), position: first.Position}
	var scheduled struct{ Partition string }
	if decodeRecord(first, &scheduled) == nil && l.isOwnPartition(scheduled.Partition) {
		result.partition = scheduled.Partition
	}
	l.runsMutex.Lock()
	defer l.runsMutex.Unlock()
	if len(l.runs) == maxCachedRuns {
		clear(l.runs)
	}
	l.runs[result.id] = result
	return result, nil
}

func (l *Log) isOwnPartition(name string) bool {
	return partition.Realm(name) == l.realm && partition.Validate(name) == nil
}

// isRunCurrentSince reports whether producer was the last run of its partition at position, or is a later one.
func (l *Log) isRunCurrentSince(producer *run, position api.Position) (bool, error) {
	if producer.position > position {
		return true, nil
	}
	head, err := l.newReader(position).ReadPartition(producer.partition)
	return head.RunID == producer.id, err
}

// listOutputStreams returns the outputs up to position limit that a grant of stream at position since selects.
func (l *Log) listOutputStreams(stream string, since, limit api.Position) (outputs []string, err error) {
	kind, path := l.splitBuildStream(stream)
	if kind != model.KindPartition {
		return nil, nil
	}
	head, err := l.newReader(since).ReadPartition(l.realm + "/" + path)
	if err != nil {
		return nil, err
	}
	if head.RunID != "" {
		outputs = []string{model.KindOutput.Stream(l.realm, head.RunID)}
	}
	err = l.newReader(limit).VisitEvents(stream, head.Version+1, func(stored api.Event) (bool, error) {
		var record model.PartitionRecord
		if decodeRecord(stored, &record) == nil {
			outputs = append(outputs, model.KindOutput.Stream(l.realm, record.RunID))
		}
		return true, nil
	})
	return slices.Compact(outputs), err
}

// findOutputScope returns a superset of the outputs of the partitions in streams.
func (l *Log) findOutputScope(streams *scope) (outputs scope) {
	if streams.overlapsPrefix(model.KindPartition.Stream(l.realm, "")) {
		outputs.Prefixes = []string{model.KindOutput.Stream(l.realm, "")}
	}
	return outputs
}

// listJobNeeds returns the streams of the jobs that realm runs, and of their inputs from the origin that depend on no variable.
func (l *Log) listJobNeeds(jobs []*model.Job, realm string) (streams []string) {
	for _, job := range jobs {
		if !job.Spec.AppliesTo(l.realm, realm) {
			continue
		}
		streams = append(streams, model.KindJob.Stream(l.realm, job.Key))
		if job.Info.CodeHash != "" {
			streams = append(streams, model.KindCode.Stream(l.realm, job.Info.CodeHash))
		}
		for _, input := range job.Spec.ListConstantInputs(realm) {
			if l.isOwnPartition(input) {
				streams = append(streams, model.PartitionStream(input))
			}
		}
	}
	return streams
}

// visitPartitionNeeds calls visit with each partition of l that the events in bounds of mirror want or consume.
func (l *Log) visitPartitionNeeds(mirror *Log, bounds eventlog.Range, visit func(name string)) error {
	err := mirror.visitSurvivingEvents(model.KindOutbox.Stream(mirror.realm, l.realm), bounds, func(stored api.Event) error {
		if message, err := model.Decode[model.Message](stored); err == nil && message.Want != nil && l.isOwnPartition(message.Want.Partition) {
			visit(message.Want.Partition)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return mirror.visitSurvivingEvents(model.KindConsumer.Stream(mirror.realm, model.NewRunID(l.realm, "")), bounds, func(stored api.Event) error {
		_, id := mirror.splitBuildStream(stored.Stream)
		consumed, err := l.findRun(id)
		if consumed.partition != "" {
			visit(consumed.partition)
		}
		if event.IsLost(err) {
			return nil // The partition of that run is unknown. A want of the mirror's realm still grants it.
		}
		return err
	})
}
