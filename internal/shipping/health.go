package shipping

import (
	"bytes"
	"context"
	"encoding/json"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/shipping/health"
	"github.com/kolvana/realmlog/internal/shipping/link"
	"github.com/kolvana/realmlog/internal/transport/mux"
)

const healthInterval = 2 * time.Second

// HealthSource measures the local realm.
type HealthSource interface {
	// MeasureNode returns the fields of this node after Serving.
	MeasureNode() api.NodeHealth
	// MeasureRealm returns the fields after Nodes.
	MeasureRealm(ctx context.Context) api.RealmHealth
}

// peerHealth is what a node knows first-hand. It is the JSON answer to a peer's kindHealth.
type peerHealth struct {
	Node api.NodeHealth `json:"node"`
	// Realms has the reports that arrived over the node's links.
	Realms map[string]*api.RealmHealth `json:"realms,omitempty"`
}

// healthExchange carries each realm's health over its uplinks, outside the log, so that it
// also arrives from a realm that cannot append. Only changes are sent, which keeps a link idle.
type healthExchange struct {
	*Shipper
	// answers has the last peerHealth of each reachable node, including this one.
	answers atomic.Pointer[map[string]peerHealth]
	// sent has the report that the other end of each dialed link has confirmed.
	sent map[*link.Link][]byte
}

func (h *healthExchange) run(ctx context.Context) {
	for {
		select {
		case <-notify.AfterTick(healthInterval):
		case <-ctx.Done():
			return
		}
		uplinks := slices.DeleteFunc(slices.Clone(h.links.list()), func(carried *link.Link) bool { return !carried.ID.Dialed || carried.Format < format.V2 })
		if len(uplinks) > 0 || h.config.AcceptsLinks {
			h.askPeers(ctx)
		}
		if len(uplinks) > 0 {
			h.sendReport(ctx, uplinks)
		}
	}
}

func (h *healthExchange) buildAnswer() peerHealth {
	answer := peerHealth{Node: h.config.Health.MeasureNode(), Realms: map[string]*api.RealmHealth{}}
	for realm, connected := range h.view.Load().MapConnectedLinks() {
		if carried := h.links.findLink(connected.LinkID); carried != nil && carried.Health() != nil {
			answer.Realms[realm] = carried.Health()
		}
	}
	return answer
}

func (h *healthExchange) servePeer(_ context.Context, stream *mux.Stream) {
	if message, err := json.Marshal(h.buildAnswer()); err == nil {
		_ = stream.WriteMessage(message)
	}
}

func (h *healthExchange) askPeers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, healthInterval)
	defer cancel()
	reports := h.view.Load().Reports
	results := make([]peerHealth, len(reports))
	var calls sync.WaitGroup
	for index, report := range reports {
		calls.Go(func() {
			if report.Node == h.config.Node {
				results[index] = h.buildAnswer()
			} else if message, err := h.peers.callPeer(ctx, report.Node, kindHealth, nil, maxGossipBytes); err == nil {
				_ = json.Unmarshal(message, &results[index])
			}
		})
	}
	calls.Wait()
	answers := make(map[string]peerHealth, len(reports))
	for index, report := range reports {
		answers[report.Node] = results[index]
	}
	h.answers.Store(&answers)
}

func (h *healthExchange) sendReport(ctx context.Context, uplinks []*link.Link) {
	report, members := h.config.Health.MeasureRealm(ctx), h.store.Status().Members
	h.SetReachability(members)
	for _, member := range members {
		node := (*h.answers.Load())[member.Name].Node
		node.Name, node.Learner, node.Reachable, node.Serving = member.Name, member.Learner, member.Reachable, member.Serving
		report.Nodes = append(report.Nodes, node)
	}
	message, err := json.Marshal(report)
	if err != nil {
		return
	}
	sent := map[*link.Link][]byte{}
	for _, carried := range uplinks {
		if bytes.Equal(h.sent[carried], message) || carried.SendHealth(ctx, message) == nil {
			sent[carried] = message
		}
	}
	h.sent = sent
}

// setHealth fills in the Health of mirrors.
func (h *healthExchange) setHealth(mirrors []api.MirrorStatus) {
	connected, answers := h.view.Load().MapConnectedLinks(), h.answers.Load()
	for index := range mirrors {
		mirror := &mirrors[index]
		mirror.Health = health.NewUnknown()
		if carried, found := connected[mirror.Realm]; found && answers != nil {
			if report := (*answers)[carried.Node].Realms[mirror.Realm]; report != nil {
				mirror.Health = health.Evaluate(*report, h.readRealmClock())
			}
		}
	}
}
