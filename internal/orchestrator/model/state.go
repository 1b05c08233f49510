package model

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/jobspec"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// State is the fold of one realm's own orchestrator streams. Requests of other
// realms enter it only as local events that the scheduler imports.
//
// Apart from RevokedRuns it holds nothing that has ended: a want, run, taint or backfill
// leaves it with the event that seals its stream. Only Apply modifies it, and it is consistent
// between appends. It is not safe for concurrent use.
type State struct {
	Realm string
	// Position is that of the last applied event.
	Position api.Position
	// Epoch is the last version of EpochStream.
	Epoch api.Version
	// CatalogVersion and CancelVersion are the last versions of CatalogStream and CancelStream.
	CatalogVersion, CancelVersion api.Version
	// EpochSuffix and CancelSuffix are empty unless Epoch and CancelVersion are those of a successor. See successors.go.
	EpochSuffix, CancelSuffix string `json:",omitempty"`
	// Jobs and LastTicks are keyed by the NAME of the job stream.
	Jobs      map[string]*Job
	LastTicks map[string]time.Time
	Wants     map[string]*Want
	Runs      map[string]*Run
	Targets   map[string]*Target
	Workers   map[string]*Worker
	Taints    map[string]*Taint
	Backfills map[string]*Backfill
	// Canaries has the canary of each published job that has one, by name. The realm itself never runs one.
	Canaries map[string]*Job `json:",omitempty"`
	// RevokedRuns have ended, but their jobs may still have processes. See revoked_runs.go.
	RevokedRuns map[string]*Run
	// Timeline has the steps of the realm clock.
	Timeline Timeline
	// Imports is keyed by another realm's stream.
	Imports map[string]ImportCursor
	// RetiredOrigins is that of the last MirrorsDeclared event.
	RetiredOrigins []string `json:",omitempty"`
	// OutgoingTaints name other realms' partitions. One is removed once its owner has applied it and the invalidations are imported.
	OutgoingTaints map[string]*Taint
	// LastTaintPosition is read only by format version 2, which can load this State from a checkpoint.
	LastTaintPosition api.Position
	// HasRemoteInputs is true once a run has had an input of another realm.
	HasRemoteInputs bool
	// EndsSinceListing counts the wants and runs that have ended since the last OpenItemsListed event.
	EndsSinceListing int
	// InputFailures is keyed by the input's partition.
	InputFailures map[string]InputFailure
	// Stale and Resumptions are keyed by partition.
	Stale       map[string]*Stale
	Resumptions map[string]*Resumption `json:"InputWatches"`
	// LastStalePosition is that of the last PartitionStale event.
	LastStalePosition api.Position
	// Replaced has the instances with a successor that no taint with CauseReplaced has announced yet, oldest first.
	Replaced []api.Instance `json:",omitempty"`
	// SourcePositions is as in SourcesScanned, for the active jobs.
	SourcePositions map[string]api.Position
	SourceFindings  SourceFindings `json:",omitzero"`
	SourceGaps      []SourceGap    `json:",omitempty"`
	// ExaminesNewSources is true once an EpochStarted has said so. A replay therefore finds no gap that an earlier release has not had.
	ExaminesNewSources bool `json:",omitempty"`
	// PatternPositions has, for each partition pattern that has been active since then, a position before which it has had no run.
	PatternPositions map[string]api.Position `json:",omitempty"`
	// UnscannedJobs has the keys of the jobs whose rebuild is requested and has no InstancesScanned event yet.
	UnscannedJobs map[string]bool

	// The remaining fields are indexes over those above.
	activeJobs, definedJobs JobSet
	// inputWants is keyed by partition.
	inputWants map[string][]*Want
	loads      map[Key]Load
	observe    func(Key)
	// inputAnswers is keyed by partition. A State that lacks one only requests that input again.
	inputAnswers map[string]InputAnswer
	// confirmations and the open confirmationWants are keyed by partition. A State that lacks a Confirmation only requests it again.
	confirmations     map[string]Confirmation
	confirmationWants map[string]*Want
	// requesterCounts is keyed by KindWant or KindBackfill, and by another realm.
	requesterCounts map[Key]int
	// revokedByPartition indexes RevokedRuns.
	revokedByPartition map[string]*Run
}

