package model

import (
	"errors"
	"fmt"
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

// hiddenAncestorKey names a local instance from which hidden instances of consumerRealm were built.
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

// findReplacement returns the record of the first taint of instance, if it has one and no taint since has declared its partition wrong.
func (r Reader) findReplacement(instance api.Instance) (replacement PartitionHead, found bool, err error) {
	record, err := r.ReadPartition(instance.Partition)
	for ; err == nil && record.Version != api.NoStream; record, err = r.ReadPartitionAt(instance.Partition, record.Version-1) {
		switch {
		case record.IsInstance(instance.RunID):
			return replacement, found, nil
		case record.recordedState != api.PartitionTainted:
		case isReplacementMessage(record.Message):
			replacement, found = record, true
		default:
			return PartitionHead{}, false, nil
		}
	}
	return PartitionHead{}, false, err
}

// listHiddenAncestors returns the local instances from which hidden was built. It omits one that is merely replaced,
// unless AwaitsReplacement is true for it: late events must not stop the builds of a realm that is cut off.
func (c *LineageCheck) listHiddenAncestors(reader Reader, hidden api.Instance) (ancestors []api.Instance, _ error) {
	reported, err := reader.ReadHiddenAncestors(c.realm, hidden.RunID)
	if err != nil {
		return nil, err
	}
	c.Budget -= len(reported) / ancestorsPerRead
	for _, instance := range reported {
		if isBlocking, err := c.isBlockingAncestor(reader, partition.Realm(hidden.Partition), instance); err != nil {
			return nil, err
		} else if isBlocking {
			ancestors = append(ancestors, instance)
		}
	}
	return ancestors, nil
}

// isBlockingAncestor is false if instance is merely replaced, and AwaitsReplacement is false for its consumers in consumerRealm.
func (c *LineageCheck) isBlockingAncestor(reader Reader, consumerRealm string, instance api.Instance) (bool, error) {
	key := hiddenAncestorKey{consumerRealm: consumerRealm, instance: instance}
	if isListed, found := c.listedAncestors[key]; found {
		return isListed, nil
	}
	c.Budget--
	replacement, isReplaced, err := reader.findReplacement(instance)
	if err != nil && !IsUnreadable(err) {
		return false, err
	}
	isAwaited := isReplaced && c.AwaitsReplacement != nil && c.AwaitsReplacement(consumerRealm, replacement.Time)
	c.awaitsReplacement, c.listedAncestors[key] = c.awaitsReplacement || isAwaited, isAwaited || !isReplaced
	return c.listedAncestors[key], nil
}

// IsTimeDependent reports whether a result of the check ends when AwaitsReplacement becomes false.
func (c *LineageCheck) IsTimeDependent() bool { return c.awaitsReplacement }
