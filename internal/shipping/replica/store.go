// Package replica connects the decisions of package plan with one node's store:
// what the node reports and advertises, where it copies each mirror from, and
// what is durable. It starts no goroutine, reads no clock and uses no network.
package replica

import (
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// Store has the methods of machine.Machine and of its current View that shipping uses.
type Store interface {
	FormatVersion() format.Version
	OwnLog() *indexedlog.Log
	Origin(realm string) (machine.Origin, bool)
	Origins() []machine.Origin
	CheckMirror(origin string) machine.MirrorCheck
	ReconcileMirror(origin string) (*indexedlog.Log, machine.Origin, error)
	DiscardUnverified(origin string) error
}

// ListOrigins returns the committed state of each mirrored realm.
func ListOrigins(store interface{ Origins() []machine.Origin }) []plan.Origin {
	stored := store.Origins()
	origins := make([]plan.Origin, len(stored))
	for index, origin := range stored {
		origins[index] = convertOrigin(origin)
	}
	return origins
}

// ReadOrigin returns the state of realm, which is empty before its first watermark.
func ReadOrigin(store Store, realm string) machine.Origin {
	origin, _ := store.Origin(realm)
	return origin
}

func convertOrigin(origin machine.Origin) plan.Origin {
	return plan.Origin{Realm: origin.Realm, Generation: origin.Generation, Watermark: origin.Watermark, Placement: origin.Placement}
}
