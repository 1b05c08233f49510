package scheduler_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/scheduler"
	"github.com/kolvana/realmlog/internal/orchestrator/worker"
)

const realm = "site"

// simulation runs two schedulers that both believe that they lead, with
// workers, users and appends that are delayed, lost or never acknowledged.
type simulation struct {
	t         *testing.T
	random    *rand.Rand
	store     *buildtest.Store
	now       time.Duration
	hasFaults bool
	sequence  int
	observer  *model.State
	nodes     []*node
	jobs      []*job
	// deliveries are appends and acknowledgements in flight.
	deliveries []func()
}

type node struct {
	state   *model.State
	planner *scheduler.Scheduler
}

type job struct {
	run                                *model.Run
	lease                              *worker.Lease
	isSending, hasLaunched, hasProcess bool
	isolatedUntil                      time.Duration
	report                             *model.Batch
	outcome                            model.RunOutcome
}

func newSimulation(t *testing.T, seed uint64) *simulation {
	s := &simulation{t: t, random: rand.New(rand.NewPCG(seed, 0)), observer: model.NewState(realm)}
	s.store = buildtest.NewStore(t, realm, func() time.Time { return time.Unix(1_800_000_000, 0).Add(s.now) })
	batch := s.newBatch()
	for _, definition := range []api.Job{
		{Name: "a", Partition: "a/{n}", Command: []string{"true"}, MaxConcurrency: 2, Sources: []api.JobSource{{StreamPrefix: "sensor/{n}/"}}, RebuildDelay: api.Duration(time.Second)},
		{Name: "b", Partition: "b/{n}", Command: []string{"true"}, Inputs: []string{"a/{n}", "a/0"}},
		{Name: "report", Partition: "c/{n}", Command: []string{"true"}, OptionalInputs: []string{"b/{0..2}"}, OptionalAfter: api.Duration(time.Second), RebuildDelay: api.Duration(time.Second)},
	} {
		batch.Add(model.KindJob.Stream(realm, definition.Name), api.NoStream, model.TypeJobDefined, definition)
	}
	s.sendAppend(batch.Appends(), nil)
	s.nodes = []*node{s.newNode(), s.newNode()}
	return s
}

func (s *simulation) generateID() string {
	s.sequence++
	return fmt.Sprint("id", s.sequence)
}

func (s *simulation) newBatch() *model.Batch { return model.NewBatch(realm, s.generateID()) }

// newNode starts from a checkpoint, so every later comparison with the observer tests it against a full replay.
func (s *simulation) newNode() *node {
	checkpoint, err := model.DecodeCheckpoint(model.Checkpoint{State: s.observer}.Encode())
	require.NoError(s.t, err)
	config := scheduler.Config{Nonce: s.generateID(), LeaseTimeout: 3 * time.Second}
	return &node{checkpoint.State, scheduler.New(config, checkpoint.State)}
}

func (s *simulation) injectsFault(oneIn int) bool { return s.hasFaults && s.random.IntN(oneIn) == 0 }

func (s *simulation) deliverAt(due time.Duration, deliver func()) {
	s.deliveries = append(s.deliveries, func() {
		if s.now < due {
			s.deliverAt(due, deliver)
		} else {
			deliver()
		}
	})
}

func (s *simulation) sendAppend(appends []api.StreamAppend, done func([]api.AppendResult, error)) {
	acknowledge := func(results []api.AppendResult, err error) {
		if complete := done; complete != nil {
			s.deliveries = append(s.deliveries, func() { complete(results, err) })
		}
		done = nil
	}
	commitTime := s.now
	if s.injectsFault(15) {
		acknowledge(nil, api.Errorf(api.CodeOutcomeUnknown, "injected"))
		if s.injectsFault(4) {
			return
		}
		commitTime += time.Duration(s.random.IntN(500)) * time.Millisecond
	}
	s.deliverAt(commitTime, func() {
		results, err := s.store.Append(s.t.Context(), appends...)
		require.True(s.t, err == nil || model.IsConflict(err), err)
		acknowledge(results, err)
	})
}

func (s *simulation) foldLog(state *model.State, visit func(api.Event)) {
	request := api.ReadEventsRequest{Realm: realm, After: api.Cursor(state.Position), Filter: api.Filter{StreamPrefix: model.StreamPrefix(realm)}}
	for event, err := range api.ReplayEvents(s.t.Context(), s.store, request) {
		require.NoError(s.t, err)
		require.NoError(s.t, state.Apply(event))
		visit(event)
	}
}

