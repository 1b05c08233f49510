package mirroring

import (
	"context"
	"log/slog"
	"time"

	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/store"
	"github.com/kolvana/realmlog/internal/store/machine"
)

const (
	// minProposalInterval bounds the Raft entries that one node's watermarks add.
	minProposalInterval = 35 * time.Millisecond
	// In a large fleet all nodes propose at the multiples of sharedProposalInterval on the
	// realm clock, so that the leader can put their watermarks into one command.
	sharedProposalInterval = 50 * time.Millisecond
)

// proposeWatermarks commits the watermarks of the origins that this node is the proposer of.
func (s *Set) proposeWatermarks(ctx context.Context) {
	proposeBatches(ctx, s.config.ViewChanged, func() []store.Watermark {
		if s.config.LoadView().IsLargeFleet() {
			now := s.store.Consensus().Now()
			_ = notify.Sleep(ctx, now.Truncate(sharedProposalInterval).Add(sharedProposalInterval).Sub(now))
		}
		return s.chooseWatermarks()
	}, s.commitWatermarks)
}

// commitWatermarks lets the leader of a large fleet join watermarks with those of other nodes.
// If that fails, this node proposes them itself. A watermark that is committed twice is applied once.
func (s *Set) commitWatermarks(ctx context.Context, watermarks []store.Watermark) error {
	if s.config.LoadView().IsLargeFleet() && s.store.FormatVersion() >= format.V3 {
		command, err := s.store.View().PlanWatermarks(watermarks)
		if err == nil && s.config.CommitAtLeader(ctx, command) == nil {
			return nil
		}
	}
	return s.store.CommitWatermarks(ctx, watermarks)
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

// chooseFromCandidates returns the results of choose. A mirror with a result stays a candidate, because its proposal may fail.
func chooseFromCandidates[Item any](queue *notify.Queue[*Mirror], candidates []*Mirror, choose func(*Mirror) (Item, bool)) (batch []Item) {
	for _, mirror := range candidates {
		if item, found := choose(mirror); found {
			batch = append(batch, item)
			queue.Add(mirror)
		}
	}
	return batch
}

func (s *Set) chooseAcceptances() []machine.Acceptance {
	candidates := s.acceptanceCandidates.TakeAll()
	view := s.config.LoadView()
	return chooseFromCandidates(&s.acceptanceCandidates, candidates, func(mirror *Mirror) (machine.Acceptance, bool) {
		return mirror.ChooseAcceptance(view)
	})
}

func (s *Set) chooseWatermarks() []store.Watermark {
	// The view must be at least as new as the candidates.
	candidates := s.watermarkCandidates.TakeAll()
	view := s.config.LoadView()
	quorum := s.readQuorum(view.ListAnnouncedChanges())
	// No proposal is in flight, so all later ones follow this quorum.
	if s.membership.adoptChanges(quorum.Changing) {
		s.config.RequestStep()
	}
	return chooseFromCandidates(&s.watermarkCandidates, candidates, func(mirror *Mirror) (store.Watermark, bool) {
		return mirror.ChooseWatermark(view, quorum)
	})
}

func (s *Set) readQuorum(changing []string) plan.Quorum {
	status := s.store.Consensus().Status()
	return plan.NewQuorum(status.Members, status.Epochs, changing)
}
