package scheduler

import (
	"slices"

	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// originTracker selects the mirrors that planImports reads, so that its reads follow their changes and not their count.
type originTracker struct {
	// due has the keys of the origins to read in the next round.
	due keyQueue
	// importedVersions has, by origin, the version of its mirror at which nothing was left to import.
	importedVersions map[string]event.MirrorVersion
	// nextIndex selects the origin that the next poll reads without a change: events that were lost can return without one.
	nextIndex int
	// declarations has what each origin has last declared. shared caches the results of isShared, and is nil after a change.
	declarations map[string]model.Declaration
	shared       map[string]bool
}

func newOriginTracker() originTracker {
	return originTracker{importedVersions: make(map[string]event.MirrorVersion), declarations: make(map[string]model.Declaration)}
}

func newOriginKey(origin string) model.Key { return model.Key{Kind: model.KindOutbox, Name: origin} }

// isImported reports whether the State has the effect of every request in the mirror of origin with the given version.
func (t *originTracker) isImported(origin string, version event.MirrorVersion) bool {
	imported, found := t.importedVersions[origin]
	return found && imported == version
}

// selectNextUnchanged makes one of origins due, each in turn.
func (t *originTracker) selectNextUnchanged(origins []string) {
	if len(origins) > 0 {
		t.nextIndex = (t.nextIndex + 1) % len(origins)
		t.due.push(newOriginKey(origins[t.nextIndex]))
	}
}

func (t *originTracker) setDeclaration(origin string, declaration model.Declaration) {
	if previous, found := t.declarations[origin]; !found || !slices.Equal(previous.Realms, declaration.Realms) {
		t.shared = nil
	}
	t.declarations[origin] = declaration
}

// isShared reports whether another mirrored realm may mirror origin, and so may have consumers of its instances.
func (t *originTracker) isShared(topology *model.Topology, origin string) bool {
	if t.shared != nil {
		return t.shared[origin]
	}
	t.shared = make(map[string]bool)
	unknownCount := 0
	for _, realm := range topology.Mirrored {
		declaration, isKnown := t.declarations[realm]
		if topology.Statuses[realm].Filtered || !isKnown {
			// Its declaration is redacted or unreadable.
			declaration.Realms = topology.Mirrored
			unknownCount++
		}
		for _, mirrored := range declaration.Realms {
			t.shared[mirrored] = t.shared[mirrored] || mirrored != realm
		}
		if unknownCount == 2 {
			break // Every origin is shared.
		}
	}
	return t.shared[origin]
}
