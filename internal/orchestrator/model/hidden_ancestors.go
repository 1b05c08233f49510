package model

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// TypeAncestorsImported has a HiddenAncestors. It needs format version 2, whose earlier releases skip it and its message.
const TypeAncestorsImported = "AncestorsImported"

// Reasons of the scheduler's taints that replace an instance which is outdated or lost, but not wrong.
// A reason reaches filtered mirrors, so it names no stream or partition.
const (
	StaleReason = staleReasonPrefix + " are rebuilt; their streams below build/stale/ have the cause"
	LostReason  = lostReasonPrefix + "a consumer needs it"
)

// These prefixes must not change: the reason is all that a cascade in another realm learns of its cause.
const (
	staleReasonPrefix = "stale partitions"
	lostReasonPrefix  = "the output is lost, and "
)

// taintMessagePrefix precedes the ID of the taint in the Message of a PartitionTainted event.
const taintMessagePrefix = "taint "

// ancestorsPerRead is the count of reported ancestors whose decoding uses as much of a LineageCheck.Budget as one read.
const ancestorsPerRead = 100

// hiddenAncestorKey names an instance from which instances of consumerRealm were built.
type hiddenAncestorKey struct {
	consumerRealm string
	instance      api.Instance
}

// HiddenAncestors tells a realm which of its own instances a run of the sender was built from, directly or
// through other partitions of the sender. The recipient may be unable to read that lineage, and learns no other name from it.
type HiddenAncestors struct {
	Instances []api.Instance `json:"instances"`
}

// Validate checks a message from origin to recipient about the run runID.
func (h HiddenAncestors) Validate(origin, recipient, runID string) error {
	if RunRealm(runID) != origin || len(h.Instances) > api.MaxRunInputs {
		return fmt.Errorf("run %.255q is not in realm %q, or has more than %d ancestors", runID, origin, api.MaxRunInputs)
	}
	for _, instance := range h.Instances {
		if partition.Realm(instance.Partition) != recipient {
			return fmt.Errorf("ancestor %.255q is not in realm %q", instance.Partition, recipient)
		}
		if err := errors.Join(partition.Validate(instance.Partition), api.ValidateText("run_id", instance.RunID, api.MaxBuildIDBytes)); err != nil {
			return err
		}
	}
	return api.ValidateStream(NameAncestorStream(recipient, runID))
}

// NameAncestorStream returns the stream in which realm records the HiddenAncestors of another realm's run runID.
func NameAncestorStream(realm, runID string) string {
	return KindScheduler.Stream(realm, "ancestors/"+runID)
}

// NameRescanStream returns the stream of the ImportCursor up to which realm has every HiddenAncestors from origin.
func NameRescanStream(realm, origin string) string {
	return KindScheduler.Stream(realm, "rescan/"+origin+"/cursor")
}

// ReadHiddenAncestors returns the instances of realm that another realm has reported as ancestors of its run runID.
func (r Reader) ReadHiddenAncestors(realm, runID string) ([]api.Instance, error) {
	ancestors, _, err := ReadLatest[HiddenAncestors](r, NameAncestorStream(realm, runID), TypeAncestorsImported)
	if IsUnreadable(err) {
		return nil, nil
	}
	return ancestors.Instances, IgnoreDeleted(err)
}

// ReadRecordedInputs returns the inputs of instance, or none unless it is the current instance of its partition.
func (r Reader) ReadRecordedInputs(instance api.Instance) ([]api.Instance, error) {
	head, err := r.ReadPartition(instance.Partition)
	if IsUnreadable(err) || err == nil && !head.IsInstance(instance.RunID) {
		return nil, nil
	}
	return head.Inputs, err
}

// FormatTaintMessage returns the Message of the PartitionTainted events of the taint with id.
func FormatTaintMessage(id, reason string) string {
	return FormatMessage("%s%s: %s", taintMessagePrefix, id, reason)
}

// isReplacementMessage reports whether a result of FormatTaintMessage is that of a replacement, or of its cascade.
func isReplacementMessage(message string) bool {
	id, reason, _ := strings.Cut(strings.TrimPrefix(message, taintMessagePrefix), ": ")
	taint := Taint{Header: Header{ID: id}}
	return !taint.IsFromClient() && IsReplacementReason(reason)
}

