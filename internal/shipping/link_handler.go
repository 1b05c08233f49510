package shipping

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/background"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/log/transfer"
	"github.com/kolvana/realmlog/internal/priority"
	"github.com/kolvana/realmlog/internal/shipping/link"
	"github.com/kolvana/realmlog/internal/shipping/mirroring"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/shipping/replica"
	"github.com/kolvana/realmlog/internal/store"
	"github.com/kolvana/realmlog/internal/store/peercall"
	"github.com/kolvana/realmlog/internal/transport/mux"
)

const (
	// Each batch of a live tail costs a sync on every receiving node. The log of an
	// accepting realm goes to the whole fleet, so it is batched for longer.
	uploadTailDelay   = 120 * time.Millisecond
	downloadTailDelay = 250 * time.Millisecond
	// relayedContactResolution limits what the contact times of idle relayed origins cost on a link.
	relayedContactResolution = 15 * time.Second
	generationCheckInterval  = time.Second
)

// linkHandler implements link.Handler for one link.
type linkHandler struct {
	*Shipper
	// ctx outlives the link, for the dials that replace it.
	ctx         context.Context
	incarnation string
	// relayedContacts is what Advertise last returned, at relayedAt.
	relayedContacts []plan.Contact
	relayedAt       time.Time
	// advertised is nil unless the link has a priorityReceiver.
	advertised    chan struct{}
	priorityShare priority.Share
	fenceWarning  sync.Once
	clock         linkClock
}

func (h *linkHandler) Advertise(carried *link.Link) plan.Advertisement {
	if h.incarnation == "" {
		if lineage, _ := h.store.Lineage(h.config.Realm); len(lineage) > 0 {
			h.incarnation = lineage[len(lineage)-1].ID
		}
	}
	advertisement := h.describeLink(carried).BuildAdvertisement(h.store, &h.policy, h.view.Load())
	advertisement.Incarnation, advertisement.ReadsThroughUplink = h.incarnation, h.store.View().ReadsThroughUplink()
	// A realm of format version 2 would take the mark for a permit to delete.
	if origin, _ := h.store.Origin(carried.ID.Realm); advertisement.Confirmed > 0 && carried.Format >= format.V3 {
		advertisement.Archived = h.store.View().ArchivedLog(origin.LogName()).Mark
	}
	if advertisement.MirrorEnd > 0 && h.policy.IsUpstream(carried.ID.Realm) {
		// After another error, resolveSource fails too.
		advertisement.IsMirrorFiltered = api.CodeOf(h.store.View().CheckRestorable(carried.ID.Realm)) == api.CodeFailedPrecondition
	}
	advertisement.RelayedMirrors = h.listReturnableMirrors(carried, &advertisement)
	var contacts []plan.Contact
	for _, relayed := range advertisement.Offers[1:] {
		if contact, found := h.status.findOriginContact(relayed.Origin); found {
			contacts = append(contacts, contact)
		}
	}
	if time.Since(h.relayedAt) >= relayedContactResolution || h.policy.IsOwnStandby(carried.ID.Realm) || !slices.EqualFunc(contacts, h.relayedContacts, func(a, b plan.Contact) bool { return a.End == b.End }) {
		h.relayedContacts, h.relayedAt = contacts, time.Now()
	}
	advertisement.Contacts = h.relayedContacts
	if h.view.Load().IsLargeFleet() && !carried.ID.Dialed && carried.Format >= format.V3 {
		advertisement.Interval = plan.ReportInterval
	}
	advertisement.IsStandbyLinked = h.isStandbyLinked()
	if advertisement.HasQuorum {
		advertisement.Clock = h.advertiseClock()
	}
	return advertisement
}

func (h *linkHandler) HandleChange(carried *link.Link) {
	h.mirrors.AddOrigin(carried.ID.Realm)
	h.addOfferedOrigins(carried)
	h.recordContact(carried)
	notify.Signal(h.advertised)
	h.observeClock(carried)
	if h.isFenced(carried) {
		h.fenceWarning.Do(func() {
			slog.Warn("cannot copy a mirror over this link", "origin", carried.ID.Realm, "remote_node", carried.Remote.Node, "error", mirroring.ErrFenced)
		})
	}
	h.mirrors.MarkOrigin(carried.ID.Realm)
}

