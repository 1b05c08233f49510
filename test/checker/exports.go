package checker

import (
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
)

// exportedPrefixes has the stream prefixes of each filtered copy, by reading realm and origin.
type exportedPrefixes map[[2]string][]string

func newExportedPrefixes(manifest Manifest) exportedPrefixes {
	exported := exportedPrefixes{}
	for origin, prefixes := range manifest.Exports {
		for _, realm := range manifest.Realms {
			if realm.Name != origin {
				exported[[2]string{realm.Name, origin}] = ListExportedPrefixes(origin, realm.Name, prefixes)
			}
		}
	}
	return exported
}

// ListExportedPrefixes returns the prefixes of all that realm may have of an origin without builds that exports configured.
func ListExportedPrefixes(origin, realm string, configured []string) []string {
	return append([]string{origin + "/$realm", origin + "/$exports/" + realm + "/"}, configured...)
}

// hasStream reports whether realm may have stream.
func (e exportedPrefixes) hasStream(realm, stream string) bool {
	origin, _ := api.SplitStream(stream)
	prefixes := e[[2]string{realm, origin}]
	return prefixes == nil || slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(stream, prefix) })
}

// isSelectionHidden reports whether operation reads only streams that its realm may not have.
func (e exportedPrefixes) isSelectionHidden(operation *Operation) bool {
	var selection string
	switch {
	case operation.Read != nil:
		return !e.hasStream(operation.Realm, operation.Read.Stream)
	case operation.Replay != nil:
		selection = operation.Replay.StreamPrefix
	case operation.Listing != nil:
		selection = operation.Listing.Prefix
	}
	origin, _ := api.SplitStream(selection)
	return !e.hasStream(operation.Realm, selection) &&
		!slices.ContainsFunc(e[[2]string{operation.Realm, origin}], func(prefix string) bool { return strings.HasPrefix(prefix, selection) })
}

// checkHiddenSelection checks the answer to a read of streams that are not exported. Only
// a stale read may find them empty, on a node whose copy has not reached a hidden event.
func (h *historyCheck) checkHiddenSelection(operation *Operation) {
	isStale := operation.Read != nil && operation.Read.Stale || operation.Replay != nil && operation.Replay.Stale || operation.Listing != nil && operation.Listing.Stale
	if operation.Error != nil || !isStale || operation.Read != nil && operation.Read.LastVersion != api.NoStream {
		h.checkDenial(PromiseExports, operation)
	}
}

// skipHidden returns the position of origin that precedes the first event after position that realm may have.
func (h *historyCheck) skipHidden(realm, origin string, position api.Position) api.Position {
	for log := h.logs[origin]; log != nil && position < log.end() && !h.exported.hasStream(realm, log.attributes[position].stream.Value()); {
		position++
	}
	return position
}

// endsVisibleAppend reports whether the append at position has no later event that realm may have.
func (h *historyCheck) endsVisibleAppend(realm, origin string, position api.Position) bool {
	log := h.logs[origin]
	return slices.Contains(log.endsAppend[position-1:h.skipHidden(realm, origin, position)], true)
}
