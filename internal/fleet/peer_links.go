package fleet

import (
	"errors"
	"slices"

	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
)

// SetPeerLinks applies settings to the links on which the named node dials its peers or is dialed by them.
func (r *Realm) SetPeerLinks(nodeName string, settings linkproxy.Settings) (err error) {
	for pair, link := range r.peerLinks {
		if slices.Contains(pair[:], nodeName) {
			err = errors.Join(err, link.SetSettings(settings))
		}
	}
	return err
}
