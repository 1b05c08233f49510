package checker

import (
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
)

// wasHostSlow reports whether the host has stalled or lacked CPU time between start and end.
func (h *historyCheck) wasHostSlow(start, end time.Duration) bool {
	return h.manifest.HostStalls.CanCauseTimeout(start, end) ||
		slices.ContainsFunc(h.manifest.CPUShortages, func(sample time.Duration) bool { return start <= sample && sample <= end })
}

func (f Fault) overlaps(start, end time.Duration) bool { return f.Start <= end && start <= f.End }

// mayFailNode reports whether f may keep node of realm from serving. An empty node stands for any node.
func (f Fault) mayFailNode(realm, node string) bool {
	if f.FailsNoNode || f.BlockedLink != (Link{}) || f.ImpairedLink != (Link{}) {
		return false
	}
	return (f.Realm == "" || f.Realm == realm) && (f.Node == "" || node == "" || f.Node == node)
}

// checkRefusalCause requires a fault for each refusal with one of faultCodes, during the call or within MaxRecovery before it.
// An append, read or listing of the receiving realm's own streams needs a fault of that realm's nodes.
// A shortage of CPU time or a stall of the host counts as a fault of all nodes, because it can cause an election or a timeout.
func (h *historyCheck) checkRefusalCause(operation *Operation, isRemote bool) {
	if !h.manifest.HasAllFaults {
		return
	}
	// With retention, a realm may need its uplink or the archive for its own events.
	isLocal := !isRemote && !h.manifest.HasRetention && (operation.Append != nil || operation.Read != nil || operation.Listing != nil)
	var hasCause, hasFullDisk bool
	for _, fault := range h.manifest.Faults {
		if fault.overlaps(operation.Call-h.limits.MaxRecovery, operation.Return) && (!isLocal || fault.mayFailNode(operation.Realm, "")) {
			hasCause, hasFullDisk = true, hasFullDisk || fault.FillsDisk
		}
	}
	if !hasCause {
		h.addCount("fault_free_"+operation.describeKind(), 1)
	}
	if !operation.isRefused() || !slices.Contains(faultCodes, operation.Error.Code) {
		return
	}
	hasCause = hasCause || h.wasHostSlow(operation.Call-h.limits.MaxRecovery, operation.Return)
	switch operation.Error.Code {
	case api.CodeDiskFull:
		hasCause = hasFullDisk
	case api.CodeOwnerUnreachable:
		hasCause = hasCause && !isLocal
	default:
		hasCause = hasCause || operation.IsAbandoned
	}
	if !hasCause {
		h.rejectOperation(PromiseRefusalCause, operation, "no fault during the call, or within %v before it, explains the error %s", h.limits.MaxRecovery, operation.Error.Code)
	}
}