// IsReplacementReason reports whether a cascade with reason counts as a replacement.
func IsReplacementReason(reason string) bool {
	return strings.HasPrefix(reason, staleReasonPrefix) || strings.HasPrefix(reason, lostReasonPrefix)
}

// findReplacement returns the record of the first taint of instance and its inputs, if it has one and no taint since has declared its partition wrong.
func (r Reader) findReplacement(instance api.Instance) (replacement PartitionHead, inputs []api.Instance, found bool, err error) {
	record, err := r.ReadPartition(instance.Partition)
	for ; err == nil && record.Version != api.NoStream; record, err = r.ReadPartitionAt(instance.Partition, record.Version-1) {
		switch {
		case record.IsInstance(instance.RunID):
			return replacement, record.Inputs, found, nil
		case record.recordedState != api.PartitionTainted:
		case isReplacementMessage(record.Message):
			replacement, found = record, true
		default:
			return PartitionHead{}, nil, false, nil
		}
	}
	return PartitionHead{}, nil, false, err
}

// FindPendingReplacement returns the last taint of the partition whose current record is head, if that is a replacement and no instance follows it.
func (r Reader) FindPendingReplacement(name string, head PartitionHead) (_ PartitionRecord, found bool, err error) {
	for record := head; err == nil && record.Version > max(0, head.Version-maxSearchedRecords); record, err = r.ReadPartitionAt(name, record.Version-1) {
		if record.recordedState == api.PartitionBuilt || record.recordedState == api.PartitionTainted {
			return record.PartitionRecord, record.recordedState == api.PartitionTainted && isReplacementMessage(record.Message), nil
		}
	}
	return PartitionRecord{}, false, IgnoreLost(err)
}

// listHiddenAncestors returns the local instances from which hidden was built, after skipReplacedAncestors.
func (c *LineageCheck) listHiddenAncestors(reader Reader, hidden api.Instance) ([]api.Instance, error) {
	reported, err := reader.ReadHiddenAncestors(c.realm, hidden.RunID)
	if err != nil {
		return nil, err
	}
	c.Budget -= len(reported) / ancestorsPerRead
	return c.skipReplacedAncestors(reader, partition.Realm(hidden.Partition), reported)
}

// examinedAncestor says whether skipReplacedAncestors substitutes inputs for an instance.
type examinedAncestor struct {
	isSkipped bool
	inputs    []api.Instance
}

// skipReplacedAncestors returns the ancestors of an instance of consumerRealm without those that are merely replaced, unless AwaitsReplacement
// is true for them: late events must not stop the builds of a realm that is cut off. It adds their inputs, which a client's taint can reach.
func (c *LineageCheck) skipReplacedAncestors(reader Reader, consumerRealm string, ancestors []api.Instance) (remaining []api.Instance, _ error) {
	isVisited := make(map[api.Instance]bool)
	for queue := slices.Clone(ancestors); len(queue) > 0; queue = queue[1:] {
		if isVisited[queue[0]] {
			continue
		}
		examined, err := c.examineAncestor(reader, hiddenAncestorKey{consumerRealm: consumerRealm, instance: queue[0]})
		if err != nil {
			return nil, err
		}
		if !examined.isSkipped {
			remaining = append(remaining, queue[0])
		}
		isVisited[queue[0]], queue = true, append(queue, examined.inputs...)
	}
	return remaining, nil
}

func (c *LineageCheck) examineAncestor(reader Reader, key hiddenAncestorKey) (examinedAncestor, error) {
	examined, found := c.listedAncestors[key]
	if found {
		return examined, nil
	}
	if c.Budget <= 0 {
		return examined, ErrBudgetExhausted
	}
	c.Budget--
	replacement, inputs, isReplaced, err := reader.findReplacement(key.instance)
	if err != nil && !IsUnreadable(err) {
		return examined, err
	}
	isAwaited := isReplaced && c.AwaitsReplacement != nil && c.AwaitsReplacement(key.consumerRealm, replacement.Time)
	// An open taint has no record yet.
	if isReplaced && !isAwaited && c.taints.findTaint(key.instance.Partition) == nil {
		examined = examinedAncestor{isSkipped: true, inputs: inputs}
	}
	c.awaitsReplacement, c.listedAncestors[key] = c.awaitsReplacement || isAwaited, examined
	return examined, nil
}

// IsTimeDependent reports whether a result of the check ends when AwaitsReplacement becomes false.
func (c *LineageCheck) IsTimeDependent() bool { return c.awaitsReplacement }
