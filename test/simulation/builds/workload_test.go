package builds

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/test/simulation"
)

// clientCall is a request that appends, and so needs its own goroutine.
type clientCall struct {
	isDone atomic.Bool
	// handleAnswer runs in the goroutine of the simulation.
	handleAnswer func()
}

// startCall calls method on the current node of r, and later handleAnswer with its result.
func startCall[Request, Answer any](r *realm, method func(context.Context, Request) (Answer, error), request Request, handleAnswer func(Answer, error)) {
	call, ctx := &clientCall{}, context.WithValue(r.nodeContext, clientKey{}, true)
	r.calls = append(r.calls, call)
	r.runOrchestrators()
	r.goroutines.Go(func() {
		answer, err := method(ctx, request)
		call.handleAnswer = func() {
			if err != nil {
				r.logf("%s: %T: %v", r.name, request, err)
			}
			if handleAnswer != nil {
				handleAnswer(answer, err)
			}
		}
		call.isDone.Store(true)
	})
	r.runOrchestrators()
}

func (f *fleet) collectAnswers() {
	for {
		index := slices.IndexFunc(f.calls, func(call *clientCall) bool { return call.isDone.Load() })
		if index < 0 {
			return
		}
		call := f.calls[index]
		f.calls = slices.Delete(f.calls, index, index+1)
		call.handleAnswer()
	}
}

// applyJobs applies f.jobs at headquarters, and then calls onSuccess.
func (f *fleet) applyJobs(onSuccess func()) {
	var request api.ApplyJobsRequest
	for _, definition := range slices.Concat(f.jobs, f.scheduledJobs) {
		request.Jobs = append(request.Jobs, f.registerDefinition(definition))
	}
	hq := f.realms[0]
	startCall(hq, hq.node.ApplyJobs, request, func(_ api.JobList, err error) {
		if err == nil {
			onSuccess()
		} else if api.CodeOf(err) == api.CodeInvalidArgument {
			f.Failf("the jobs are refused: %w", err)
		}
	})
}

func (f *fleet) registerDefinition(definition *job) api.Job {
	defined := definition.formatDefinition()
	if key := formatDefinitionKey(defined); f.definitions[key] == nil {
		f.definitions[key] = definition
		f.logf("job %s at %s: version %s", definition.name, definition.realms, definition.version())
	}
	return defined
}

func (f *fleet) listDefinitions(jobName string) (definitions []*job) {
	for _, key := range slices.Sorted(maps.Keys(f.definitions)) {
		if f.definitions[key].name == jobName {
			definitions = append(definitions, f.definitions[key])
		}
	}
	return definitions
}

// startPipeline applies the jobs, and waits until every realm has its own.
func (f *fleet) startPipeline() {
	for _, definition := range f.jobs {
		for _, r := range f.realms {
			for index := 0; matchesRealm(definition.realms, r.name) && index < len(days); index++ {
				f.partitions = append(f.partitions, formatPartition(r.name, definition.name, days[index]))
			}
		}
	}
	f.applyJobs(func() {})
	f.waitUntil("job_import", f.findOutdatedJob)
}

// findOutdatedJob describes a realm that does not have the last definition of one of its jobs, or returns "".
func (f *fleet) findOutdatedJob() string {
	facts := f.takeGlobalSnapshot()
	for _, name := range f.partitions {
		if active := facts.findJob(name); active == nil || active.job.version() != f.findJob(name).version() {
			return fmt.Sprintf("the job of %s is not the last one that was applied", name)
		}
	}
	return ""
}

// mayRequest reports whether the owner of a partition accepts wants and taints of r.
func (r *realm) mayRequest(name partitionName) bool {
	switch owner := name.realm(); {
	case r.isHeadquarters() || owner == r.name:
		return true
	case owner != headquarters:
		return false
	case !r.isActive(featureHiddenLineage):
		return true
	}
	// Without an export, a job for the site must declare it, also after any later change.
	return !r.isActive(featureJobChanges) && slices.ContainsFunc(r.partitions, func(consumer partitionName) bool {
		facts := r.takeGlobalSnapshot()
		active := facts.findJob(consumer)
		return consumer.realm() == r.name && active != nil &&
			slices.ContainsFunc(facts.listDependencies(active.job, consumer), func(needed dependency) bool { return needed.partition == name })
	})
}

// drawRequest returns a partition and a realm that may name it, usually its owner.
func (f *fleet) drawRequest(partitions []partitionName) (*realm, partitionName) {
	name, requester := simulation.DrawItem(f.Scheduler, partitions...), f.drawRealm()
	if f.DrawBool(0.4) || !requester.mayRequest(name) {
		requester = f.findRealm(name.realm())
	}
	return requester, name
}

func (r *realm) createWant(name partitionName, ttl time.Duration) *wantRequest {
	request := &wantRequest{requester: r, known: r.takeSnapshot(), sentAt: r.Now()}
	request.CreateWantRequest = api.CreateWantRequest{ID: r.generateID("w"), Partition: string(name), TTL: api.Duration(ttl)}
	r.wantRequests[request.ID] = request
	startCall(r, r.node.CreateWant, request.CreateWantRequest, nil)
	return request
}

func (f *fleet) sendWant() {
	// Later jobs have more lineage.
	requester, name := f.drawRequest(f.partitions[f.Random.IntN(len(f.partitions)):])
	if !f.isActive(featureCancels) || f.DrawBool(0.5) {
		requester.createWant(name, 0)
		return
	}
	if f.DrawBool(0.5) {
		requester.createWant(name, 100*time.Millisecond+f.DrawDuration(simulation.DrawItem(f.Scheduler, time.Second, 8*time.Second)))
		return
	}
	request := requester.createWant(name, 0)
	f.after(f.DrawDuration(2*time.Second), func() {
		request.isCanceled = true
		startCall(requester, requester.node.CancelWant, api.CancelRequest{ID: request.ID}, nil)
	})
}

