package scheduler

import (
	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

var openItemsKey = model.Key{Kind: model.KindScheduler, Name: "open"}

func (s *schedulerCore) publishOpenItems() {
	if s.topology.FormatVersion >= format.V2 && s.state.IsListingDue() && !s.isDelayed(openItemsKey) {
		s.addDecision(openItemsKey).Add(model.OpenItemsStream(s.state.Realm), api.AnyVersion, model.TypeOpenItemsListed, s.state.ListOpenItems())
	}
}
