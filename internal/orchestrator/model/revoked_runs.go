package model

import (
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
)

// A revoked run has ended in the log while its job may still have a process: a
// cancel or a taint ends a run without waiting for its worker. Until the worker
// confirms the job's exit or the lease elapses, the run keeps its partition, its
// slot and its share of max_concurrency. Both conditions are folded from the
// log, so they hold across scheduler failovers.

// exitReasons are those that a run's worker reports, which it does only after the job's exit.
var exitReasons = []string{
	ReasonExitStatus, ReasonTimeout, ReasonLeaseExpired, ReasonLaunchFailed, ReasonInvalidResult, ReasonMissingInputs, ReasonInputsDeleted, ReasonWorkerStopped,
}

// ImpliesExit reports whether the outcome by itself shows that no process of the job is left.
func (o RunOutcome) ImpliesExit() bool {
	return o.State == api.RunSucceeded || slices.Contains(exitReasons, o.Reason)
}

// holdsLease reports whether the run's worker may have a process for it.
func (r *Run) holdsLease() bool {
	return r.Version > 0 && r.HeartbeatAge < time.Duration(r.LeaseTimeout)
}

// FindRevokedRun returns the revoked run that keeps partition from being run again, or nil.
func (s *State) FindRevokedRun(partition string) *Run { return s.revokedByPartition[partition] }

func (s *State) addRevokedRun(run *Run) {
	s.RevokedRuns[run.ID] = run
	s.revokedByPartition[run.Partition] = run
	s.addLoad(run, 1)
}

func (s *State) releaseRevokedRun(run *Run) {
	delete(s.RevokedRuns, run.ID)
	delete(s.revokedByPartition, run.Partition)
	s.addLoad(run, -1)
	s.notifyObserver(KindPartition, run.Partition)
}

// NewExitConfirmation returns the append by which the worker process with nonce declares that it has no process for
// the run and will start none. It is an empty last chunk of the run's log with the event ID nonce, which nodes of
// every format version accept. The nonce matters because two processes with one name can both receive an assignment.
func NewExitConfirmation(runID, nonce string) *Batch {
	batch := NewBatch(RunRealm(runID), nonce)
	batch.AddEvent(KindLog.Stream(batch.realm, runID), api.AnyVersion, api.NewEvent{Type: TypeLogChunk, Binary: true})
	return batch
}

func (s *State) applyLogEvent(runID string, event api.Event) {
	if run := s.RevokedRuns[runID]; run != nil && len(event.Data) == 0 && event.ID == run.WorkerNonce {
		s.releaseRevokedRun(run)
	}
}

// OmitSealedStreams removes the events of RevokeRun for a partition or queue
// stream that an application has sealed, for which the store would always refuse the batch.
func (b *Batch) OmitSealedStreams(reader Reader, run *RunScheduled) error {
	for _, stream := range []string{PartitionStream(run.Partition), KindQueue.Stream(b.realm, run.Worker)} {
		isSealed, err := reader.IsSealed(stream)
		if err != nil {
			return err
		}
		if index, found := b.indexes[stream]; found && isSealed {
			b.appends[index].Events = nil
		}
	}
	return nil
}
