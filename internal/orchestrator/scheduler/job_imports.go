package scheduler

import (
	"maps"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

func (s *Scheduler) isTrusted(origin string) bool {
	return origin == s.state.Realm || api.MatchRealm(s.config.TrustedRealms, origin)
}

// deleteUntrustedJobs reports whether the State has jobs from a realm that is no longer trusted.
func (s *Scheduler) deleteUntrustedJobs() (found bool) {
	for _, key := range slices.Sorted(maps.Keys(s.state.Jobs)) {
		if s.isTrusted(s.state.Jobs[key].Info.Realm) {
			continue
		}
		if found = true; !s.isDelayed(trustKey) {
			s.addDecision(trustKey).Add(model.KindJob.Stream(s.state.Realm, key), api.AnyVersion, model.TypeJobDeleted, model.Empty{})
		}
	}
	return found
}

// importJobs makes the imported jobs of origin equal to those of its latest catalog that apply here.
func (s *Scheduler) importJobs(key model.Key, origin string) (changesJobs bool, err error) {
	if !s.isTrusted(origin) {
		return false, nil
	}
	catalog, latest, err := s.readImportCursor(model.CatalogStream(origin), api.StreamEnd)
	if latest == nil {
		return false, err
	}
	cursor, imported := *latest, s.state.Imports[catalog.Stream]
	isMirrorBehind := cursor.Version < imported.Version && !isOtherHistory(cursor, imported)
	if isMirrorBehind || s.comparedCatalogs[origin] == cursor {
		return false, nil
	}
	changes, err := s.listJobChanges(origin, catalog)
	if err != nil {
		return false, err
	}
	if len(changes) == 0 {
		s.comparedCatalogs[origin] = cursor
		return false, nil
	}
	batch := s.addDecision(key)
	for _, jobKey := range slices.Sorted(maps.Keys(changes)) {
		batch.AddEvent(model.KindJob.Stream(s.state.Realm, jobKey), api.AnyVersion, changes[jobKey])
	}
	batch.Add(model.InboxStream(s.state.Realm), api.AnyVersion, model.TypeStreamImported, cursor)
	return true, nil
}

// listJobChanges returns the event to append to each local job stream, by its NAME.
func (s *Scheduler) listJobChanges(origin string, catalogEvent api.Event) (map[string]api.NewEvent, error) {
	catalog, err := model.Decode[model.CatalogPublished](catalogEvent)
	if err != nil {
		return nil, model.SkipMalformed(catalogEvent, err)
	}
	published, err := s.environment.Reader.ReadJobs(origin, catalog)
	changes := make(map[string]api.NewEvent)
	for jobKey, job := range s.state.Jobs {
		if job.Info.Realm == origin {
			changes[jobKey] = api.NewEvent{Type: model.TypeJobDeleted, Data: model.Encode(model.Empty{})}
		}
	}
	for _, job := range published {
		if !job.Spec.AppliesTo(origin, s.state.Realm) {
			continue
		}
		jobKey := model.ImportedID(origin, job.Info.Name)
		changes[jobKey] = api.NewEvent{Type: model.TypeJobImported, Data: model.Encode(job.Info)}
		if current := s.state.Jobs[jobKey]; current != nil && current.Info.Version == job.Info.Version && current.Info.UpdatedAt.Equal(job.Info.UpdatedAt) {
			delete(changes, jobKey)
		}
	}
	return changes, err
}
