package bench

import (
	"cmp"
	"fmt"
	"time"

	"github.com/kolvana/realmlog/api"
)

const (
	// wantsPerHistoryRun is the count of backfills over the partitions of fillBuildHistory.
	wantsPerHistoryRun = 9
	failedWantCount    = 3
)

var failingJob = api.Job{Name: "bench-failing", Partition: "bench-failing/{index}", Command: []string{"false"}, MaxAttempts: 1}

// ListTiming is the time to read all pages of one list.
type ListTiming struct {
	Pages               int     `json:"pages"`
	Milliseconds        float64 `json:"ms"`
	MaxPageMilliseconds float64 `json:"max_page_ms"`
}

// fillBuildHistory adds Size runs after the live runs and a few failed ones, so that a list of either kind ends at the oldest items.
func (s *buildSite) fillBuildHistory() error {
	if err := s.applyJob(failingJob); err != nil {
		return err
	}
	for index := range failedWantCount {
		request := s.newWantRequest(failingJob, index)
		createErr := s.createWant(s.ctx, request)
		if _, err := s.client.GetWant(s.ctx, api.GetRequest{ID: request.ID, Wait: true}); err != nil {
			return cmp.Or(createErr, err)
		}
	}
	s.builtCount += s.options.Size
	for index := range wantsPerHistoryRun {
		if err := s.runBackfill(fmt.Sprint("bench-history-", index), noopJob, s.options.Size); err != nil {
			return err
		}
	}
	return s.waitForReader()
}

// measureLists reads the lists by state at the site and at the realm that mirrors it.
func (s *buildSite) measureLists() error {
	s.scenario.Lists = make(map[string]ListTiming)
	for _, reader := range []*realm{s.realm, s.reader} {
		for _, kind := range []string{"run", "want"} {
			err := cmp.Or(s.measureList(reader, kind, api.StateActive, liveJob, s.options.RunCount), s.measureList(reader, kind, "failed", failingJob, failedWantCount))
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// measureList checks that the list has each of the expectedCount partitions of job.
func (s *buildSite) measureList(reader *realm, kind, state string, job api.Job, expectedCount int) error {
	var timing ListTiming
	isListed, start := make(map[string]bool), time.Now()
	for request := (api.BuildListRequest{Realm: s.name, State: state}); timing.Pages == 0 || request.After != ""; timing.Pages++ {
		pageStart := time.Now()
		next, err := reader.readListPage(kind, request, isListed)
		if err != nil {
			return err
		}
		request.After = next
		timing.MaxPageMilliseconds = max(timing.MaxPageMilliseconds, divide(time.Since(pageStart), time.Millisecond))
	}
	timing.Milliseconds = divide(time.Since(start), time.Millisecond)
	name := fmt.Sprintf("%s %ss at %s", state, kind, reader.name)
	s.scenario.Lists[name] = timing
	for index := range expectedCount {
		if partition := s.newWantRequest(job, index).Partition; !isListed[partition] {
			return fmt.Errorf("the list of %s omits %s", name, partition)
		}
	}
	if len(isListed) != expectedCount {
		return fmt.Errorf("the list of %s has %d partitions, expected %d", name, len(isListed), expectedCount)
	}
	return nil
}

// readListPage adds the partitions of one page to isListed, apart from those of probes.
func (r *realm) readListPage(kind string, request api.BuildListRequest, isListed map[string]bool) (next string, err error) {
	addPartition := func(name string) {
		if !isPartitionOf(probeJob, name) {
			isListed[name] = true
		}
	}
	if kind == "run" {
		page, err := r.client.ListRuns(r.ctx, request)
		for _, run := range page.Runs {
			addPartition(run.Partition)
		}
		return page.Next, err
	}
	page, err := r.client.ListWants(r.ctx, request)
	for _, want := range page.Wants {
		addPartition(want.Partition)
	}
	return page.Next, err
}
