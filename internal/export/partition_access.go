package export

import (
	"cmp"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// catalog is the jobs that one version of the catalog stream lists. It is immutable.
type catalog struct {
	version api.Version
	jobs    model.JobSet
}

// readCatalog returns the last catalog up to position limit.
func (l *Log) readCatalog(limit api.Position) (*catalog, error) {
	head, err := l.events.Head(model.CatalogStream(l.realm), limit)
	if err != nil {
		return nil, err
	}
	if cached := l.catalog.Load(); cached != nil && cached.version == head.Version {
		return cached, nil
	}
	jobs, version, err := l.newReader(limit).ReadPublishedJobs(l.realm)
	if err != nil {
		return nil, err
	}
	current := &catalog{version: version, jobs: jobs}
	l.catalog.Store(current)
	return current, nil
}

// mayGrantPartition reports whether realm may get the partition name on request. A job of
// realm itself permits nothing, because the origin does not control its definition.
func mayGrantPartition(policy *Policy, published *catalog, realm, name string) bool {
	return policy.Rules.Allows(realm, model.PartitionStream(name)) || published.jobs.DeclaresInput(realm, name)
}

// ArePartitionsExported reports whether every subscriber of realm has been sent the partitions names of own.
// The error has api.CodePermissionDenied for the first that will not be granted, also if realm has no subscriber yet.
func (c *Config) ArePartitionsExported(own Snapshot, realm string, names []string) (bool, error) {
	policy, err := own.ReadPolicy(own.End)
	if policy == nil {
		return err == nil, err
	}
	selections, err := own.readSelections(realm)
	if err != nil || len(selections) == 0 && c.IsUpstream(realm) {
		return err == nil, err
	}
	published, err := own.readCatalog(own.End)
	if err != nil {
		return false, err
	}
	var streams []string
	for _, name := range names {
		stream := model.PartitionStream(name)
		isPermitted := mayGrantPartition(policy, published, realm, name)
		if !isPermitted && len(selections) > 0 {
			isPermitted, err = matchAll(selections, (*selection).selects, stream)
		}
		if !isPermitted {
			return false, cmp.Or(err, error(api.Errorf(api.CodePermissionDenied,
				"realm %q does not export partition %q to realm %q; there, add a prefix of %q to the exports, "+
					"or apply a job for realm %q with that input, whose variables must be times or the name of that realm",
				own.realm, name, realm, stream, realm)))
		}
		if _, isLost := own.lostStreams.Load(stream); isLost {
			if isCovered, err := matchAll(selections, (*selection).covers, stream); !isCovered {
				return false, cmp.Or(err, error(api.Errorf(api.CodePermissionDenied,
					"realm %q cannot export partition %q to realm %q, because its first events were lost with an archive", own.realm, name, realm)))
			}
		}
		streams = append(streams, stream)
	}
	return matchAll(selections, (*selection).covers, streams...)
}

// HidesLineage reports whether one of realms may get the partition name of own, but is not sent all its partitions.
func (c *Config) HidesLineage(own Snapshot, realms []string, name string) (bool, error) {
	policy, err := own.ReadPolicy(own.End)
	if policy == nil {
		return false, err
	}
	published, err := own.readCatalog(own.End)
	return err == nil && slices.ContainsFunc(realms, func(realm string) bool {
		return mayGrantPartition(policy, published, realm, name) && !c.IsUpstream(realm) && !policy.Rules.Allows(realm, model.KindPartition.Stream(own.realm, ""))
	}), err
}

// readSelections returns the last selection of each subscriber of realm.
func (s Snapshot) readSelections(realm string) ([]*selection, error) {
	subscribers, err := s.listSubscribers(realm+"/", s.End)
	selections := make([]*selection, len(subscribers))
	for index := 0; err == nil && index < len(subscribers); index++ {
		selections[index], err = s.readLastSelection(subscribers[index], s.End, nil)
	}
	return selections, err
}

// matchAll reports whether match is true for each of selections with each of streams.
func matchAll(selections []*selection, match func(*selection, string) (bool, error), streams ...string) (bool, error) {
	for _, current := range selections {
		for _, stream := range streams {
			if isMatch, err := match(current, stream); !isMatch || err != nil {
				return false, err
			}
		}
	}
	return true, nil
}
