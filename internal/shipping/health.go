package shipping

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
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

const (
	healthInterval = 2 * time.Second
	// maxTransferProblems keeps a report within the size that a link accepts.
	maxTransferProblems = 4
	lostEventsMessage   = "retention has stopped, because the archive has lost events that this site still has; copy the old segments back, or back up the site and create accept-loss at archive.url"
)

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
	// TransferErrors has, by origin, the result of replica.Mirror.FindLinkFailure.
	TransferErrors map[string]string `json:"transfer_errors,omitempty"`
	// KeepsLostEvents is the result of store.Store.KeepsLostEvents.
	KeepsLostEvents bool `json:"keeps_lost_events,omitempty"`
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
	answer := peerHealth{Node: h.config.Health.MeasureNode(), Realms: map[string]*api.RealmHealth{}, TransferErrors: map[string]string{}}
	answer.KeepsLostEvents = h.store.KeepsLostEvents()
	for _, mirror := range h.mirrors.List() {
		if err := mirror.FindLinkFailure(time.Now(), h.view.Load()); err != nil {
			answer.TransferErrors[mirror.Origin] = fmt.Sprintf("%.400v", err)
		}
	}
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
	report.Problems = h.listTransferProblems(*h.answers.Load(), func(string) bool { return true })
	if slices.ContainsFunc(members, func(member api.Member) bool { return (*h.answers.Load())[member.Name].KeepsLostEvents }) {
		report.Problems = append(report.Problems, api.HealthProblem{Kind: health.RetentionBlocked, Message: lostEventsMessage})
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

// listTransferProblems describes the first origins that isSelected accepts and that a node of this realm cannot copy.
func (h *healthExchange) listTransferProblems(answers map[string]peerHealth, isSelected func(origin string) bool) (problems []api.HealthProblem) {
	causes := map[string]string{}
	for _, answer := range answers {
		for origin, cause := range answer.TransferErrors {
			if isSelected(origin) {
				causes[origin] = max(causes[origin], cause)
			}
		}
	}
	for _, origin := range slices.Sorted(maps.Keys(causes))[:min(len(causes), maxTransferProblems)] {
		message := fmt.Sprintf("%s cannot copy the log of %s: %s", h.config.Realm, origin, causes[origin])
		problems = append(problems, api.HealthProblem{Kind: health.TransferFailing, Message: message})
	}
	return problems
}

// setHealth fills in the Health of mirrors.
func (h *healthExchange) setHealth(mirrors []api.MirrorStatus) {
	connected, answers := h.view.Load().MapConnectedLinks(), h.answers.Load()
	for index := range mirrors {
		mirror := &mirrors[index]
		mirror.Health = health.NewUnknown()
		if carried, found := connected[mirror.Realm]; found && answers != nil {
			if report := (*answers)[carried.Node].Realms[mirror.Realm]; report != nil {
				combined := *report
				combined.Problems = slices.Concat(h.listTransferProblems(*answers, func(origin string) bool { return origin == mirror.Realm }), report.Problems)
				mirror.Health = health.Evaluate(combined, h.readRealmClock())
			}
		}
	}
}
