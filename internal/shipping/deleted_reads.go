package shipping

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/export"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/shipping/link"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/peercall"
	"github.com/kolvana/realmlog/internal/transport/mux"
)

// maxDeletedReadBytes bounds a request, and is what its response counts against the budget of the calling realm.
const maxDeletedReadBytes = 1 << 20

// callUplink implements machine.Config.CallUplink with the links of this node.
func (s *Shipper) callUplink(ctx context.Context, request []byte) (_ []byte, failures error) {
	for _, carried := range s.links.list() {
		if !canAnswer(carried, request) {
			continue
		}
		response, err := readDeleted(ctx, carried, request)
		if err == nil {
			return response, nil
		}
		failures = errors.Join(failures, err)
	}
	if failures == nil && s.links.isUplinkReopening() {
		return nil, peercall.MarkTransient(errors.New("the uplink is being opened"))
	}
	return nil, cmp.Or(failures, machine.ErrNoUplink)
}

// readDeleted has no timeout, because any count of reads may share a slow link. A silent link ends by itself, as does each request to the archive.
func readDeleted(ctx context.Context, carried *link.Link, request []byte) ([]byte, error) {
	if carried.IsSuspect() {
		return nil, peercall.MarkTransient(fmt.Errorf("realm %q is late in answering", carried.ID.Realm))
	}
	call := carried.ReadDeleted
	if machine.IsPermitRequest(request) {
		call = carried.RequestPermit
	}
	response, err := call(ctx, request, machine.MaxSegmentMessageBytes)
	if err != nil {
		return nil, peercall.MarkTransient(fmt.Errorf("realm %q is overloaded, or its link has ended: %w", carried.ID.Realm, err))
	}
	return peercall.DecodeResponse(response)
}

func canAnswer(carried *link.Link, request []byte) bool {
	if machine.IsPermitRequest(request) {
		return carried.ID.Dialed && carried.Format >= format.V3
	}
	return canSupplyDeleted(carried)
}

// canSupplyDeleted excludes a realm that would pass the request on, because two sites that dial each other would do so without end.
// A realm deletes only what an uplink of its own has archived, so it needs no such intermediary.
func canSupplyDeleted(carried *link.Link) bool {
	remote := carried.Advertisement()
	return carried.ID.Dialed && remote != nil && !remote.ReadsThroughUplink
}

func (s *Shipper) isUplinkCarrier(node string) bool {
	report := s.view.Load().FindReport(node)
	return report != nil && slices.ContainsFunc(report.Links, func(carried *plan.LinkReport) bool { return carried.Dialed })
}

// isFiltered reports whether the realm remote may read only a filtered copy of origin. It returns an error if it may read nothing.
func (h *linkHandler) isFiltered(remote, origin string) (bool, error) {
	source, _, err := h.resolveSource(remote, origin)
	if err == nil && source.NewFilter != nil {
		if filter := source.NewFilter(nil, event.Mark{}); filter != nil {
			_, err = filter.FindVerbatimEnd(h.store.ReadablePosition(origin))
		}
	}
	if errors.Is(err, export.ErrFilterRequired) {
		return true, nil
	}
	return false, err
}

// checkUnfilteredAccess returns an error unless the realm remote may read the unfiltered log of origin.
func (h *linkHandler) checkUnfilteredAccess(remote, origin string) error {
	isFiltered, err := h.isFiltered(remote, origin)
	if isFiltered {
		return fmt.Errorf("realm %q exports only a part of its log to realm %q, and %s", origin, remote, event.FilteredCopyMessage)
	}
	return err
}

func (h *linkHandler) ServeDeleted(carried *link.Link, stream *mux.Stream) {
	release := h.forwarder.tryReserve(carried.ID.Realm, maxDeletedReadBytes)
	if release == nil {
		return
	}
	defer release()
	peercall.AnswerCall(stream, maxDeletedReadBytes, func(request []byte) ([]byte, error) {
		if machine.IsPermitRequest(request) {
			return h.store.ServePermitRequest(carried.ID.Realm, request, func(origin string) (bool, error) { return h.isFiltered(carried.ID.Realm, origin) })
		}
		response, err := h.store.View().ServeUplinkRequest(request, func(origin string) error { return h.checkUnfilteredAccess(carried.ID.Realm, origin) })
		if machine.IsBlocked(err) {
			err = peercall.MarkTransient(err)
		}
		return response, err
	})
}

func (*copySearch) ServeDeleted(*link.Link, *mux.Stream) {}
