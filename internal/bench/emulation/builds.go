package emulation

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// The defaults of a realm.
const (
	heartbeatInterval = 5 * time.Second
	leaseTimeout      = 30 * time.Second
)

var liveJob = api.Job{Name: "bench-live", Partition: "bench-live/{index}", Command: []string{"sleep", "10000000"}}

func formatWorkerName(realm string) string { return realm + "-worker-1" }

func formatRunID(realm string, runIndex int) string {
	return model.NewRunID(realm, fmt.Sprint("live-", runIndex))
}

func newBatch(realm string) *model.Batch { return model.NewBatch(realm, model.GenerateNonce()) }

func newWorkerRegistration(realm string) *model.Batch {
	registration := model.WorkerRegistered{WorkerProcess: model.WorkerProcess{Nonce: model.GenerateNonce()}, Slots: fleet.DefaultWorkerSlots}
	batch := newBatch(realm)
	batch.Add(model.KindWorker.Stream(realm, formatWorkerName(realm)), api.NoStream, model.TypeWorkerRegistered, registration)
	return batch
}

// newRunStarts returns the appends with which a client, the scheduler and a worker start runCount runs.
func newRunStarts(realm string, runCount int) (batches []*model.Batch) {
	for runIndex := range runCount {
		wantID, runID := fmt.Sprint("bench-live-", runIndex), formatRunID(realm, runIndex)
		partition := fmt.Sprint(realm, "/bench-live/", runIndex)
		want, schedule, start := newBatch(realm), newBatch(realm), newBatch(realm)
		want.CreateWant(wantID, model.WantCreated{Partition: partition, Source: model.SourceUser})
		schedule.ScheduleRun(runID, &model.RunScheduled{
			Partition: partition, WantIDs: []string{wantID}, Worker: formatWorkerName(realm), Attempt: 1,
			Job:               api.JobInfo{Job: liveJob, Realm: realm},
			HeartbeatInterval: api.Duration(heartbeatInterval), LeaseTimeout: api.Duration(leaseTimeout),
		}, api.NoStream)
		start.Add(model.KindRun.Stream(realm, runID), api.AnyVersion, model.TypeRunStarted, model.WorkerProcess{Nonce: model.GenerateNonce()})
		batches = append(batches, want, schedule, start)
	}
	return batches
}

// heartbeatSchedule spreads the heartbeats of the runs evenly over heartbeatInterval.
type heartbeatSchedule struct {
	realm              string
	runCount, runIndex int
	dueAt              time.Time
}

func newHeartbeatSchedule(realm string, runCount int, now time.Time) *heartbeatSchedule {
	return &heartbeatSchedule{realm: realm, runCount: runCount, dueAt: now.Add(rand.N(heartbeatInterval))}
}

// takeDueBatches returns the heartbeats up to now, and the step of the lease clock with which a scheduler follows them.
func (h *heartbeatSchedule) takeDueBatches(now time.Time) (batches []*model.Batch) {
	for h.runCount > 0 && !now.Before(h.dueAt) {
		heartbeat := newBatch(h.realm)
		heartbeat.Add(model.KindRun.Stream(h.realm, formatRunID(h.realm, h.runIndex)), api.AnyVersion, model.TypeRunHeartbeat, model.Empty{})
		batches = append(batches, heartbeat)
		h.runIndex = (h.runIndex + 1) % h.runCount
		h.dueAt = h.dueAt.Add(heartbeatInterval / time.Duration(h.runCount))
	}
	if len(batches) == 0 {
		return nil
	}
	elapsed := heartbeatInterval * time.Duration(len(batches)) / time.Duration(h.runCount)
	clock := newBatch(h.realm)
	clock.Add(model.ClockStream(h.realm), api.AnyVersion, model.TypeLeaseClockAdvanced, model.LeaseClockAdvanced{Elapsed: api.Duration(elapsed)})
	return append(batches, clock)
}