// Key names a part of the State: a job, want, run, worker, taint or backfill,
// or with KindPartition a Target. KindScheduler stands for the lease clock.
type Key struct {
	Kind Kind
	Name string
}

// Compare orders keys by Kind and Name.
func (k Key) Compare(other Key) int {
	return cmp.Or(cmp.Compare(k.Kind, other.Kind), cmp.Compare(k.Name, other.Name))
}

// Header identifies the stream of a want, run, taint or backfill.
type Header struct {
	ID string
	// Position and CreatedAt are those of the first event.
	Position  api.Position
	CreatedAt time.Time
}

// ReadHeader returns h. It lets generic code reach the embedded Header.
func (h Header) ReadHeader() Header { return h }

// SortByCreation returns the values of items, oldest first.
func SortByCreation[T interface{ ReadHeader() Header }](items map[string]T) []T {
	return slices.SortedFunc(maps.Values(items), func(first, second T) int {
		return cmp.Compare(first.ReadHeader().Position, second.ReadHeader().Position)
	})
}

// Job is a definition that the realm has published or imported.
type Job struct {
	Key  string
	Info api.JobInfo
	Spec *jobspec.Spec `json:"-"`
}

// Want is a want that has not ended.
type Want struct {
	Header
	WantCreated
	// Version is the last version of the want stream.
	Version api.Version
	// Outcome is set once an event has decided it. The scheduler then appends it.
	Outcome *WantOutcome
	// CancelRequested is set for a want that another realm decides.
	CancelRequested bool
	// HasPassedDeadline is set by a WantDeadlinePassed event.
	HasPassedDeadline bool `json:",omitempty"`
	// Requester is the other realm toward whose share of MaxOpenWants the want counts, or "".
	Requester string `json:",omitempty"`
	// OptionalStart is the reading of the realm clock from which optional_after counts. It is zero if the job had no optional inputs.
	OptionalStart time.Time `json:",omitzero"`
}

// NeedsDeadlineMessage reports whether the want of realm has a TTL whose end the owner of its partition must yet be told.
func (w *Want) NeedsDeadlineMessage(realm string) bool {
	return w.TTL > 0 && partition.Realm(w.Partition) != realm && !w.CancelRequested && !w.HasPassedDeadline
}

// Target is a local partition that has a live run, or wants without an Outcome.
// It is deleted when it has neither, so a later want starts with the first attempt.
type Target struct {
	// Wants are in creation order.
	Wants          []*Want `json:"-"`
	Run            *Run    `json:"-"`
	FailedAttempts int
	Failures       FailureHistory
	// DeferredFailure is nil unless the only attempt has failed and may be refunded.
	DeferredFailure *DeferredFailure `json:",omitempty"`
	// RetryAt is RetryDelay after the failure at RetryPosition.
	RetryAt          time.Time
	RetryDelay       time.Duration
	RetryPosition    api.Position
	DiscoveredInputs []string
	// HasInheritedInputs is true while DiscoveredInputs includes those of a tainted instance, which the job may no longer need.
	HasInheritedInputs bool `json:",omitempty"`
	// LostInputs are those of the last failed run whose outputs are lost. LostOutputRunCount counts such runs, which use no attempt.
	LostInputs         []api.Instance `json:",omitempty"`
	LostOutputRunCount int            `json:",omitempty"`
	// IsSealed is true once an application has sealed the partition's stream.
	IsSealed bool `json:",omitempty"`
	// LastRunEnd is the position at which its last run ended.
	LastRunEnd api.Position
}

