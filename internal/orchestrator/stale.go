package orchestrator

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
	"github.com/kolvana/realmlog/internal/orchestrator/scheduler"
)

// evaluatePartition returns the result of the model.Evaluator at the end of this node's log.
// The facts are at least as recent as the record of a local partition, or a taint that has ended would reach the rebuilt instance.
func (q *query) evaluatePartition(name string) (model.Status, error) {
	for owner := partition.Realm(name); ; {
		evaluator, err := q.loadEvaluator(owner)
		if err != nil {
			return model.Status{}, err
		}
		status, err := evaluator.EvaluatePartition(name)
		if owner != q.config.Realm || status.Head.Position <= q.factsPosition {
			return status, err
		}
		q.facts, q.factsPosition = nil, status.Head.Position
		clear(q.evaluators)
	}
}

// evaluateWithSources is evaluatePartition for an answer about the partition, which reflects each source event at once.
func (q *query) evaluateWithSources(name string) (model.Status, error) {
	if q.sourceTail == nil {
		// It is created first, so the marks that are read later cover all that precedes it.
		q.facts = nil
		environment := scheduler.Environment{
			ReadEvents: func(request api.ReadEventsRequest) (api.EventPage, error) {
				return q.config.Store.ReadEvents(q.ctx, request)
			},
			ReadTopology:        func() (model.Topology, error) { return q.readStaleTopology(q.ctx) },
			ListAbandonedRanges: q.config.ListAbandonedRanges,
		}
		if err := q.withState(q.config.Realm, func(state *model.State) { q.sourceTail = scheduler.NewSourceTail(state, environment) }); err != nil {
			return model.Status{}, err
		}
	}
	return q.evaluatePartition(name)
}

// loadEvaluator returns the evaluator for the partitions of owner. It knows the jobs of that realm and of the local one.
func (q *query) loadEvaluator(owner string) (*model.Evaluator, error) {
	if cached := q.evaluators[owner]; cached != nil {
		return cached, nil
	}
	if q.facts == nil {
		if err := q.withState(q.config.Realm, func(state *model.State) {
			q.facts = new(state.NewFacts())
			q.factsPosition = max(q.factsPosition, state.Position)
		}); err != nil {
			return nil, err
		}
	}
	facts := *q.facts
	facts.LacksOutput, facts.Upstreams = q.config.LacksOutput, q.config.Upstreams
	facts.ReadUndoneRetirements = sync.OnceValues(q.readUndoneRetirements)
	readTopology := sync.OnceValues(q.readTopology)
	facts.ListActiveRealms = sync.OnceValues(func() ([]string, error) {
		topology, err := readTopology()
		return topology.ListActiveRealms(), err
	})
	listCutOffRealms := sync.OnceValues(func() ([]string, error) {
		topology, err := readTopology()
		return slices.DeleteFunc(topology.ListActiveRealms(), func(realm string) bool { return !topology.IsCutOff(realm, q.config.Now()) }), err
	})
	facts.HasLaggingMirror = func(pattern string) bool {
		realms, err := listCutOffRealms()
		return err != nil || slices.ContainsFunc(realms, func(realm string) bool { return api.MatchRealm([]string{pattern}, realm) })
	}
	facts.FindImport = func(stream string) (cursor model.ImportCursor, err error) {
		err = q.withState(q.config.Realm, func(state *model.State) { cursor = state.Imports[stream] })
		return cursor, err
	}
	facts.FindPublishedJob = q.findPublishedJob
	if q.sourceTail != nil {
		facts.FindLateEvent = q.sourceTail.FindLateEvent
	}
	if owner != q.config.Realm {
		jobs, err := q.listLatestJobs(owner)
		if err != nil {
			return nil, err
		}
		findLocalJob := facts.FindJob
		facts.FindJob = func(name string) (*model.Job, map[string]string) {
			if partition.Realm(name) == owner {
				return jobs.FindJob(name)
			}
			return findLocalJob(name)
		}
	}
	q.evaluators[owner] = model.NewEvaluator(facts, q.reader, math.MaxInt)
	return q.evaluators[owner], nil
}

// findPublishedJob implements model.Facts.FindPublishedJob. An unreadable catalog does not fail an answer about a local partition.
func (q *query) findPublishedJob(imported *model.Job) *model.Job {
	origin := imported.Info.Realm
	if _, isRead := q.publishedJobs[origin]; !isRead {
		q.publishedJobs[origin], _ = q.readUnimportedJobs(origin)
	}
	return q.publishedJobs[origin].FindByName(imported.Info.Name)
}

// readUnimportedJobs returns the jobs that origin publishes for the local realm, unless that has imported this or a later catalog.
func (q *query) readUnimportedJobs(origin string) (model.JobSet, error) {
	var imported model.ImportCursor
	stateErr := q.withState(q.config.Realm, func(state *model.State) { imported = state.Imports[model.CatalogStream(origin)] })
	last, _, err := q.reader.ReadEvent(model.CatalogStream(origin), api.StreamEnd)
	if err := cmp.Or(stateErr, err); err != nil || !last.Time.After(imported.Time) {
		return nil, err
	}
	published, _, err := q.reader.ReadPublishedJobs(origin)
	if err != nil {
		return nil, err
	}
	return published.SelectForRealm(q.config.Realm), nil
}

func (q *query) readUndoneRetirements() (model.Retirements, error) {
	retirements, err := q.reader.ReadRetirements(q.config.Realm)
	if len(retirements) == 0 {
		return nil, err
	}
	topology, err := q.readTopology()
	return retirements.SelectUndone(topology), err
}

// listLatestJobs returns the jobs that another realm runs. Those that the local realm publishes
// have their current definitions, which a site that is cut off has yet to import.
func (q *query) listLatestJobs(realm string) (jobs model.JobSet, err error) {
	err = q.withState(realm, func(state *model.State) { jobs = slices.Clone(state.ActiveJobs()) })
	if err == nil {
		err = q.withState(q.config.Realm, func(state *model.State) {
			for index, job := range jobs {
				if published := state.FindPublishedJob(job.Info.Name, realm); published != nil && job.Info.Realm == state.Realm {
					jobs[index] = published
				}
			}
		})
	}
	if model.IsUnreadable(err) {
		err = nil
	}
	return jobs, err
}
