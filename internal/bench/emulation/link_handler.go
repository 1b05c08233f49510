package emulation

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/export"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/transfer"
	"github.com/kolvana/realmlog/internal/shipping/link"
	"github.com/kolvana/realmlog/internal/shipping/mirroring"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/transport"
	"github.com/kolvana/realmlog/internal/transport/mux"
)

// The timing of a real node.
const (
	uploadTailDelay         = 120 * time.Millisecond
	advertisedClockInterval = 15 * time.Second
	firstHealthDelay        = 2 * time.Second
)

const (
	// healthInterval assumes that a report changes this often, which the free disk space of a real site rarely makes it do.
	healthInterval    = time.Minute
	fetchRetryDelay   = 500 * time.Millisecond
	reportedDiskBytes = 100 << 30
)

// linkHandler implements link.Handler for one link.
type linkHandler struct {
	*uplink
	node    *transport.Endpoint
	carried *link.Link
	// previous, unless it is nil, is retired once carried has opened or ended.
	previous *link.Link
	// ctx outlives the link, for the dials that replace it.
	ctx         context.Context
	opened      chan struct{}
	markOpened  sync.Once
	clockReadAt time.Time
}

func (h *linkHandler) runLink(ctx context.Context) {
	h.ctx = ctx
	linkContext, cancel := context.WithCancel(ctx)
	defer cancel()
	h.tasks.Go(func() {
		select {
		case <-h.opened:
			h.tasks.Go(func() { h.sendHealthReports(linkContext) })
		case <-linkContext.Done():
		}
		if h.previous != nil {
			h.previous.Retire()
			h.previous = nil
		}
		h.mirrorHQ(linkContext)
	})
	// After any failure the dialers open another link.
	_ = h.carried.Run(linkContext, h)
}

func (h *linkHandler) Advertise(*link.Link) plan.Advertisement {
	if time.Since(h.clockReadAt) >= advertisedClockInterval {
		h.clockReadAt = time.Now()
	}
	return plan.Advertisement{
		HasQuorum: true, Incarnation: h.incarnation.ID, Confirmed: h.mirror.End(), Clock: h.clockReadAt,
		Offers: []plan.Offer{{Origin: h.realm, End: h.log.End(), Distance: 1}},
	}
}

func (h *linkHandler) HandleChange(carried *link.Link) {
	if advertisement := carried.Advertisement(); advertisement != nil && !carried.IsRetired() {
		h.updateProgress(func(progress *Progress) {
			progress.Confirmed = max(progress.Confirmed, advertisement.Confirmed)
			h.markOpened.Do(func() {
				if progress.LinkCount == 0 {
					progress.ConnectedAt = time.Now()
				}
				progress.LinkCount++
				progress.RemoteNode = carried.Remote.Node
				close(h.opened)
			})
		})
	}
	h.linksChanged.Broadcast()
}

func (h *linkHandler) HandleMove(carried *link.Link, node string) {
	for _, address := range h.addresses.TakeMoveAddresses(node, h.host.HQAddresses) {
		h.tasks.Go(func() { h.dialLink(h.ctx, h.node, address, node, carried) })
	}
}

// ServeForward and ServeDeleted close the stream without an answer, because the site takes no requests.
func (*linkHandler) ServeForward(context.Context, *link.Link, *mux.Stream) {}

func (*linkHandler) ServeDeleted(*link.Link, *mux.Stream) {}

func (h *linkHandler) ServeTransfer(ctx context.Context, _ *link.Link, stream *mux.Stream) {
	h.updateProgress(func(progress *Progress) { progress.TransferCount++ })
	resolveSource := func(origin string) (transfer.Source, error) {
		err := mirroring.WriteLineage(stream, machine.Lineage{h.incarnation})
		if origin != h.realm {
			err = fmt.Errorf("realm %q has no mirror of %.80q", h.realm, origin)
		}
		return transfer.Source{Log: h.log}, err
	}
	recordBlock := func(context.Context, int) error {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.progress.SentAt = time.Now()
		return nil
	}
	// After any failure headquarters requests another transfer.
	_ = transfer.Serve(ctx, stream, resolveSource, transfer.ServeOptions{TailDelay: uploadTailDelay, Pace: recordBlock})
}

// mirrorHQ copies what headquarters exports to the site, until ctx ends or the link is retired.
func (h *linkHandler) mirrorHQ(ctx context.Context) {
	h.mirrorMutex.Lock()
	defer h.mirrorMutex.Unlock()
	for ctx.Err() == nil && !h.carried.IsRetired() {
		_ = h.fetchExports(ctx) // A lasting failure shows in Progress.MirrorEnd.
		_ = notify.Sleep(ctx, fetchRetryDelay)
	}
}

func (h *linkHandler) fetchExports(ctx context.Context) error {
	filtered := export.NewLog(fleet.HQ, h.mirror)
	subscriber, err := filtered.DescribeSubscriber(h.incarnation.HistoryID().String(), h.mirror.End())
	if err != nil {
		return err
	}
	subscriber.IsCurrent = true
	options := transfer.FetchOptions{
		VerifyChain: true, MaxPackedShare: transfer.FullShare, ReadTail: h.mirror.Tail, MaxWindowBytes: mirroring.MaxWindowBytes,
		Subscriber: subscriber, FilteredSink: filtered,
	}
	if h.carried.Format >= format.V3 {
		options.Codec = eventlog.LinkCodec
		options.PartialBlock = new(transfer.PartialBlock)
	}
	stream, err := h.carried.OpenTransfer()
	if err != nil {
		return err
	}
	return transfer.Fetch(ctx, &mirroring.LineageConn{ReadWriteCloser: stream}, fleet.HQ, h.mirror, options)
}

func (h *linkHandler) sendHealthReports(ctx context.Context) {
	report := api.RealmHealth{Builds: api.BuildHealth{ReadyWorkers: 1}}
	for _, node := range h.nodes {
		report.Nodes = append(report.Nodes, api.NodeHealth{Name: node.Local.Node, Reachable: true, Serving: true, Release: "emulated", DiskFreeBytes: reportedDiskBytes})
	}
	message, _ := json.Marshal(report) // Strings and integers always encode.
	for delay := firstHealthDelay; notify.Sleep(ctx, delay) == nil; delay = healthInterval {
		_ = h.carried.SendHealth(ctx, message)
	}
}
