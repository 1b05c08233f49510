package model

import (
	"cmp"
	"slices"

	"github.com/kolvana/realmlog/api"
)

// Staleness is a set of the kinds of causes for which an instance is stale. Their order is that of their urgency,
// so staleness >= kind holds if it has that kind or a more urgent one. The zero value is fresh.
type Staleness uint8

// Kinds of staleness.
const (
	// StaleVersion is another version of the job, the lack of a job, a cycle, a new realm, or an undelivered input. No want waits for a rebuild.
	StaleVersion Staleness = 1 << iota
	// StaleLate is a late event or input that more may follow. Only a want with NeedsCurrentInstance waits.
	StaleLate
	// StaleDue is a replaced input, the last late input, or a requested rebuild. Every want waits.
	StaleDue
)

// Verdict is the result of the Evaluator for one trace.
type Verdict struct {
	IsInvalid bool
	// NeedsRebuild is true if the trace is invalid because of a restore, or of a taint without NoRebuild.
	NeedsRebuild bool
	// Staleness includes the causes in the lineage. DirectStaleness has those that a run of the partition alone removes.
	Staleness, DirectStaleness Staleness
	// Reason describes why the trace is invalid, or else its most urgent staleness.
	Reason string
	// PendingRealm has yet to apply an open taint that makes the trace invalid.
	PendingRealm string
	// UninformedRealms have, on a path from a taint to the trace, the first instance whose partition does not record it yet.
	UninformedRealms []string
	// HiddenRealms have an instance in the lineage that they do not export.
	HiddenRealms []string
	// HasUnmirroredInput is true if the mirror of one of them has yet to receive that instance, as after a restore of the local realm.
	HasUnmirroredInput bool
	// HasUnmirroredOmission is true if the mirror of an omitted input in the lineage is behind, so that input may be built.
	HasUnmirroredOmission bool
	// NeedsConfirmation is true if only another realm can evaluate an instance in the lineage: that realm is upstream, the job has
	// sources or is unknown here, its records or marks are not exported, or it has an input of a third realm, whose taint can be pending.
	NeedsConfirmation bool
	// HasWithdrawnInput is true if an omitted input in the lineage has had an instance, whose rebuild has failed.
	HasWithdrawnInput bool
	// HasUndeliveredInput is true if an input of the trace itself has a successor for which Facts.IsUndelivered holds.
	// HasUndeliveredAncestor is true if that is so anywhere in the lineage.
	HasUndeliveredInput, HasUndeliveredAncestor bool
	// SourceJobs has the keys of the local jobs with sources in the lineage.
	SourceJobs []string
	// HasLaggingSource is true if Evaluator.HasLaggingSource holds for a local partition in the lineage.
	HasLaggingSource bool
	// HasRealmPattern is true if the inputs of a local job in the lineage depend on the mirrored and the retired realms.
	HasRealmPattern bool
	// isSuperseded is true if the partition has a later instance, and isRecorded if it records that the trace is invalid.
	isSuperseded, isRecorded bool
	// hasUndeliveredSuccessor replaces isSuperseded while the local realm holds no later instance.
	hasUndeliveredSuccessor bool
}

func (v *Verdict) addStaleness(staleness Staleness, format string, arguments ...any) {
	if !v.IsInvalid && staleness > v.Staleness {
		v.Reason = FormatMessage(format, arguments...)
	}
	v.Staleness |= staleness
}

func (v *Verdict) addDirectStaleness(staleness Staleness, format string, arguments ...any) {
	v.addStaleness(staleness, format, arguments...)
	v.DirectStaleness |= staleness
}

