package model

import (
	"cmp"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// What the Evaluator concludes about an instance from streams of its realm other than that of its partition.

// findTraceJob returns the job of the partition of node, or nil. For another realm that is its own definition, or else
// the one which this realm publishes. That realm need not have imported it, unless isKnown is true.
func (e *Evaluator) findTraceJob(node *partitionNode, trace PartitionHead) (job *Job, isKnown bool) {
	owner := partition.Realm(node.name)
	job, _ = e.facts.FindJob(node.name)
	if job = cmp.Or(node.ownerJob, job); job != nil || owner == e.facts.Realm {
		return job, true
	}
	if index := slices.IndexFunc(e.facts.DefinedJobs, func(defined *Job) bool {
		return defined.Info.Name == trace.Job && defined.Info.Realm == e.facts.Realm && defined.Spec.AppliesTo(e.facts.Realm, owner)
	}); index >= 0 {
		job = e.facts.DefinedJobs[index]
	}
	return job, false
}

// hasUnknownCauses reports whether trace, which is of another realm, can be stale or invalid although no mirror shows a cause.
// For an upstream realm, the causes include the taints and job changes that its mirror has yet to receive.
func (e *Evaluator) hasUnknownCauses(node *partitionNode, trace PartitionHead) bool {
	if slices.Contains(e.facts.Upstreams, partition.Realm(node.name)) {
		return true
	}
	job, _ := e.findTraceJob(node, trace)
	return job == nil || len(job.Spec.Sources) > 0 || node.hasHiddenMarks || slices.ContainsFunc(trace.Inputs, func(input api.Instance) bool {
		realm := partition.Realm(input.Partition)
		return realm != e.facts.Realm && realm != partition.Realm(node.name)
	})
}

// findOtherVersion returns the result of findTraceJob if trace has another version, or nil.
func (e *Evaluator) findOtherVersion(node *partitionNode, trace PartitionHead) (*Job, error) {
	job, isKnown := e.findTraceJob(node, trace)
	if job == nil || job.MatchesVersion(trace.CodeVersion) {
		return nil, nil
	}
	if isKnown {
		return job, nil
	}
	e.Budget -= 2
	if isImported, err := e.reader.runsImportedJob(partition.Realm(node.name), job); !isImported {
		return nil, err
	}
	return job, nil
}

// runsImportedJob reports whether realm has imported a definition of job, and has none of its own with that name.
func (r Reader) runsImportedJob(realm string, job *Job) (bool, error) {
	imported, _, err := r.ReadEvent(KindJob.Stream(realm, ImportedID(job.Info.Realm, job.Info.Name)), api.StreamEnd)
	if err == nil && imported.Type == TypeJobImported {
		var own api.Event
		if own, _, err = r.ReadEvent(KindJob.Stream(realm, job.Info.Name), api.StreamEnd); err == nil {
			return !IsJobDefinition(own.Type), nil
		}
	}
	return false, ignoreUnreadable(err)
}

// isLostByRestore reports whether an instance that the stream of the partition name lacks has existed in an earlier
// history of its realm. Otherwise the mirror is being filled, and the audit of that history has decided about the consumers.
func (e *Evaluator) isLostByRestore(name string) (bool, error) {
	owner := partition.Realm(name)
	if owner == e.facts.Realm {
		return true, nil
	}
	_, current, err := e.reader.ReadImportCursor(HistoryStream(owner), api.StreamEnd)
	// Only the event of a restore follows all instances that its history has kept.
	if current == nil || current.Version == 0 {
		return false, ignoreUnreadable(err)
	}
	audited, err := e.facts.FindImport(current.Stream)
	// A mirror that is being filled can end in a history that precedes the audited one.
	isAuditedLater := audited.Version > current.Version && !audited.Time.Before(current.Time)
	return audited.Stream != "" && !audited.Equal(*current) && !isAuditedLater, err
}

// followsAppliedTaint reports whether trace follows the end of the outgoing taint in its owner.
func (e *Evaluator) followsAppliedTaint(taint *Taint, trace PartitionHead) (bool, error) {
	e.Budget -= 2
	last, err := e.reader.ReadOwnerEnd(e.facts.Realm, taint)
	return last.Seal && last.Position < trace.Position, ignoreUnreadable(err)
}

// ReadOwnerEnd returns the last event that the owner has of an outgoing taint of realm, or the zero value.
func (r Reader) ReadOwnerEnd(realm string, taint *Taint) (api.Event, error) {
	location, err := r.LocateRequest(Request{Kind: KindTaint, Origin: realm, ID: taint.ID, Partitions: taint.Partition, Time: taint.CreatedAt})
	if err != nil || !location.IsDelivered {
		return api.Event{}, err
	}
	last, _, err := r.ReadEvent(location.Stream, api.StreamEnd)
	return last, IgnoreLost(err)
}

func ignoreUnreadable(err error) error {
	if IsUnreadable(err) {
		return nil
	}
	return err
}
