package checker

import (
	"cmp"
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
)

// isGranted reports whether the user of operation may read and append to stream.
func (h *historyCheck) isGranted(operation *Operation, stream string) bool {
	return !operation.IsRestricted || slices.ContainsFunc(h.manifest.GrantedPrefixes, func(prefix string) bool { return strings.HasPrefix(stream, prefix) })
}

// isPartlyGranted reports whether the user of operation may read any stream that starts with selection.
func (h *historyCheck) isPartlyGranted(operation *Operation, selection string) bool {
	return h.isGranted(operation, selection) || slices.ContainsFunc(h.manifest.GrantedPrefixes, func(prefix string) bool { return strings.HasPrefix(prefix, selection) })
}

func (h *historyCheck) isPermitted(operation *Operation) bool {
	switch {
	case operation.Append != nil:
		return !slices.ContainsFunc(operation.Append.Streams, func(part StreamAppend) bool { return !h.isGranted(operation, part.Stream) })
	case operation.Read != nil:
		return h.isGranted(operation, operation.Read.Stream)
	case operation.Replay != nil:
		literalPrefix, _, _ := strings.Cut(operation.Replay.StreamPrefix, AnyRealmPrefix)
		return h.isPartlyGranted(operation, cmp.Or(literalPrefix, operation.Replay.Origin))
	case operation.Listing != nil:
		return h.isPartlyGranted(operation, operation.Listing.Prefix)
	}
	return true
}

// checkDenial checks the answer to a request that its user may not make.
func (h *historyCheck) checkDenial(promise Promise, operation *Operation) {
	if operation.Error == nil || operation.Error.Code != api.CodePermissionDenied && !slices.Contains(faultCodes, operation.Error.Code) {
		h.rejectOperation(promise, operation, "expected %s", api.CodePermissionDenied)
	}
}