// addOfferedOrigins starts the mirrors that plan.AllOrigins selects.
func (h *linkHandler) addOfferedOrigins(carried *link.Link) {
	if advertisement := carried.Advertisement(); advertisement != nil && carried.ID.Dialed {
		for _, offer := range advertisement.Offers {
			if h.policy.MayShip(carried.ID.Realm, offer.Origin) {
				h.mirrors.AddOrigin(offer.Origin)
			}
		}
	}
}

func (h *linkHandler) HandleMove(carried *link.Link, node string) {
	uplink := h.policy.FindUplink(carried.ID.Realm)
	for _, address := range h.links.findAddressBook(uplink.Realm).TakeMoveAddresses(node, slices.Concat(h.links.shipper.findUplinkAddresses(uplink))) {
		h.tasks.Go(func() {
			h.links.dialLink(h.ctx, dialRequest{uplink: uplink, address: address, replaced: carried, node: node})
		})
	}
}

func (h *linkHandler) ServeForward(ctx context.Context, carried *link.Link, stream *mux.Stream) {
	h.forwarder.serveRealm(ctx, carried.ID.Realm, stream)
}

func (h *linkHandler) ServeTransfer(ctx context.Context, carried *link.Link, stream *mux.Stream) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// A promotion loses what the standby lacks of the own log, so that transfer precedes those of the mirrors.
	var isCritical atomic.Bool
	selectClass := func() background.Class {
		if isCritical.Load() {
			return background.CriticalTransfer
		}
		return background.CatchUp
	}
	options := transfer.ServeOptions{TailDelay: downloadTailDelay, Pace: func(ctx context.Context, byteCount int) error {
		return h.store.Scheduler().Pace(ctx, selectClass(), byteCount)
	}}
	options.Schedule = func(step func() (int, error)) error { return h.store.Scheduler().Run(ctx, selectClass(), step) }
	options.ScheduleScan = func(step func() (int, error)) error { return h.store.Scheduler().Run(ctx, background.ExportScan, step) }
	if carried.ID.Dialed {
		options.TailDelay = uploadTailDelay
	}
	err := transfer.Serve(ctx, stream, func(origin string) (transfer.Source, error) {
		isCritical.Store(origin == h.config.Realm && h.policy.IsOwnStandby(carried.ID.Realm))
		if origin != h.config.Realm {
			go h.cancelOnNewGeneration(ctx, replica.ReadOrigin(h.store, origin), cancel)
		}
		source, lineage, err := h.resolveSource(carried.ID.Realm, origin)
		return source, errors.Join(err, mirroring.WriteLineage(stream, lineage))
	}, options)
	slog.Debug("transfer to another realm ended", "remote_realm", carried.ID.Realm, "error", err)
}

func (h *linkHandler) resolveSource(remote, origin string) (source transfer.Source, lineage store.Lineage, err error) {
	// A realm that is being restored reads its own log, and those that it has relayed.
	isReturned := origin == remote || h.policy.MayShip(remote, origin)
	if !isReturned && !h.policy.MayRead(remote, origin) {
		return source, nil, fmt.Errorf("the relays of realm %q do not allow realm %q to read %.80q", h.config.Realm, remote, origin)
	}
	if _, found := h.store.Origin(origin); !found && origin != h.config.Realm {
		return source, nil, fmt.Errorf("realm %q has no mirror of %.80q", h.config.Realm, origin)
	}
	if !h.store.Consensus().Status().Confirmed {
		return source, nil, peercall.MarkTransient(fmt.Errorf("node %q is recovering", h.config.Node))
	}
	source, err = h.store.Source(origin)
	if err == nil && (origin == remote || !h.policy.MayRead(remote, origin)) {
		err = h.store.View().CheckRestorable(origin)
	} else if err == nil {
		err = h.restrictSource(&source, origin, remote)
	}
	if err == nil {
		lineage, err = h.store.Lineage(origin)
	}
	return source, lineage, err
}

// cancelOnNewGeneration ends the relay of a mirror that has been replaced and would never grow again.
func (h *linkHandler) cancelOnNewGeneration(ctx context.Context, origin store.Origin, cancel context.CancelFunc) {
	for notify.Sleep(ctx, generationCheckInterval) == nil {
		if replica.ReadOrigin(h.store, origin.Realm).Generation != origin.Generation {
			cancel()
		}
	}
}
