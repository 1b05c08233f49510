package checker

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"
)

// Promise names a check. docs/guarantees.md states each one.
type Promise string

// The checked promises.
const (
	PromiseDurability      Promise = "durability"
	PromiseRefusal         Promise = "refusal"
	PromiseNoPhantom       Promise = "no_phantom"
	PromiseNoDuplicate     Promise = "no_duplicate"
	PromiseGapless         Promise = "gapless"
	PromiseSeal            Promise = "seal"
	PromiseAtomicity       Promise = "atomicity"
	PromiseLinearizability Promise = "linearizability"
	PromiseOneOrder        Promise = "one_order"
	PromiseRemotePrefix    Promise = "remote_prefix"
	PromiseMonotonicReads  Promise = "monotonic_reads"
	PromiseMergedOrder     Promise = "merged_order"
	PromiseSubscription    Promise = "subscription"
	PromiseDelivery        Promise = "delivery"
	PromiseCommitTime      Promise = "commit_time"
	PromiseAvailability    Promise = "availability"
	PromiseOwnership       Promise = "ownership"
	PromisePromptRefusal   Promise = "prompt_refusal"
	PromiseRefusalCause    Promise = "refusal_cause"
	PromiseListing         Promise = "listing"
	PromiseAuthorization   Promise = "authorization"
	PromiseExports         Promise = "exports"
	PromiseErrorCodes      Promise = "error_codes"
	PromiseOneLiveRun      Promise = "one_live_run"
	PromiseOneJobProcess   Promise = "one_job_process"
	PromiseOneRunOutcome   Promise = "one_run_outcome"
	PromiseBuildState      Promise = "build_state"
	PromiseOneHistory      Promise = "one_history"
	PromiseResumption      Promise = "resumption"
	PromiseCurrentInputs   Promise = "current_inputs"
	PromiseGroupDelivery   Promise = "group_delivery"
	PromiseGroupOrder      Promise = "group_order"
	PromiseGroupOwner      Promise = "group_owner"
)

const maxViolationsPerPromise = 5

// Report is the result of Check.
type Report struct {
	// Violations has the first few messages for each violated promise.
	Violations map[Promise][]string `json:"violations"`
	// Counts has the checked operations as KIND/OUTCOME, the successful ones as CLIENT:KIND, and the logged events and runs.
	Counts                      map[string]int `json:"counts"`
	AcknowledgedEventsPerSecond float64        `json:"acknowledged_events_per_second"`
	// MaxUnavailabilitySeconds is the longest time in which a realm with a majority acknowledged no append.
	MaxUnavailabilitySeconds float64 `json:"max_unavailability_seconds"`

	mutex sync.Mutex
}

// Err returns the violations as one error, or nil.
func (r *Report) Err() (err error) {
	for _, promise := range slices.Sorted(maps.Keys(r.Violations)) {
		for _, message := range r.Violations[promise] {
			err = errors.Join(err, fmt.Errorf("%s: %s", promise, message))
		}
	}
	return err
}

func (r *Report) addViolation(promise Promise, format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.Violations[promise]) < maxViolationsPerPromise {
		r.Violations[promise] = append(r.Violations[promise], fmt.Sprintf(format, arguments...))
	}
}

func (r *Report) rejectOperation(promise Promise, operation *Operation, format string, arguments ...any) {
	r.addViolation(promise, "%.1000s: %s", fmt.Sprintf(format, arguments...), operation)
}

// String returns the start of the operation's line in the history.
func (o *Operation) String() string {
	encoded, _ := json.Marshal(o)
	return fmt.Sprintf("%.2000s", encoded)
}

func (r *Report) addCount(name string, count int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.Counts[name] += count
}

func (r *Report) addUnavailability(duration time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.MaxUnavailabilitySeconds = max(r.MaxUnavailabilitySeconds, duration.Seconds())
}