// addInput adds the verdict of an input to that of its consumer, which is a partition of realm.
func (v *Verdict) addInput(realm, consumer string, input api.Instance, verdict *Verdict) {
	v.UninformedRealms = uniteNames(v.UninformedRealms, verdict.UninformedRealms)
	v.HiddenRealms = uniteNames(v.HiddenRealms, verdict.HiddenRealms)
	v.SourceJobs = uniteNames(v.SourceJobs, verdict.SourceJobs)
	v.HasUnmirroredInput = v.HasUnmirroredInput || verdict.HasUnmirroredInput
	v.HasUnmirroredOmission = v.HasUnmirroredOmission || verdict.HasUnmirroredOmission
	v.NeedsConfirmation = v.NeedsConfirmation || verdict.NeedsConfirmation
	v.HasWithdrawnInput = v.HasWithdrawnInput || verdict.HasWithdrawnInput
	v.HasUndeliveredInput = v.HasUndeliveredInput || verdict.hasUndeliveredSuccessor
	v.HasUndeliveredAncestor = v.HasUndeliveredAncestor || v.HasUndeliveredInput || verdict.HasUndeliveredAncestor
	v.HasLaggingSource = v.HasLaggingSource || verdict.HasLaggingSource
	v.HasRealmPattern = v.HasRealmPattern || verdict.HasRealmPattern
	v.PendingRealm = cmp.Or(v.PendingRealm, verdict.PendingRealm)
	if verdict.isRecorded {
		v.UninformedRealms = uniteNames(v.UninformedRealms, []string{realm})
	}
	v.NeedsRebuild = v.NeedsRebuild || verdict.NeedsRebuild
	switch {
	case v.IsInvalid:
	case verdict.isRecorded && verdict.PendingRealm == "":
		v.IsInvalid = true
		v.Reason = FormatMessage("realm %s has yet to taint %s, whose input %s is invalid", realm, consumer, input.Partition)
	case verdict.IsInvalid:
		v.IsInvalid = true
		v.Reason = verdict.Reason
	case verdict.isSuperseded:
		v.addDirectStaleness(StaleDue, "its input %s has been rebuilt", input.Partition)
		v.Staleness |= verdict.Staleness
	case verdict.hasUndeliveredSuccessor:
		v.addStaleness(verdict.Staleness, "its input %s has been rebuilt, but that output has not arrived", input.Partition)
	case verdict.Staleness != 0:
		v.addStaleness(verdict.Staleness, "its input %s is stale", input.Partition)
	}
}

// uniteNames returns the union of two sorted sets, and allocates only if both have further members.
func uniteNames(first, second []string) []string {
	if len(first) == 0 {
		return second
	}
	if !slices.ContainsFunc(second, func(name string) bool { return !slices.Contains(first, name) }) {
		return first
	}
	return mergeNames(first, second)
}

// Status is the result of the Evaluator for a partition.
type Status struct {
	Head PartitionHead
	// Instance is the result of Reader.ReadInstance.
	Instance PartitionHead
	// Verdict is that of the failure if Head.IsFinalFailure, and otherwise that of Instance.
	Verdict
}

// HasInstance reports whether the partition has an instance, which need not be valid.
// A final failure withdraws the instance that it was to replace.
func (s *Status) HasInstance() bool { return hasInstance(&s.Head, &s.Instance) }

func hasInstance(head, instance *PartitionHead) bool {
	return instance.RunID != "" && !head.IsFinalFailure() && !head.IsSealed
}

// IsUsable reports whether the partition has a fresh or a stale instance.
func (s *Status) IsUsable() bool { return s.HasInstance() && !s.IsInvalid }

// Summarize returns the state and the message that clients see.
func (s *Status) Summarize() (api.PartitionState, string) {
	switch {
	case s.Head.IsSealed || s.Head.State == api.PartitionBuilding:
	case s.IsInvalid:
		return api.PartitionTainted, s.Reason
	case s.Head.IsFinalFailure() && s.DirectStaleness != 0:
		return api.PartitionMissing, FormatMessage("run %s has failed, but since then %s", s.Head.RunID, s.Reason)
	case s.Head.State != api.PartitionFailed && s.HasInstance() && s.Staleness != 0:
		if s.Instance.Message != "" {
			return api.PartitionStale, FormatMessage("%s; %s", s.Reason, s.Instance.Message)
		}
		return api.PartitionStale, s.Reason
	case s.Head.State == api.PartitionBuilt && s.HasUnmirroredInput:
		return s.Head.State, "whether it is current is unknown, because a mirror has yet to receive a part of its lineage"
	}
	return s.Head.State, s.Head.Message
}