func (f *fleet) sendBackfill() {
	owner, jobName, _ := simulation.DrawItem(f.Scheduler, f.partitions...).split()
	r := f.findRealm(owner)
	names := formatPartition(owner, jobName, "{"+strings.Join(days, ",")+"}")
	startCall(r, r.node.CreateBackfill, api.CreateBackfillRequest{ID: f.generateID("b"), Partition: string(names)}, nil)
}

func (f *fleet) sendTaint() {
	requester, name := f.drawRequest(f.partitions[:1+f.Random.IntN(len(f.partitions))])
	requester.createTaint(name, f.DrawBool(0.25))
}

func (r *realm) createTaint(name partitionName, noRebuild bool) {
	request := &taintRequest{id: r.generateID("t"), noRebuild: noRebuild}
	r.taintRequests[request.id] = request
	startCall(r, r.node.CreateTaint, api.CreateTaintRequest{ID: request.id, Partition: string(name), NoRebuild: noRebuild}, nil)
}

// sendSourceEvent appends an event that some job reads.
func (f *fleet) sendSourceEvent() {
	readers := slices.DeleteFunc(slices.Clone(f.partitions), func(name partitionName) bool { return len(f.findJob(name).sources) == 0 })
	if len(readers) == 0 {
		return
	}
	name := simulation.DrawItem(f.Scheduler, readers...)
	declared := f.findJob(name).sources[0]
	local, _, day := name.split()
	origin := simulation.DrawItem(f.Scheduler, f.takeGlobalSnapshot().listRealms(declared.realms, local)...)
	f.findRealm(origin).appendSourceEvent(declared, day, f.isActive(featureFailures) && f.DrawBool(0.2))
}

func (f *fleet) findJob(name partitionName) *job {
	_, jobName, _ := name.split()
	return f.jobs[slices.IndexFunc(f.jobs, func(definition *job) bool { return definition.name == jobName })]
}

func (r *realm) appendSourceEvent(declared source, day string, isMalformed bool) {
	event := &sourceEvent{id: r.generateID("e"), prefix: declared.prefix, day: day, isMalformed: isMalformed, realm: r.name}
	stream := r.name + "/" + declared.prefix + "1"
	switch declared.kind {
	case dayInStreamName:
		stream = r.name + "/" + declared.prefix + day + "/1"
	case concernsEveryDay:
		event.day = ""
	case dayInTimeField:
	}
	appended := api.NewEvent{ID: event.id, Type: "Reading", Data: fmt.Appendf(nil, `{"at":"%sT09:30:00Z"}`, day)}
	require.NoError(r.t, r.commitAppends(api.StreamAppend{Stream: stream, ExpectedVersion: api.AnyVersion, Events: []api.NewEvent{appended}}))
	r.recordFact(fact{kind: factSourceEvent, event: event})
	r.logf("%s@%d event %s in %s for %s, malformed: %t", r.name, r.view().Position(), event.id, stream, day, isMalformed)
}

func (f *fleet) changeJob() {
	index := f.Random.IntN(len(f.jobs))
	changed := f.drawJobChange(index)
	f.jobs[index] = changed
	f.applyJobs(func() {
		if f.DrawBool(0.6) {
			f.after(f.DrawDuration(2*time.Second), func() { f.rebuildJob(changed.name, func() {}) })
		}
	})
}

func (f *fleet) rebuildJob(name string, onSuccess func()) {
	hq := f.realms[0]
	startCall(hq, hq.node.RebuildJob, api.JobRequest{Name: name}, func(_ api.JobInfo, err error) {
		if err == nil {
			onSuccess()
		}
	})
}

func (f *fleet) sendQuery() {
	reader, name := f.drawRequest(f.partitions)
	if f.DrawBool(0.8) {
		reader.checkPartition(name)
		return
	}
	selected := simulation.DrawItem(f.Scheduler, "", api.PartitionBuilt, api.PartitionStale, api.PartitionTainted, api.PartitionFailed)
	reader.checkPartitionList(name.realm(), selected)
}

// startWorkload starts the clients. A request often directly follows the change that it must reflect.
func (f *fleet) startWorkload() (stops []func()) {
	start := func(required feature, meanInterval time.Duration, action func()) {
		if f.isActive(required) {
			stops = append(stops, f.repeat(meanInterval*time.Duration(1+f.Random.IntN(3)), func() {
				action()
				if f.DrawBool(0.4) {
					f.after(f.DrawDuration(20*time.Millisecond), simulation.DrawItem(f.Scheduler, f.sendWant, f.sendQuery))
				}
			}))
		}
	}
	start(featureSources, 400*time.Millisecond, f.sendSourceEvent)
	start(featureTaints, time.Second, f.sendTaint)
	start(featureJobChanges, 1500*time.Millisecond, f.changeJob)
	start(featureOperations, 700*time.Millisecond, f.sendOperation)
	start(featureOperations, 300*time.Millisecond, f.cancelSiteRun)
	start(featureCanaries, 600*time.Millisecond, f.changeRollout)
	for range 2 {
		f.sendWant()
	}
	return append(stops, f.repeat(700*time.Millisecond, f.sendWant), f.repeat(8*time.Second, f.sendBackfill),
		f.repeat(250*time.Millisecond, f.sendQuery))
}
