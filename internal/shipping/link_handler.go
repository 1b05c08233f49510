package shipping

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/background"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/log/history"
	"github.com/kolvana/realmlog/internal/log/transfer"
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
	fenceWarning    sync.Once
	clock           linkClock
}

func (h *linkHandler) Advertise(carried *link.Link) plan.Advertisement {
	if h.incarnation == "" {
		if lineage, _ := h.store.Lineage(h.config.Realm); len(lineage) > 0 {
			h.incarnation = lineage[len(lineage)-1].ID
		}
	}
	advertisement := h.describeLink(carried).BuildAdvertisement(h.store, &h.policy, h.view.Load())
	advertisement.Incarnation, advertisement.ReadsThroughUplink = h.incarnation, h.store.View().ReadsThroughUplink()
	if origin, _ := h.store.Origin(carried.ID.Realm); advertisement.Confirmed > 0 {
		advertisement.Archived = h.store.View().ArchivedLog(origin.LogName()).Mark
	}
	if !carried.ID.Dialed {
		for index := range advertisement.Offers {
			offer := &advertisement.Offers[index]
			offer.Archived = h.store.FindArchivedPrefix(offer.Origin, history.DeriveID(h.incarnation))
		}
	}
	if advertisement.MirrorEnd > 0 && h.policy.IsUpstream(carried.ID.Realm) {
		// After another error, resolveSource fails too.
		advertisement.IsMirrorFiltered = api.CodeOf(h.store.View().CheckRestorable(carried.ID.Realm)) == api.CodeFailedPrecondition
	}
	var contacts []plan.Contact
	for _, relayed := range advertisement.Offers[1:] {
		if contact, found := h.status.findOriginContact(relayed.Origin); found {
			contacts = append(contacts, contact)
		}
	}
	if time.Since(h.relayedAt) >= relayedContactResolution || !slices.EqualFunc(contacts, h.relayedContacts, func(a, b plan.Contact) bool { return a.End == b.End }) {
		h.relayedContacts, h.relayedAt = contacts, time.Now()
	}
	advertisement.Contacts = h.relayedContacts
	if advertisement.HasQuorum {
		advertisement.Clock = h.advertiseClock()
	}
	return advertisement
}

func (h *linkHandler) HandleChange(carried *link.Link) {
	h.mirrors.AddOrigin(carried.ID.Realm)
	h.recordContact(carried)
	h.observeClock(carried)
	if h.isFenced(carried) {
		h.fenceWarning.Do(func() {
			slog.Warn("cannot copy a mirror over this link", "origin", carried.ID.Realm, "remote_node", carried.Remote.Node, "error", mirroring.ErrFenced)
		})
	}
	h.requestStep()
}

func (h *linkHandler) HandleMove(carried *link.Link, node string) {
	uplink := h.policy.FindUplink(carried.ID.Realm)
	// The configuration does not say which address is that of node. The others fail their handshake.
	for _, address := range uplink.Addresses {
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
	options := transfer.ServeOptions{TailDelay: downloadTailDelay, Pace: func(ctx context.Context, byteCount int) error {
		return h.store.Scheduler().Pace(ctx, background.CatchUp, byteCount)
	}}
	options.Schedule = func(step func() (int, error)) error { return h.store.Scheduler().Run(ctx, background.CatchUp, step) }
	if carried.ID.Dialed {
		options.TailDelay = uploadTailDelay
	}
	err := transfer.Serve(ctx, stream, func(origin string) (transfer.Source, error) {
		if origin != h.config.Realm {
			go h.cancelOnNewGeneration(ctx, replica.ReadOrigin(h.store, origin), cancel)
		}
		source, lineage, err := h.resolveSource(carried.ID.Realm, origin)
		return source, errors.Join(err, mirroring.WriteLineage(stream, lineage))
	}, options)
	slog.Debug("transfer to another realm ended", "remote_realm", carried.ID.Realm, "error", err)
}

func (h *linkHandler) resolveSource(remote, origin string) (source transfer.Source, lineage store.Lineage, err error) {
	// A realm that is being restored reads its own log.
	if origin != remote && !h.policy.MayRead(remote, origin) {
		return source, nil, fmt.Errorf("the relays of realm %q do not allow realm %q to read %.80q", h.config.Realm, remote, origin)
	}
	if _, found := h.store.Origin(origin); !found && origin != h.config.Realm {
		return source, nil, fmt.Errorf("realm %q has no mirror of %.80q", h.config.Realm, origin)
	}
	if !h.store.Consensus().Status().Confirmed {
		return source, nil, peercall.MarkTransient(fmt.Errorf("node %q is recovering", h.config.Node))
	}
	source, err = h.store.Source(origin)
	if err == nil && origin == remote {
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
