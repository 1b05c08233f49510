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
	"github.com/kolvana/realmlog/internal/shipping/health"
	"github.com/kolvana/realmlog/internal/shipping/link"
	"github.com/kolvana/realmlog/internal/transport/mux"
)

const (
	healthInterval    = 2 * time.Second
	maxMeasurementAge = healthInterval / 8
	maxRevisionBytes  = 256
	// maxTransferProblems keeps a report within the size that a link accepts.
	maxTransferProblems = 4
	noPermitMessage     = "retention has stopped, because no archive confirms that it has the oldest events; `realmlog status` at the leader of this site has the cause"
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
	// ReportChanges has the reports that arrived over the node's links.
	health.ReportChanges
	// TransferErrors has, by origin, the result of replica.Mirror.FindLinkFailure.
	TransferErrors map[string]string `json:"transfer_errors,omitempty"`
	// LacksPermit is the result of store.Store.LacksPermit.
	LacksPermit bool `json:"lacks_permit,omitempty"`
}

// healthExchange carries each realm's health over its uplinks, outside the log, so that it
// also arrives from a realm that cannot append. Only changes are sent, which keeps a link idle.
type healthExchange struct {
	*Shipper
	// answers has the last peerHealth of each reachable node, including this one.
	answers atomic.Pointer[map[string]peerHealth]
	// sent has the report that the other end of each dialed link has confirmed.
	sent map[*link.Link][]byte

	// mutex guards the following fields. The peers ask at about the same time, and share one measurement.
	mutex      sync.Mutex
	measured   peerHealth
	measuredAt time.Time
	reports    health.ReportTable
}

func (h *healthExchange) run(ctx context.Context) {
	for {
		select {
		case <-notify.AfterTick(healthInterval):
		case <-ctx.Done():
			return
		}
		uplinks := slices.DeleteFunc(slices.Clone(h.links.list()), func(carried *link.Link) bool { return !carried.ID.Dialed })
		if len(uplinks) > 0 || h.config.AcceptsLinks {
			h.answers.Store(new(h.collectAnswers(ctx)))
		}
		if len(uplinks) > 0 {
			h.sendReport(ctx, uplinks)
		}
	}
}

// buildAnswer omits the reports that a peer with revision known has.
func (h *healthExchange) buildAnswer(known health.Revision) peerHealth {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if time.Since(h.measuredAt) > maxMeasurementAge {
		h.measured = h.measureNode()
		h.reports.Replace(h.listLinkReports())
		h.measuredAt = time.Now()
	}
	answer := h.measured
	answer.ReportChanges = h.reports.ListChanges(known)
	return answer
}

func (h *healthExchange) measureNode() peerHealth {
	answer := peerHealth{Node: h.config.Health.MeasureNode(), TransferErrors: map[string]string{}, LacksPermit: h.store.LacksPermit()}
	now, view := time.Now(), h.view.Load()
	for _, mirror := range h.mirrors.List() {
		if err := mirror.FindLinkFailure(now, view); err != nil {
			answer.TransferErrors[mirror.Origin] = fmt.Sprintf("%.400v", err)
		}
	}
	return answer
}

func (h *healthExchange) listLinkReports() map[string]*api.RealmHealth {
	reports := map[string]*api.RealmHealth{}
	for realm, connected := range h.view.Load().MapConnectedLinks() {
		if carried := h.links.findLink(connected.LinkID); carried != nil && carried.Health() != nil {
			reports[realm] = carried.Health()
		}
	}
	return reports
}

func (h *healthExchange) servePeer(_ context.Context, stream *mux.Stream) {
	request, err := stream.ReadMessage(maxRevisionBytes)
	if err != nil {
		return
	}
	var known health.Revision
	_ = json.Unmarshal(request, &known) // A node of format version 2 sends no revision, and gets every report.
	if message, err := json.Marshal(h.buildAnswer(known)); err == nil {
		_ = stream.WriteMessage(message)
	}
}

func (h *healthExchange) collectAnswers(ctx context.Context) map[string]peerHealth {
	ctx, cancel := context.WithTimeout(ctx, healthInterval)
	defer cancel()
	var earlier map[string]peerHealth
	if answers := h.answers.Load(); answers != nil {
		earlier = *answers
	}
	reports := h.view.Load().Reports
	results := make([]peerHealth, len(reports))
	var calls sync.WaitGroup
	for index, report := range reports {
		calls.Go(func() { results[index] = h.askNode(ctx, report.Node, earlier[report.Node].ReportChanges) })
	}
	calls.Wait()
	answers := make(map[string]peerHealth, len(reports))
	for index, report := range reports {
		answers[report.Node] = results[index]
	}
	return answers
}

// askNode returns an answer with all reports of node, or the zero value if that does not answer.
func (h *healthExchange) askNode(ctx context.Context, node string, known health.ReportChanges) (answer peerHealth) {
	if node == h.config.Node {
		answer = h.buildAnswer(known.Revision)
	} else {
		request, _ := json.Marshal(known.Revision) // It has only numbers.
		message, err := h.peers.callPeer(ctx, node, kindHealth, request, maxGossipBytes)
		if err != nil || json.Unmarshal(message, &answer) != nil {
			return peerHealth{}
		}
	}
	answer.ReportChanges = known.Apply(answer.ReportChanges)
	return answer
}

func (h *healthExchange) sendReport(ctx context.Context, uplinks []*link.Link) {
	message, err := json.Marshal(h.measureRealm(ctx, *h.answers.Load()))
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

// listTransferProblems describes the first origins that a node of this realm cannot copy.
func (h *healthExchange) listTransferProblems(answers map[string]peerHealth) (problems []api.HealthProblem) {
	var origins []string
	for _, answer := range answers {
		origins = slices.AppendSeq(origins, maps.Keys(answer.TransferErrors))
	}
	slices.Sort(origins)
	origins = slices.Compact(origins)
	for _, origin := range origins[:min(len(origins), maxTransferProblems)] {
		problems = append(problems, h.listOriginProblems(answers, origin)...)
	}
	return problems
}

// listOriginProblems returns one problem if a node of this realm cannot copy origin.
func (h *healthExchange) listOriginProblems(answers map[string]peerHealth, origin string) []api.HealthProblem {
	cause := ""
	for node := range answers {
		cause = max(cause, answers[node].TransferErrors[origin])
	}
	if cause == "" {
		return nil
	}
	return []api.HealthProblem{{Kind: health.TransferFailing, Message: fmt.Sprintf("%s cannot copy the log of %s: %s", h.config.Realm, origin, cause)}}
}

// setHealth fills in the Health of mirrors.
func (h *healthExchange) setHealth(mirrors []api.MirrorStatus, detail api.HealthDetail) {
	if detail == api.HealthOmitted {
		return
	}
	connected, answers, now := h.view.Load().MapConnectedLinks(), h.answers.Load(), h.readRealmClock()
	for index := range mirrors {
		mirror := &mirrors[index]
		mirror.Health = health.NewUnknown()
		if carried, found := connected[mirror.Realm]; found && answers != nil {
			if report := (*answers)[carried.Node].Realms[mirror.Realm]; report != nil {
				combined := *report
				combined.Problems = slices.Concat(h.listOriginProblems(*answers, mirror.Realm), report.Problems)
				mirror.Health = health.Evaluate(combined, now)
			}
		}
		if detail == api.HealthSummary {
			mirror.Health.Nodes = []api.NodeHealth{}
		}
	}
}
