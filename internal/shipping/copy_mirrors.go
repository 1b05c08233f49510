package shipping

import (
	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/log/transfer"
	"github.com/kolvana/realmlog/internal/shipping/link"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/store/restoreplan"
)

// listReturnableMirrors returns the unfiltered mirrors and fork archives that the other end has relayed to this realm, if it may be being restored.
func (h *linkHandler) listReturnableMirrors(carried *link.Link, advertisement *plan.Advertisement) (mirrors []plan.MirrorEnd) {
	remote := carried.ID.Realm
	if h.policy.FindUplink(remote) == nil || advertisement.MirrorEnd == 0 || carried.Format < format.V3 {
		return nil
	}
	view := h.store.View()
	for _, history := range view.Histories() {
		isRelayed := h.policy.MayShip(remote, history.Realm)
		// Such an origin has been removed from the configuration, as after its closure.
		wasRelayed := !h.config.AcceptsLinks && !h.policy.IsUpstream(history.Realm)
		if history.Realm == remote || history.Watermark.Position == 0 || !isRelayed && !wasRelayed {
			continue
		}
		// After another error the transfer fails too, which refuses the restore.
		if h.policy.IsStandbyCopy(history.Realm) || api.CodeOf(view.CheckRestorable(history.Name)) != api.CodeFailedPrecondition {
			mirrors = append(mirrors, plan.MirrorEnd{Name: history.Name, Origin: history.Realm, End: history.Watermark, IsServed: isRelayed && !history.IsArchive()})
		}
	}
	return mirrors
}

// listAdvertisedMirrors allows for format version 2, which names only the origins that it requests, without their ends.
func listAdvertisedMirrors(carried *link.Link, advertisement *plan.Advertisement) (mirrors []plan.MirrorEnd) {
	if carried.Format >= format.V3 || carried.ID.Dialed {
		return advertisement.RelayedMirrors
	}
	for _, origin := range carried.Mirrors {
		mirrors = append(mirrors, plan.MirrorEnd{Name: origin, Origin: origin})
	}
	return mirrors
}

// listLinkedMirrors returns every log of a third realm that the realms of sources have advertised.
func (c *copySearch) listLinkedMirrors(sources map[string]*advertisedCopy) (mirrors []restoreplan.LinkedMirror) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for holder, source := range sources {
		for _, advertised := range source.mirrorEnds {
			if advertised.Origin == holder || advertised.Origin == c.shipper.config.Realm {
				continue
			}
			mirrors = append(mirrors, restoreplan.LinkedMirror{
				Log:    restoreplan.Log{Name: advertised.Name, Realm: advertised.Origin, End: advertised.End},
				Holder: holder, IsStandby: !source.isFiltered, Obstacle: c.findTransferObstacle(holder, advertised),
				IsOriginLinked: sources[advertised.Origin] != nil,
				Fetch: func(sink transfer.Sink) error {
					return c.fetchLog(advertised.Name, advertised.End.Position, sink, source)
				},
				CheckAnchor: func(anchor event.Mark) error {
					return c.fetchLog(advertised.Name, advertised.End.Position, anchorSink{anchor}, source)
				},
			})
		}
	}
	return mirrors
}

// findTransferObstacle returns why mirror cannot be taken from holder over a link, or "".
func (c *copySearch) findTransferObstacle(holder string, mirror plan.MirrorEnd) string {
	switch {
	case mirror.End.Position == 0:
		return "its release cannot send that until it is upgraded"
	case !mirror.IsServed:
		return "only `restore --from-mirror` with that realm takes a fork archive, or a mirror that its `uplinks` no longer name"
	case !c.shipper.policy.MayRead(holder, mirror.Origin):
		return "the `relays` of this node do not allow it that realm"
	}
	return ""
}
