package fleet

import (
	"slices"

	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
)

// ListPeerLinks returns the links on which the named node dials its peers or is dialed by them.
func (r *Realm) ListPeerLinks(nodeName string) (links []*linkproxy.Link) {
	for pair, link := range r.peerLinks {
		if slices.Contains(pair[:], nodeName) {
			links = append(links, link)
		}
	}
	return links
}
