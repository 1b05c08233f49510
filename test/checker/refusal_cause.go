package checker

import (
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/test/hoststall"
)

// minHostStall is the stalled time within one second that can cause an election or a timeout.
const minHostStall = 500 * time.Millisecond

// hasHostStall reports whether a second between start and end had minHostStall.
func (h *historyCheck) hasHostStall(start, end time.Duration) bool {
	stalls := h.manifest.HostStalls
	return slices.ContainsFunc(stalls, func(stall hoststall.Stall) bool {
		first := max(stall.Start, start)
		return stalls.SumBetween(first, min(first+time.Second, end)) >= minHostStall
	})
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
	start := operation.Call - h.limits.MaxRecovery
	hasCause = hasCause || slices.ContainsFunc(h.manifest.CPUShortages, func(sample time.Duration) bool { return start <= sample && sample <= operation.Return })
	hasCause = hasCause || h.hasHostStall(start, operation.Return)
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