// requireCurrentInstance checks that each run of job a in the lineage of runID follows the readings before wantPosition.
func (s *simulation) requireCurrentInstance(runID string, wantPosition api.Position) {
	reader := model.Reader(s.readStream)
	first, _, err := reader.ReadEvent(model.KindRun.Stream(realm, runID), 0)
	require.NoError(s.t, err)
	run, err := model.Decode[model.RunScheduled](first)
	require.NoError(s.t, err)
	for _, input := range run.Inputs {
		s.requireCurrentInstance(input.RunID, wantPosition)
	}
	if run.Job.Name == "a" {
		require.NoError(s.t, reader.VisitEvents(realm+"/sensor/"+run.Parameters["n"]+"/bay", 0, func(reading api.Event) (bool, error) {
			require.False(s.t, first.Position < reading.Position && reading.Position < wantPosition, "run %s lacks a reading that precedes its want", runID)
			return true, nil
		}))
	}
}

func (s *simulation) observeEvent(event api.Event) {
	if _, id := model.SplitStream(event.Stream); event.Type == model.TypeWantSatisfied {
		want, err := model.Reader(s.readStream).ReadWant(realm, id)
		require.NoError(s.t, err)
		// Only the report may use a stale input, after its optional_after.
		if want.Source == model.SourceUser && (!want.Outcome.Stale || !strings.HasPrefix(want.Partition, realm+"/c/")) {
			s.requireCurrentInstance(want.Outcome.RunID, want.Position)
		}
	}
	if _, id := model.SplitStream(event.Stream); event.Type == model.TypeRunScheduled {
		run := s.observer.Runs[id]
		for _, other := range s.jobs {
			isRunning := other.hasProcess && s.now < other.lease.Deadline()
			require.False(s.t, isRunning && other.run.Partition == run.Partition, "run %s was scheduled while run %s has a process", id, other.run.ID)
		}
		s.jobs = append(s.jobs, &job{run: run, lease: worker.NewLease(id, &run.RunScheduled, run.Worker)})
		require.LessOrEqual(s.t, s.observer.CountLiveRuns(run.Worker), 2, "slots")
		limited := slices.DeleteFunc(model.SortByCreation(s.observer.Runs), func(live *model.Run) bool { return live.Job.Name != "a" })
		require.LessOrEqual(s.t, len(limited), 2, "max_concurrency")
	}
}

func (s *simulation) readStream(request api.ReadStreamRequest) (api.StreamPage, error) {
	return s.store.ReadStream(s.t.Context(), request)
}

func (s *simulation) planRound(n *node) []*scheduler.Decision {
	s.foldLog(n.state, func(api.Event) {})
	return n.planner.Plan(s.newEnvironment())
}

func (s *simulation) newEnvironment() scheduler.Environment {
	return scheduler.Environment{
		RealmTime: s.store.Now(), Monotonic: s.now, Reader: s.readStream,
		ReadEvents: func(request api.ReadEventsRequest) (api.EventPage, error) {
			return s.store.ReadEvents(s.t.Context(), request)
		},
		ListStreams: func(request api.ListStreamsRequest) (api.StreamList, error) {
			return s.store.ListStreams(s.t.Context(), request)
		},
		ReadTopology: func() (model.Topology, error) {
			status, err := s.store.Status(s.t.Context())
			return model.NewTopology(status), err
		},
	}
}

func (s *simulation) stepNode(n *node) {
	for _, decision := range s.planRound(n) {
		s.sendAppend(decision.Appends(), func(results []api.AppendResult, err error) { n.planner.Complete(decision, results, err, s.now) })
	}
}

func (s *simulation) finishJob(j *job, outcome model.RunOutcome) {
	j.hasProcess, j.outcome, j.report = false, outcome, s.newBatch()
	j.report.EndRun(j.run.ID, &j.run.RunScheduled, api.StreamExists, outcome)
}

