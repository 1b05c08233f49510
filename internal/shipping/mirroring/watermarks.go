package mirroring

import (
	"context"
	"log/slog"
	"time"

	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/store"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// minProposalInterval bounds the Raft entries that one node's watermarks add.
const minProposalInterval = 35 * time.Millisecond

// proposeWatermarks commits the watermarks of the origins that this node is the proposer of.
func (s *Set) proposeWatermarks(ctx context.Context) {
	proposeBatches(ctx, s.config.ViewChanged, s.chooseWatermarks, s.store.CommitWatermarks)
}

// proposeAcceptances commits the histories of the links from which this node continues a mirror.
func (s *Set) proposeAcceptances(ctx context.Context) {
	proposeBatches(ctx, s.config.ViewChanged, s.chooseAcceptances, s.store.CommitAcceptances)
}

// proposeBatches commits the results of choose, one batch at a time.
func proposeBatches[Item any](ctx context.Context, viewChanged *notify.Broadcaster, choose func() []Item, commit func(context.Context, []Item) error) {
	var batch []Item
	for viewChanged.WaitUntil(ctx, func() bool { batch = choose(); return len(batch) > 0 }) == nil {
		start := time.Now()
		if err := commit(ctx, batch); err != nil {
			slog.Debug("changes of mirrors were not committed", "error", err)
		}
		if notify.Sleep(ctx, minProposalInterval-time.Since(start)) != nil {
			return
		}
	}
}

func (s *Set) chooseAcceptances() (batch []machine.Acceptance) {
	view := s.config.LoadView()
	for _, mirror := range s.List() {
		if acceptance, found := mirror.ChooseAcceptance(view); found {
			batch = append(batch, acceptance)
		}
	}
	return batch
}

func (s *Set) chooseWatermarks() (batch []store.Watermark) {
	view := s.config.LoadView()
	quorum := s.readQuorum(view.ListAnnouncedChanges())
	// No proposal is in flight, so all later ones follow this quorum.
	if s.membership.adoptChanges(quorum.Changing) {
		s.config.RequestStep()
	}
	for _, mirror := range s.List() {
		if watermark, found := mirror.ChooseWatermark(view, quorum); found {
			batch = append(batch, watermark)
		}
	}
	return batch
}

func (s *Set) readQuorum(changing []string) plan.Quorum {
	status := s.store.Consensus().Status()
	return plan.NewQuorum(status.Members, status.Epochs, changing)
}
