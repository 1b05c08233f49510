package console

import (
	"cmp"
	"context"
	"math"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
)

const (
	realmsPerPage = 100
	// maxWarningCount bounds each list of the overview that names realms.
	maxWarningCount       = 10
	relayedContactTimeout = 30 * time.Second
	// minCatchUpSeconds exceeds the delay of a live mirror, which always has a few events in transit.
	minCatchUpSeconds = 2
)

// remoteState says whether the mirror of a realm follows its log.
type remoteState string

const (
	stateForked       remoteState = "forked"
	stateDisconnected remoteState = "disconnected"
	stateRelayed      remoteState = "relayed"
	stateConnected    remoteState = "connected"
	stateRetired      remoteState = "retired"
)

// remoteRealm is what the local node knows about another realm.
type remoteRealm struct {
	Mirror api.MirrorStatus `json:"mirror"`
	Link   *api.LinkStatus  `json:"link,omitempty"`
	State  remoteState      `json:"state"`
	// Releases has those of the nodes that have reported one.
	Releases []string `json:"releases,omitempty"`
	// InboundBacklog is nil without contact, because the realm keeps appending. DrainSeconds is nil if the mirror is not growing.
	InboundBacklog *uint64  `json:"inbound_backlog,omitempty"`
	DrainSeconds   *float64 `json:"drain_seconds,omitempty"`
	IsCatchingUp   bool     `json:"catching_up,omitempty"`
}

// isBehind reports whether the mirror may lack more than the events in transit.
func (r *remoteRealm) isBehind() bool {
	return r.IsCatchingUp || r.InboundBacklog == nil && r.State != stateRetired
}

// listProblems returns the problems of a realm that needs an operator, apart from a lost link.
func (r *remoteRealm) listProblems(local string) (problems []api.HealthProblem) {
	if r.Mirror.Fork != "" {
		problems = append(problems, api.HealthProblem{Kind: "fork", Message: "fork: " + r.Mirror.Fork})
	}
	if r.Link != nil && r.Link.RejectsHistory {
		problems = append(problems, api.HealthProblem{Kind: "fork", Message: "it rejects this history of " + local})
	}
	if r.Mirror.Health != nil {
		problems = append(problems, r.Mirror.Health.Problems...)
	}
	return problems
}

// computeRank is lower for a realm that needs more attention.
func (r *remoteRealm) computeRank() int {
	health := cmp.Or(r.Mirror.Health, &api.RealmHealth{})
	return slices.Index([]bool{
		r.State == stateForked || r.Link != nil && r.Link.RejectsHistory, health.State == api.HealthUnavailable, r.State == stateDisconnected,
		len(health.Problems) > 0, r.IsCatchingUp, r.State != stateRetired, true,
	}, true)
}

// compareRemainingTimes puts the longer catch-up first. An unknown time is the longest.
func compareRemainingTimes(first, second remoteRealm) int {
	estimate := func(remote remoteRealm) float64 {
		if !remote.IsCatchingUp {
			return 0
		}
		return *cmp.Or(remote.DrainSeconds, new(math.Inf(1)))
	}
	return cmp.Compare(estimate(second), estimate(first))
}

func classifyRemote(mirror api.MirrorStatus, link *api.LinkStatus, now time.Time) remoteState {
	switch {
	case mirror.Fork != "":
		return stateForked
	case link != nil && link.Connected:
		return stateConnected
	case mirror.Retired:
		return stateRetired
	case mirror.LastContact == nil || now.Sub(*mirror.LastContact) > relayedContactTimeout,
		link != nil && link.LastContact != nil && !mirror.LastContact.After(*link.LastContact):
		return stateDisconnected
	}
	return stateRelayed
}

// listRemoteRealms returns the mirrored realms of status, in its order.
func listRemoteRealms(status api.Status, now time.Time) []remoteRealm {
	links := make(map[string]*api.LinkStatus, len(status.Links))
	for index, link := range status.Links {
		links[link.Realm] = &status.Links[index]
	}
	remotes := make([]remoteRealm, len(status.Mirrors))
	for index, mirror := range status.Mirrors {
		remote := remoteRealm{Mirror: mirror, Link: links[mirror.Realm], State: classifyRemote(mirror, links[mirror.Realm], now)}
		if remote.State == stateConnected || remote.State == stateRelayed {
			remote.InboundBacklog, remote.DrainSeconds = new(mirror.CountBacklog()), mirror.EstimateDrainSeconds()
			remote.IsCatchingUp = mirror.CountBacklog() > 0 && (remote.DrainSeconds == nil || *remote.DrainSeconds >= minCatchUpSeconds)
		}
		if mirror.Health != nil {
			for _, node := range mirror.Health.Nodes {
				if node.Release != "" && !slices.Contains(remote.Releases, node.Release) {
					remote.Releases = append(remote.Releases, node.Release)
				}
			}
			slices.Sort(remote.Releases)
			remote.Mirror.Health = &api.RealmHealth{State: mirror.Health.State, Problems: append([]api.HealthProblem{}, mirror.Health.Problems...)}
		}
		remotes[index] = remote
	}
	return remotes
}

// realmWarning is a problem of another realm.
type realmWarning struct {
	Realm string `json:"realm"`
	api.HealthProblem
}

