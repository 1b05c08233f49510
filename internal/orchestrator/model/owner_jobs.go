package model

import (
	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// ownerCatalog has the jobs that another realm defines and runs itself, as of one event of its CatalogStream.
type ownerCatalog struct {
	event api.Event
	jobs  JobSet
}

// readOwnerJob returns the job that another realm defines for its partition name, or nil. It precedes every imported job.
// The caller reads the records of the partition first, so that their trace has no later definition than the result.
func (c *recordCache) readOwnerJob(name string) (*Job, error) {
	owner := partition.Realm(name)
	last, found, err := c.reader.ReadEvent(CatalogStream(owner), api.StreamEnd)
	if !found {
		return nil, err
	}
	catalog, isCached := c.ownerCatalogs[owner]
	// After a restore, another event can have the same position.
	if !isCached || catalog.event.Position != last.Position || !catalog.event.Time.Equal(last.Time) {
		jobs, _, err := c.reader.ReadPublishedJobs(owner)
		c.Budget -= len(jobs)
		if err != nil {
			return nil, err
		}
		catalog = ownerCatalog{event: last, jobs: jobs.SelectForRealm(owner)}
		c.ownerCatalogs[owner] = catalog
	}
	job, _ := catalog.jobs.FindJob(name)
	return job, nil
}
