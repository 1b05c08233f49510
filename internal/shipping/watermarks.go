package shipping

import (
	"context"
	"log/slog"
	"time"

	"github.com/kolvana/realmlog/internal/notify"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/store"
)

// minProposalInterval bounds the Raft entries that one node's watermarks add.
const minProposalInterval = 35 * time.Millisecond

// proposeWatermarks commits, one batch at a time, the watermarks of the origins that this node is the proposer of.
func (s *Shipper) proposeWatermarks(ctx context.Context) {
	var batch []store.Watermark
	for s.viewChanged.WaitUntil(ctx, func() bool { batch = s.chooseWatermarks(); return len(batch) > 0 }) == nil {
		start := time.Now()
		if err := s.store.CommitWatermarks(ctx, batch); err != nil {
			slog.Debug("watermarks were not committed", "error", err)
		}
		if notify.Sleep(ctx, minProposalInterval-time.Since(start)) != nil {
			return
		}
	}
}

func (s *Shipper) chooseWatermarks() (batch []store.Watermark) {
	view := s.view.Load()
	quorum := s.readQuorum(view.ListRemovals())
	// No proposal is in flight, so all later ones follow this quorum.
	if s.membership.setExcluded(quorum.Excluded) {
		s.requestStep()
	}
	for _, mirror := range s.mirrors.list() {
		if watermark, found := mirror.ChooseWatermark(view, quorum); found {
			batch = append(batch, watermark)
		}
	}
	return batch
}

func (s *Shipper) readQuorum(excluded []string) plan.Quorum {
	status := s.store.Consensus().Status()
	return plan.NewQuorum(status.Members, status.Epochs, excluded)
}