// fleetSummary describes any count of realms in a bounded size.
type fleetSummary struct {
	RealmCount  int                 `json:"realm_count"`
	StateCounts map[remoteState]int `json:"state_counts"`
	// ReleaseCounts counts the realms that have a node of each release.
	ReleaseCounts map[string]int `json:"release_counts"`
	// Disconnected and Warnings have the first maxWarningCount. WarningCount counts all.
	Disconnected []string       `json:"disconnected"`
	Warnings     []realmWarning `json:"warnings"`
	WarningCount int            `json:"warning_count"`
	// Slowest is the one with the longest remaining time among the CatchingUpCount realms.
	Slowest         *remoteRealm `json:"slowest,omitempty"`
	CatchingUpCount int          `json:"catching_up_count"`
	// InboundBacklog is the sum for all but UnknownBacklogCount realms.
	InboundBacklog      uint64  `json:"inbound_backlog"`
	UnknownBacklogCount int     `json:"unknown_backlog_count"`
	OutboundBacklog     uint64  `json:"outbound_backlog"`
	EventsPerSecond     float64 `json:"events_per_second"`
}

func summarizeFleet(remotes []remoteRealm, local string) fleetSummary {
	summary := fleetSummary{
		RealmCount: len(remotes), StateCounts: map[remoteState]int{}, ReleaseCounts: map[string]int{}, Disconnected: []string{}, Warnings: []realmWarning{},
	}
	for _, remote := range remotes {
		summary.StateCounts[remote.State]++
		summary.EventsPerSecond += remote.Mirror.EventsPerSecond
		for _, release := range remote.Releases {
			// Each site chooses the names of its releases.
			if len(summary.ReleaseCounts) < maxWarningCount || summary.ReleaseCounts[release] > 0 {
				summary.ReleaseCounts[release]++
			}
		}
		if remote.State == stateDisconnected && len(summary.Disconnected) < maxWarningCount {
			summary.Disconnected = append(summary.Disconnected, remote.Mirror.Realm)
		}
		for _, problem := range remote.listProblems(local) {
			if summary.WarningCount++; summary.WarningCount <= maxWarningCount {
				summary.Warnings = append(summary.Warnings, realmWarning{Realm: remote.Mirror.Realm, HealthProblem: problem})
			}
		}
		if remote.IsCatchingUp {
			if summary.CatchingUpCount++; summary.Slowest == nil || compareRemainingTimes(remote, *summary.Slowest) < 0 {
				summary.Slowest = &remote
			}
		}
		if remote.InboundBacklog != nil {
			summary.InboundBacklog += *remote.InboundBacklog
		} else if remote.isBehind() {
			summary.UnknownBacklogCount++
		}
		if remote.Link != nil {
			summary.OutboundBacklog += remote.Link.Backlog
		}
	}
	return summary
}

// overview has a summary of the selected realms, and one page of them with the most urgent first.
type overview struct {
	Summary fleetSummary  `json:"summary"`
	Remotes []remoteRealm `json:"remotes"`
	Next    string        `json:"next,omitempty"`
	// Problems and Placement are those of the local realm. They are omitted if one other realm is selected.
	Problems  []api.HealthProblem  `json:"problems,omitempty"`
	Placement *api.PlacementStatus `json:"placement,omitempty"`
}

// readOverview selects by the parameters realm (a name), search (a part of a name or of a release) and after (a count of realms).
func (c Config) readOverview(ctx context.Context, parameters url.Values) (overview, error) {
	start, err := strconv.ParseUint(cmp.Or(parameters.Get("after"), "0"), 10, 31)
	if err != nil {
		return overview{}, api.Errorf(api.CodeInvalidArgument, "after %.100q must be a count of realms", parameters.Get("after"))
	}
	var request api.StatusRequest
	if realm := parameters.Get("realm"); realm != "" {
		request.Realms = []string{realm}
	}
	status, err := api.ReadStatus(ctx, c.Store, request)
	if err != nil {
		return overview{}, err
	}
	search := parameters.Get("search")
	remotes := slices.DeleteFunc(listRemoteRealms(status, time.Now()), func(remote remoteRealm) bool {
		return !request.SelectsRealm(remote.Mirror.Realm) || !strings.Contains(remote.Mirror.Realm, search) && !slices.Contains(remote.Releases, search)
	})
	slices.SortStableFunc(remotes, func(first, second remoteRealm) int {
		return cmp.Or(cmp.Compare(first.computeRank(), second.computeRank()), compareRemainingTimes(first, second))
	})
	result := overview{Summary: summarizeFleet(remotes, status.Realm), Remotes: remotes[min(int(start), len(remotes)):]}
	if len(result.Remotes) > realmsPerPage {
		result.Remotes, result.Next = result.Remotes[:realmsPerPage], strconv.FormatUint(start+realmsPerPage, 10)
	}
	if len(request.Realms) == 0 {
		result.Problems, result.Placement = c.ReadLocalHealth(ctx).Problems, status.Placement
	}
	return result, nil
}

// realmNames are the choices of a form.
type realmNames struct {
	// Names has the first mirrored realms. HasMore is true if there are others.
	Names   []string `json:"names"`
	HasMore bool     `json:"has_more"`
}

func (c Config) listRealmNames(ctx context.Context, _ url.Values) (realmNames, error) {
	status, err := api.ReadStatus(ctx, c.Store, api.StatusRequest{Limit: realmsPerPage, Health: api.HealthOmitted})
	result := realmNames{Names: []string{}, HasMore: status.NextAfter != ""}
	for _, mirror := range status.Mirrors {
		result.Names = append(result.Names, mirror.Realm)
	}
	return result, err
}