// Run is a live run.
//
// HeartbeatAge is measured by the lease clock. The scheduler appends
// LeaseClockAdvanced with the monotonic time since its previous one was
// acknowledged. A run's first such event after its last heartbeat adds nothing,
// and each later one adds to HeartbeatAge. So HeartbeatAge never exceeds the real time
// since the worker sent its last event, barely grows while the store is not
// writable, and is kept across scheduler failovers.
type Run struct {
	Header
	RunScheduled
	// WorkerNonce is that of the worker's registration when the run was scheduled or started.
	WorkerNonce string
	// Version is the last version of the run stream. The run has started if it is above 0.
	Version      api.Version
	HeartbeatAge time.Duration
	// Renewed is true if the run stream has grown since the lease clock last advanced.
	Renewed bool
}

// Worker is the latest registration of a worker's name.
type Worker struct {
	WorkerRegistered
	Name         string
	RegisteredAt time.Time
	// Version is the last version of the worker's stream.
	Version api.Version
	// State is ready, lost or stopped.
	State    api.WorkerState
	Draining bool
	// InactiveSince is the position at which the worker was last lost or stopped.
	InactiveSince api.Position
	// User appended the registration. It is empty without authentication.
	User string
	// Streaks is keyed by job name, and decides the quarantine.
	Streaks map[string]FailureStreak `json:",omitempty"`
	// PublishedQuarantine is the last reason in the worker's stream, where other realms read it.
	PublishedQuarantine string
}

// Accepts reports whether the worker is given runs of job.
func (w *Worker) Accepts(job *Job) bool {
	return w.State == api.WorkerReady && !w.Draining &&
		!slices.ContainsFunc(job.Info.Labels, func(label string) bool { return !slices.Contains(w.Labels, label) })
}

// Taint is a taint that has not been fully applied.
//
// While it is open, it is one of the Facts. Applying it records the Evaluator's result in the partition streams,
// for the realms that cannot read the lineage, and requests the rebuilds. That is a breadth-first search in bounded
// steps. The step that taints an instance also cancels its readers, so no run adds a consumer afterwards.
type Taint struct {
	Header
	TaintCreated
	// NextIndex is the first partition of the range that has not been examined.
	NextIndex int
	// Frontier has the tainted instances whose consumers have not been examined,
	// and NextConsumer is the next version of the first one's consumer stream.
	Frontier     []api.Instance
	NextConsumer api.Version
	TaintCursor
	// HasTainted is true once a step has tainted an instance.
	HasTainted bool `json:",omitempty"`

	roots partition.Range
}

// Roots returns the result of ParseRoots.
func (t *Taint) Roots() partition.Range { return t.roots }

// FindOwner returns the realm that applies the taint, which is stored in the realm local.
func (t *Taint) FindOwner(local string) string { return cmp.Or(partition.Realm(t.Partition), local) }

// FindOldestTaint returns the taint that the realm is applying, or nil.
func (s *State) FindOldestTaint() (oldest *Taint) {
	for _, taint := range s.Taints {
		if oldest == nil || taint.Position < oldest.Position {
			oldest = taint
		}
	}
	return oldest
}

// Backfill is a backfill of local partitions that has not ended.
type Backfill struct {
	Header
	BackfillCreated
	// Recorded is the last progress in the backfill's stream, where other realms read it.
	Progress, Recorded BackfillProgress

	names partition.Range
}

// Names returns the result of ParsePartitions.
func (b *Backfill) Names() partition.Range { return b.names }

// Load counts live runs, and those of them that are background work.
type Load struct{ Total, Background int }

// Add returns the load with count more runs.
func (l Load) Add(count int, background bool) Load {
	l.Total += count
	if background {
		l.Background += count
	}
	return l
}

// ListLoadKeys returns the keys under which the run counts toward a Load.
func (r *RunScheduled) ListLoadKeys() [3]Key {
	return [3]Key{{KindWorker, r.Worker}, {KindJob, r.Job.Name}, newJobOnWorkerKey(r.Job.Name, r.Worker)}
}

func newJobOnWorkerKey(job, worker string) Key { return Key{KindRun, job + "/" + worker} }

