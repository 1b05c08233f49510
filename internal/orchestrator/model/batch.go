package model

import (
	"crypto/rand"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/jobspec"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// GenerateNonce returns a random identifier of 60 bits.
func GenerateNonce() string { return strings.ToLower(rand.Text()[:12]) }

// IsConflict reports whether an append was refused because another writer came first.
func IsConflict(err error) bool {
	return api.CodeOf(err) == api.CodeWrongExpectedVersion || HasEnded(err)
}

// HasEnded reports whether an append with new IDs was refused because its stream is sealed.
func HasEnded(err error) bool {
	return api.CodeOf(err) == api.CodeStreamSealed || api.CodeOf(err) == api.CodeEventIDExpired
}

// IsRetryable reports whether a call failed because of the store's condition, so that the same call can succeed later.
func IsRetryable(err error) bool {
	return api.IsTransient(err) || api.CodeOf(err) == api.CodeOutcomeUnknown || api.CodeOf(err) == api.CodeDiskFull
}

// Batch builds one atomic append. Its event IDs derive from its own ID, so a
// retry is a duplicate, and a racing writer with another ID gets a conflict.
type Batch struct {
	// RealmTime is the realm clock of the scheduler, or zero for another writer.
	RealmTime time.Time

	realm, id string
	appends   []api.StreamAppend
	indexes   map[string]int
	byteCount int
	// requestCounts has the counts of the wants, taints and backfills that the batch creates.
	requestCounts map[Kind]int
}

// NewBatch returns an empty Batch for the streams of realm. No other batch that writes one of its streams may have id.
func NewBatch(realm, id string) *Batch { return &Batch{realm: realm, id: id} }

// Appends returns the argument for api.Store.Append.
func (b *Batch) Appends() []api.StreamAppend { return b.appends }

// Contains reports whether the batch has an event or a condition for stream.
func (b *Batch) Contains(stream string) bool {
	_, found := b.indexes[stream]
	return found
}

// Seals reports whether the batch seals stream.
func (b *Batch) Seals(stream string) bool {
	index, found := b.indexes[stream]
	return found && slices.ContainsFunc(b.appends[index].Events, func(event api.NewEvent) bool { return event.Seal })
}

// IsFull reports whether further work belongs in another batch. The margin to
// the limits of an append leaves room for the largest single step.
func (b *Batch) IsFull() bool {
	return len(b.appends) >= api.MaxAppendEvents/5 || b.byteCount >= api.MaxAppendBytes/4
}

// HasOversizedEvent reports whether the store would refuse the batch for the size of an event.
func (b *Batch) HasOversizedEvent() bool {
	return slices.ContainsFunc(b.appends, func(part api.StreamAppend) bool {
		return slices.ContainsFunc(part.Events, func(event api.NewEvent) bool { return len(event.Data) > api.MaxEventBytes })
	})
}

// Require adds the condition that stream has the expected version. If the batch
// names a stream more than once, its first expected version applies.
func (b *Batch) Require(stream string, expected api.Version) {
	if b.indexes == nil {
		b.indexes = make(map[string]int)
	}
	if !b.Contains(stream) {
		b.indexes[stream] = len(b.appends)
		b.appends = append(b.appends, api.StreamAppend{Stream: stream, ExpectedVersion: expected})
	}
}

// Add adds an event with the JSON of data, under the condition of Require.
func (b *Batch) Add(stream string, expected api.Version, eventType string, data any) {
	b.AddEvent(stream, expected, api.NewEvent{Type: eventType, Data: Encode(data)})
}

// AddFinal is Add for an event that seals its stream.
func (b *Batch) AddFinal(stream string, expected api.Version, eventType string, data any) {
	b.AddEvent(stream, expected, api.NewEvent{Type: eventType, Data: Encode(data), Seal: true})
}

// AddEvent sets the ID of event and adds it, under the condition of Require.
func (b *Batch) AddEvent(stream string, expected api.Version, event api.NewEvent) {
	b.Require(stream, expected)
	part := &b.appends[b.indexes[stream]]
	event.ID = b.id
	if len(part.Events) > 0 {
		event.ID += "." + strconv.Itoa(len(part.Events))
	}
	part.Events = append(part.Events, event)
	b.byteCount += len(event.Data)
}

// SendMessage adds message to the outbox for the realm recipient.
func (b *Batch) SendMessage(recipient string, message Message) {
	b.Add(KindOutbox.Stream(b.realm, recipient), api.AnyVersion, TypeMessageSent, message)
}

// RecordImport adds cursor to the inbox.
func (b *Batch) RecordImport(cursor ImportCursor) {
	b.Add(InboxStream(b.realm), api.AnyVersion, TypeStreamImported, StreamImported{ImportCursor: cursor})
}

// addRequest starts the stream of a want, taint or backfill, and sends message if another realm owns the partitions.
func (b *Batch) addRequest(kind Kind, eventType, partitions string, created any, message Message) {
	b.Add(kind.Stream(b.realm, message.ID), api.NoStream, eventType, created)
	if b.requestCounts == nil {
		b.requestCounts = make(map[Kind]int)
	}
	b.requestCounts[kind]++
	if owner := partition.Realm(partitions); owner != "" && owner != b.realm {
		b.SendMessage(owner, message)
	}
}

// CountRequests returns the count of wants, taints or backfills that the batch creates.
func (b *Batch) CountRequests(kind Kind) int { return b.requestCounts[kind] }

// CreateWant adds a new want.
func (b *Batch) CreateWant(id string, created WantCreated) {
	b.CreateRedactedWant(id, created, created.InheritedRank)
}

// CreateRedactedWant is CreateWant with sentRank as the InheritedRank in the message to another realm.
func (b *Batch) CreateRedactedWant(id string, created WantCreated, sentRank *Rank) {
	sent := created
	if sent.InheritedRank = nil; sentRank != nil {
		sent.InheritedRank = new(*sentRank)
		sent.InheritedRank.BackfillID = ""
	}
	sent.ConsumerBackfillID = ""
	b.addRequest(KindWant, TypeWantCreated, created.Partition, created, Message{ID: id, Want: &sent})
	if owner := partition.Realm(created.Partition); created.Tick != nil && owner != b.realm {
		b.Add(NameTickRequestsPrefix(b.realm, created.Tick.Source)+owner, api.AnyVersion, TypeTickRequestSent, Empty{})
	}
}

// CreateTaint adds a new taint.
func (b *Batch) CreateTaint(id string, created TaintCreated) {
	b.addRequest(KindTaint, TypeTaintCreated, created.Partition, created, Message{ID: id, Taint: &created})
}

// CreateBackfill adds a new backfill.
func (b *Batch) CreateBackfill(id string, created BackfillCreated) {
	b.addRequest(KindBackfill, TypeBackfillCreated, created.Partition, created, Message{ID: id, Backfill: &created})
}

// EndWant seals an existing want, and answers the realm that it was imported from.
func (b *Batch) EndWant(id string, outcome WantOutcome) {
	ended := WantEnded{WantOutcome: outcome}
	if outcome.State == api.WantFailed || outcome.State == api.WantExpired {
		ended.RealmTime = b.RealmTime
	}
	b.AddFinal(KindWant.Stream(b.realm, id), api.StreamExists, WantEndTypes[outcome.State], ended)
	if origin, originID, isImported := SplitImportedID(id); isImported {
		b.SendMessage(origin, Message{ID: TrimReusePrefix(originID), WantOutcome: &outcome})
	}
}

// CancelWant ends a want for a local partition. For another realm's it asks
// that realm, whose answer ends the want, so both realms record one outcome. A superseded
// want ends at once: nothing awaits its outcome, and during a cut such wants would fill MaxOpenWants.
func (b *Batch) CancelWant(id, wantPartition string, outcome WantOutcome) {
	outcome.State = api.WantCanceled
	if owner := partition.Realm(wantPartition); owner != b.realm {
		b.SendMessage(owner, Message{ID: id, CancelWant: &outcome})
		if !outcome.Superseded {
			b.Add(KindWant.Stream(b.realm, id), api.StreamExists, TypeWantCancelRequested, outcome)
			return
		}
	}
	b.EndWant(id, outcome)
}

// EndBackfill seals an existing backfill.
func (b *Batch) EndBackfill(id string, state api.BackfillState, progress BackfillProgress) {
	b.AddFinal(KindBackfill.Stream(b.realm, id), api.StreamExists, BackfillEndTypes[state], progress)
	if state == api.BackfillCanceled {
		b.Add(CancelStream(b.realm), api.AnyVersion, TypeCancelRecorded, CancelRecorded{})
	}
}

// CancelBackfill is CancelWant for a backfill.
func (b *Batch) CancelBackfill(id, partitions string, progress BackfillProgress) {
	if owner := partition.Realm(partitions); owner != b.realm {
		b.Add(KindBackfill.Stream(b.realm, id), api.StreamExists, TypeBackfillCancelRequested, Empty{})
		b.SendMessage(owner, Message{ID: id, CancelBackfill: true})
		return
	}
	b.EndBackfill(id, api.BackfillCanceled, progress)
}

// CancelRepetitions ends the repetitions of the wants that have failed the backfill id, which has ended.
func (b *Batch) CancelRepetitions(id, partitions string) {
	if owner := partition.Realm(partitions); owner != b.realm {
		b.SendMessage(owner, Message{ID: id, CancelBackfill: true})
		return
	}
	b.Add(CancelStream(b.realm), api.AnyVersion, TypeCancelRecorded, CancelRecorded{FailedBackfillID: id})
}

// ScheduleRun starts a run. The condition on partitionVersion, at which the
// partition had no live run, is what keeps a partition from having two.
func (b *Batch) ScheduleRun(id string, run *RunScheduled, partitionVersion api.Version) {
	b.Add(KindRun.Stream(b.realm, id), api.NoStream, TypeRunScheduled, run)
	b.Add(PartitionStream(run.Partition), partitionVersion, TypePartitionBuilding, PartitionRecord{
		RunID: id, Job: run.Job.Name, CodeVersion: run.Job.CodeVersion, CheckedPosition: run.CheckedPosition, Trace: run.Trace,
		Inputs: run.ReplacedInputs,
	})
	b.Add(KindQueue.Stream(b.realm, run.Worker), api.AnyVersion, TypeAssignmentCreated, Assignment{RunID: id})
}

// EndRun adds the terminal event of a run. The seal is what keeps a run from
// having two. A success is conditional on the Input.Version of each local input.
func (b *Batch) EndRun(id string, run *RunScheduled, expected api.Version, outcome RunOutcome) {
	b.AddFinal(KindRun.Stream(b.realm, id), expected, RunEndTypes[outcome.State], outcome)
	record := PartitionRecord{
		RunID: id, Job: run.Job.Name, CodeVersion: run.Job.CodeVersion, Output: outcome.Output, Message: outcome.Message,
		DiscoveredInputs: mergeNames(run.DiscoveredInputs, outcome.Missing), Trace: run.Trace,
	}
	_, retries := jobspec.ComputeRetryDelay(&run.Job.Job, run.Attempt)
	record.EndsWants = outcome.Reason == ReasonRequested || outcome.ConsumesAttempt() && !retries
	state := api.PartitionMissing
	if outcome.ConsumesAttempt() {
		state = api.PartitionFailed
	}
	if outcome.State == api.RunSucceeded {
		state = api.PartitionBuilt
		record.Inputs = run.ListInputInstances()
		record.OmittedInputs, record.Message = run.OmittedInputs, run.Warning
	}
	isFinalFailure := state == api.PartitionFailed && record.EndsWants
	if isFinalFailure {
		record.OmittedInputs = run.OmittedInputs
	}
	if isFinalFailure && outcome.mayDependOnInputs() {
		record.Inputs = run.ListInputInstances()
	}
	// A change of an input must also find the consumer that has reported further inputs because of it.
	if len(record.Inputs) > 0 || outcome.Reason == ReasonMissingInputs {
		for _, input := range run.Inputs {
			b.Add(KindConsumer.Stream(b.realm, input.RunID), api.AnyVersion, TypeInstanceConsumed, api.Instance{Partition: run.Partition, RunID: id})
			if state == api.PartitionBuilt && partition.Realm(input.Partition) == b.realm && input.Version != api.AnyVersion {
				b.Require(PartitionStream(input.Partition), input.Version)
			}
		}
	}
	b.Add(PartitionStream(run.Partition), api.StreamExists, PartitionTypes[state], record)
}

// RevokeRun is EndRun for a writer other than the run's worker, which it notifies.
func (b *Batch) RevokeRun(id string, run *RunScheduled, expected api.Version, outcome RunOutcome) {
	b.EndRun(id, run, expected, outcome)
	b.Add(KindQueue.Stream(b.realm, run.Worker), api.AnyVersion, TypeAssignmentRevoked, Assignment{RunID: id})
}

// ListInputInstances returns the instances of Inputs.
func (r *RunScheduled) ListInputInstances() []api.Instance { return ListInstances(r.Inputs) }

// ListInstances returns the instance of each input.
func ListInstances(inputs []Input) (instances []api.Instance) {
	instances = slices.Grow(instances, len(inputs))
	for _, input := range inputs {
		instances = append(instances, input.Instance)
	}
	return instances
}

// mergeNames returns the sorted union of two lists.
func mergeNames(first, second []string) []string {
	merged := slices.Concat(first, second)
	slices.Sort(merged)
	return slices.Compact(merged)
}

// AddWorkerEvent adds an event to the stream of a worker.
func (b *Batch) AddWorkerEvent(worker, eventType string, data any) {
	b.Add(KindWorker.Stream(b.realm, worker), api.AnyVersion, eventType, data)
}