func (s *simulation) stepProcess(j *job) {
	switch {
	case j.hasProcess && s.now >= j.lease.Deadline():
		s.finishJob(j, model.NewRunFailure(model.ReasonLeaseExpired, "killed"))
	case !j.hasLaunched && j.lease.MayLaunch(s.now):
		j.hasLaunched, j.hasProcess = true, true
	case j.hasProcess && s.now >= j.isolatedUntil && s.random.IntN(20) == 0:
		s.finishJob(j, model.RunOutcome{State: api.RunSucceeded})
		if s.injectsFault(5) {
			s.finishJob(j, model.NewRunFailure(model.ReasonExitStatus, "exit status 1"))
		}
	}
	if j.hasProcess && s.observer.Runs[j.run.ID] == nil {
		page, err := s.store.ReadStream(s.t.Context(), api.ReadStreamRequest{Stream: model.KindRun.Stream(realm, j.run.ID), Backward: true})
		require.NoError(s.t, err)
		require.NotRegexp(s.t, model.ReasonLeaseExpired+"|"+model.ReasonNotStarted, string(page.Events[0].Data), "a process outlived its lease")
	}
}

func (s *simulation) stepJob(j *job) {
	s.stepProcess(j)
	if s.injectsFault(150) {
		j.isolatedUntil = s.now + time.Duration(s.random.IntN(6000))*time.Millisecond
	}
	switch {
	case j.isSending || s.now < j.isolatedUntil:
	case s.now >= j.lease.NextSendTime():
		j.isSending = true
		s.sendAppend(j.lease.Send(s.now), func(_ []api.AppendResult, err error) {
			j.isSending = false
			j.lease.Complete(s.now, err)
		})
	case j.report != nil:
		j.isSending = true
		s.sendAppend(j.report.Appends(), func(_ []api.AppendResult, err error) {
			j.isSending = false
			if replacement, found := worker.ReplaceRefusedSuccess(j.outcome, err); found {
				s.finishJob(j, replacement)
			}
		})
	}
}

func (s *simulation) stepUsers() {
	batch, name := s.newBatch(), fmt.Sprintf("%s/%c/%d", realm, 'a'+s.random.IntN(3), s.random.IntN(3))
	wants, runs := model.SortByCreation(s.observer.Wants), model.SortByCreation(s.observer.Runs)
	workerName := fmt.Sprint("w", s.random.IntN(2))
	switch registered := s.observer.Workers[workerName]; {
	case registered == nil || registered.State != api.WorkerReady:
		batch.AddWorkerEvent(workerName, model.TypeWorkerRegistered, model.WorkerRegistered{WorkerProcess: model.WorkerProcess{Nonce: workerName}, Slots: 2, FormatVersion: format.Newest})
	case s.injectsFault(15):
		batch.CreateWant(s.generateID(), model.WantCreated{Partition: name, Source: model.SourceUser, Priority: s.random.IntN(3)})
	case s.injectsFault(40):
		batch.CreateTaint(s.generateID(), model.TaintCreated{Partition: name, NoRebuild: s.injectsFault(3)})
	case s.injectsFault(60):
		batch.Add(formatSensorStream(s.random.IntN(3)), api.AnyVersion, "Reading", model.Empty{})
	case s.injectsFault(600):
		defined := model.JobDefined{Job: s.observer.Jobs["b"].Info.Job, RebuildRequested: true}
		defined.Version = api.JobVersion(s.generateID())
		batch.Add(model.KindJob.Stream(realm, "b"), api.AnyVersion, model.TypeJobDefinedV2, defined)
	case s.injectsFault(30) && len(wants) > 0:
		want := wants[s.random.IntN(len(wants))]
		batch.CancelWant(want.ID, want.Partition, model.WantOutcome{})
	case s.injectsFault(150) && len(runs) > 0:
		batch.RevokeRun(runs[0].ID, &runs[0].RunScheduled, api.StreamExists, model.RunOutcome{State: api.RunCanceled, Reason: model.ReasonRequested})
	default:
		return
	}
	s.sendAppend(batch.Appends(), nil)
}

