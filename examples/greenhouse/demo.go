package greenhouse

import (
	"context"
	_ "embed" // The job files are part of the binary.
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/orchestrator/jobfile"
)

const (
	liveInterval  = time.Second
	retryInterval = 250 * time.Millisecond
	// failuresPerWarning keeps an election or a job definition in transit out of the log.
	failuresPerWarning = 40
)

// JobFile defines the jobs rollup, forecast and report.
//
//go:embed jobs.yaml
var JobFile string

//go:embed demo_jobs.yaml
var demoJobFile string

// Client is a connection to one realm.
type Client interface {
	api.Store
	api.Builds
}

// RunDemo defines the jobs, simulates each site's sensors from the start of the
// previous day until ctx ends, and requests the builds that are already due.
// Each realm proceeds independently and retries through outages. headquarters may be nil.
func RunDemo(ctx context.Context, headquarters Client, sites map[string]Client) {
	previousDay := time.Now().UTC().Truncate(dayDuration).Add(-dayDuration)
	var tasks, histories sync.WaitGroup
	defer tasks.Wait()
	for name, client := range sites {
		site := demoSite{name: name, client: client, history: Period{From: previousDay, Until: time.Now().UTC()}}
		histories.Add(1)
		tasks.Go(func() {
			retryStep(ctx, name, site.appendHistory)
			histories.Done()
			tasks.Go(func() { site.appendLiveReadings(ctx) })
			if headquarters == nil {
				retryStep(ctx, name, func(ctx context.Context) error { return applyJobs(ctx, client) })
			}
			retryStep(ctx, name, site.requestBuilds)
		})
	}
	if headquarters == nil {
		return
	}
	retryStep(ctx, "hq", func(ctx context.Context) error { return applyJobs(ctx, headquarters) })
	histories.Wait()
	retryStep(ctx, "hq", func(ctx context.Context) error { return requestDay(ctx, headquarters, "hq/report/", previousDay) })
}

func applyJobs(ctx context.Context, builds api.Builds) error {
	var request api.ApplyJobsRequest
	for _, content := range []string{JobFile, demoJobFile} {
		jobs, err := jobfile.Parse("embedded job file", []byte(content))
		if err != nil {
			return err
		}
		request.Jobs = append(request.Jobs, jobs...)
	}
	_, err := builds.ApplyJobs(ctx, request)
	return err
}

func requestDay(ctx context.Context, builds api.Builds, partitionPrefix string, day time.Time) error {
	_, err := builds.CreateWant(ctx, api.CreateWantRequest{Partition: partitionPrefix + day.Format(time.DateOnly)})
	return err
}

// demoSite is the part of the demo that needs only one site's realm.
type demoSite struct {
	name    string
	client  Client
	history Period
}

func (s demoSite) appendHistory(ctx context.Context) error {
	_, err := SimulateSensors(ctx, s.client, s.name, s.history, HistoryInterval)
	return err
}

// requestBuilds requests the forecast and the rollups of the complete day and hours of s.history.
func (s demoSite) requestBuilds(ctx context.Context) error {
	if err := requestDay(ctx, s.client, s.name+"/forecast/", s.history.From); err != nil {
		return err
	}
	firstHour, lastHour := s.history.From.Format(hourLayout), s.history.Until.Add(-time.Hour).Format(hourLayout)
	_, err := s.client.CreateBackfill(ctx, api.CreateBackfillRequest{Partition: fmt.Sprintf("%s/rollup/{%s..%s}", s.name, firstHour, lastHour)})
	return err
}

func (s demoSite) appendLiveReadings(ctx context.Context) {
	for period := s.history; notify.Sleep(ctx, liveInterval) == nil; {
		period = Period{From: period.Until, Until: time.Now().UTC()}
		retryStep(ctx, s.name, func(ctx context.Context) error {
			_, err := SimulateSensors(ctx, s.client, s.name, period, liveInterval)
			return err
		})
	}
}

// retryStep calls step until it succeeds or ctx ends.
func retryStep(ctx context.Context, realm string, step func(context.Context) error) {
	for failureCount := 1; ; failureCount++ {
		err := step(ctx)
		if err == nil || notify.Sleep(ctx, retryInterval) != nil {
			return
		}
		if failureCount%failuresPerWarning == 0 {
			slog.Warn("demo request failed; retrying", "realm", realm, "error", err)
		}
	}
}