// NewState returns the state of a realm without events.
func NewState(realm string) *State {
	return &State{
		Realm: realm, Epoch: api.NoStream, CatalogVersion: api.NoStream, CancelVersion: api.NoStream,
		Jobs: map[string]*Job{}, LastTicks: map[string]time.Time{}, Wants: map[string]*Want{}, Runs: map[string]*Run{},
		Targets: map[string]*Target{}, Workers: map[string]*Worker{}, Taints: map[string]*Taint{},
		Backfills: map[string]*Backfill{}, Imports: map[string]ImportCursor{}, OutgoingTaints: map[string]*Taint{},
		InputFailures: map[string]InputFailure{}, inputWants: map[string][]*Want{}, inputAnswers: map[string]InputAnswer{}, loads: map[Key]Load{}, requesterCounts: map[Key]int{},
		confirmations: map[string]Confirmation{}, confirmationWants: map[string]*Want{},
		RevokedRuns: map[string]*Run{}, revokedByPartition: map[string]*Run{},
		Stale: map[string]*Stale{}, Resumptions: map[string]*Resumption{}, SourcePositions: map[string]api.Position{}, UnscannedJobs: map[string]bool{},
	}
}

// SetObserver makes Apply call observe for each key that may need a decision. It may be nil.
func (s *State) SetObserver(observe func(Key)) { s.observe = observe }

func (s *State) notifyObserver(kind Kind, name string) {
	if s.observe != nil {
		s.observe(Key{kind, name})
	}
}

// JobSet is the jobs that one realm runs, in order of precedence. It is immutable.
type JobSet []*Job

// ActiveJobs returns the jobs that the realm runs.
func (s *State) ActiveJobs() JobSet { return s.activeJobs }

// FindJob returns the job that builds a partition, or nil, and the values of its variables.
func (jobs JobSet) FindJob(partition string) (*Job, map[string]string) {
	_, path := api.SplitStream(partition)
	for _, job := range jobs {
		if values, matches := job.Spec.Pattern.Match(path); matches {
			return job, values
		}
	}
	return nil, nil
}

// DeclaresInput reports whether one of the jobs applies to realm and can have another realm's partition name as an input.
func (jobs JobSet) DeclaresInput(realm, name string) bool {
	return slices.ContainsFunc(jobs, func(job *Job) bool {
		return job.Spec.AppliesTo(job.Info.Realm, realm) && job.Spec.DeclaresRemoteInput(realm, name)
	})
}

// indexJobs orders the jobs that apply here: local ones first, which replace imported ones of the same name.
func (s *State) indexJobs() {
	s.activeJobs = nil
	keys, names := slices.Sorted(maps.Keys(s.Jobs)), make(map[string]bool)
	for _, isLocal := range []bool{true, false} {
		for _, key := range keys {
			job := s.Jobs[key]
			if (job.Info.Realm == s.Realm) == isLocal && !names[job.Info.Name] && job.Spec.AppliesTo(job.Info.Realm, s.Realm) {
				names[job.Info.Name] = true
				s.activeJobs = append(s.activeJobs, job)
			}
		}
	}
	s.definedJobs = nil
	for _, key := range slices.Sorted(maps.Keys(s.Canaries)) {
		s.definedJobs = append(s.definedJobs, s.Canaries[key])
	}
	s.definedJobs = append(s.definedJobs, s.activeJobs...)
	for _, key := range keys {
		if !slices.Contains(s.activeJobs, s.Jobs[key]) {
			s.definedJobs = append(s.definedJobs, s.Jobs[key])
		}
	}
}

func (s *State) ensureTarget(partition string) *Target {
	if s.Targets[partition] == nil {
		s.Targets[partition] = &Target{}
	}
	s.notifyObserver(KindPartition, partition)
	return s.Targets[partition]
}

// releaseTarget deletes the target of partition if nothing refers to it.
func (s *State) releaseTarget(partition string) {
	if target := s.Targets[partition]; target != nil && target.Run == nil && len(target.Wants) == 0 {
		delete(s.Targets, partition)
	}
	s.notifyObserver(KindPartition, partition)
}