func (s *simulation) step() {
	s.now += 20 * time.Millisecond
	s.stepUsers()
	if s.injectsFault(200) {
		s.nodes[s.random.IntN(2)] = s.newNode()
	}
	s.stepNode(s.nodes[0])
	if s.hasFaults {
		s.stepNode(s.nodes[1])
	}
	due := s.deliveries
	s.deliveries = nil
	for _, index := range s.random.Perm(len(due)) {
		if s.injectsFault(3) {
			s.deliveries = append(s.deliveries, due[index])
		} else {
			due[index]()
		}
	}
	s.foldLog(s.observer, s.observeEvent)
	require.NoError(s.t, s.observer.CheckInvariants())
	for _, j := range s.jobs {
		if j.lease.IsLost() {
			s.sendAppend(model.NewExitConfirmation(j.run.ID, j.run.Worker).Appends(), nil)
		}
	}
	s.jobs = slices.DeleteFunc(s.jobs, func(j *job) bool { return j.lease.IsLost() })
	for _, j := range s.jobs {
		s.stepJob(j)
	}
}

// runSeed returns the runs, once all work has ended after the last fault.
func runSeed(t *testing.T, seed uint64, faultyStepCount int) buildtest.Runs {
	s := newSimulation(t, seed)
	s.hasFaults = true
	for range faultyStepCount {
		s.step()
	}
	s.foldLog(s.nodes[0].state, func(api.Event) {})
	require.Equal(t, string(model.Encode(s.observer)), string(model.Encode(s.nodes[0].state)))
	s.hasFaults = false
	for range 2000 {
		s.step()
	}
	for _, items := range []any{s.observer.Wants, s.observer.Runs, s.observer.RevokedRuns, s.observer.Targets, s.observer.Taints, s.observer.Stale, s.observer.UnscannedJobs} {
		require.Empty(t, items)
	}
	s.requireCurrentLineage()
	for index := range 3 {
		s.requireNoStaleInstance(index)
	}
	return buildtest.CheckHistory(t, s.store, realm)
}

func (s *simulation) requireCurrentLineage() {
	reader := model.Reader(s.readStream)
	for index := range 3 {
		head, err := reader.ReadPartition(fmt.Sprint(realm, "/b/", index))
		require.NoError(s.t, err)
		for _, input := range head.Inputs {
			inputHead, err := reader.ReadPartition(input.Partition)
			require.NoError(s.t, err)
			require.True(s.t, inputHead.IsInstance(input.RunID), "b/%d is built from a tainted instance", index)
		}
	}
}

func formatSensorStream(index int) string { return fmt.Sprint(realm, "/sensor/", index, "/bay") }

func (s *simulation) requireNoStaleInstance(index int) {
	readHead := func(name string) model.PartitionHead {
		head, err := model.Reader(s.readStream).ReadPartition(name)
		require.NoError(s.t, err)
		return head
	}
	readPosition := func(stream string, version api.Version) api.Position {
		event, _, err := model.Reader(s.readStream).ReadEvent(stream, version)
		require.NoError(s.t, err)
		return event.Position
	}
	if head := readHead(fmt.Sprint(realm, "/a/", index)); head.State == api.PartitionBuilt {
		require.Less(s.t, readPosition(formatSensorStream(index), api.StreamEnd), readPosition(model.KindRun.Stream(realm, head.RunID), 0), "a/%d lacks a reading", index)
	}
	if head := readHead(fmt.Sprint(realm, "/b/", index)); head.State == api.PartitionBuilt {
		require.Equal(s.t, s.observer.Jobs["b"].Info.CodeVersion, head.CodeVersion)
	}
	for _, omitted := range readHead(fmt.Sprint(realm, "/c/", index)).OmittedInputs {
		require.NotEqual(s.t, api.PartitionBuilt, readHead(omitted).State, "c/%d lacks %s", index, omitted)
	}
}

func TestRacingSchedulersWorkersAndUsersKeepThePromises(t *testing.T) {
	outcomeCounts := make(map[string]int)
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			for _, outcome := range runSeed(t, seed, 3000).ListOutcomes() {
				outcomeCounts[outcome]++
			}
		})
	}
	t.Log(outcomeCounts)
	for _, outcome := range []string{"succeeded", model.ReasonExitStatus, model.ReasonLeaseExpired, model.ReasonNoWants, model.ReasonRequested, model.ReasonTainted} {
		require.NotZero(t, outcomeCounts[outcome], "no run ended with %s", outcome)
	}
}

// In a long run, a later taint or reading repairs most instances that a missed event has left stale.
func TestNoInstanceStaysStaleAfterShortRaces(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			runSeed(t, seed, 400)
		})
	}
}

func TestDecisionsAreDeterministic(t *testing.T) {
	require.Equal(t, runSeed(t, 100, 3000), runSeed(t, 100, 3000))
}
