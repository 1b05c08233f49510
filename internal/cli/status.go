package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
)

const nodeStatusTimeout = 3 * time.Second

// realmStatus is the status of the leader, or else of any node, with a summary of every node.
type realmStatus struct {
	api.Status
	Nodes []nodeStatus `json:"nodes"`
}

type nodeStatus struct {
	api.Member
	// State is "unreachable" if the node did not answer.
	State    api.NodeState `json:"state"`
	Ready    bool          `json:"ready"`
	Term     uint64        `json:"term"`
	Position api.Position  `json:"position"`
	Release  string        `json:"release"`
	// DiscardedAppends is as in api.Status.
	DiscardedAppends uint64 `json:"discarded_appends,omitempty"`
	// FormatVersion and MaxFormatVersion are as in api.Status; 0 if the node did not answer.
	FormatVersion    int                 `json:"format_version"`
	MaxFormatVersion int                 `json:"max_format_version"`
	Detail           string              `json:"detail,omitempty"`
	Problems         []api.HealthProblem `json:"problems,omitempty"`
	// Storage has no Logs, which are the same on all nodes.
	Storage api.StorageStatus `json:"storage,omitzero"`
}

const stateUnreachable api.NodeState = "unreachable"

func newStatusCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "status [REALM]",
		Short: "Show a realm's nodes, links and mirrors",
		Args:  allowArgument,
		RunE: func(command *cobra.Command, arguments []string) error {
			realm := getOptionalArgument(arguments)
			return withClient(command, realm, func(ctx context.Context, store *client.Client) error {
				status, err := store.Status(ctx)
				if err != nil {
					return err
				}
				if realm != "" && realm != status.Realm {
					return fmt.Errorf("connected to realm %q, not %q; pass --endpoint with one of its nodes", status.Realm, realm)
				}
				result := realmStatus{Status: status, Nodes: fetchNodeStatuses(command, status)}
				return printResult(command, result, result.writeTables)
			})
		},
	}
}

// fetchNodeStatuses asks the other members of status concurrently, unless --no-discovery is set.
func fetchNodeStatuses(command *cobra.Command, status api.Status) []nodeStatus {
	noDiscovery, _ := command.Flags().GetBool("no-discovery")
	nodes := make([]nodeStatus, len(status.Members))
	var group sync.WaitGroup
	for index, member := range status.Members {
		switch {
		case member.Name == status.Node && noDiscovery:
			return []nodeStatus{summarizeNode(member, status)}
		case member.Name == status.Node:
			nodes[index] = summarizeNode(member, status)
		case !noDiscovery:
			group.Go(func() {
				status, err := fetchNodeStatus(command, status.Realm, member)
				if err != nil {
					status = api.Status{State: stateUnreachable, Detail: err.Error()}
				}
				nodes[index] = summarizeNode(member, status)
			})
		}
	}
	group.Wait()
	return nodes
}

// newNodeClient returns a client that makes one attempt per call, at member only.
func newNodeClient(command *cobra.Command, member api.Member) (*client.Client, error) {
	return newClient(command, client.Config{Endpoints: []string{member.GRPCAddress}, DisableDiscovery: true, RetryTimeout: -1})
}

func fetchNodeStatus(command *cobra.Command, realm string, member api.Member) (api.Status, error) {
	node, err := newNodeClient(command, member)
	if err != nil {
		return api.Status{}, err
	}
	defer node.Close()
	ctx, cancel := context.WithTimeout(command.Context(), nodeStatusTimeout)
	defer cancel()
	return fetchMemberStatus(ctx, node, realm, member.Name)
}

// fetchMemberStatus fails if node is not the member name of realm, as when another node has taken over its address.
func fetchMemberStatus(ctx context.Context, node *client.Client, realm, name string) (api.Status, error) {
	status, err := node.ReadStatus(ctx, api.StatusRequest{Brief: true})
	if err == nil && (status.Realm != realm || status.Node != name) {
		return api.Status{}, fmt.Errorf("node %q of realm %q answers at the address of node %q of realm %q", status.Node, status.Realm, name, realm)
	}
	return status, err
}

func summarizeNode(member api.Member, status api.Status) nodeStatus {
	node := nodeStatus{
		Member: member, State: status.State, Ready: status.Ready, Term: status.Term, DiscardedAppends: status.DiscardedAppends,
		FormatVersion: status.FormatVersion, MaxFormatVersion: status.MaxFormatVersion,
		Position: status.Position, Release: status.Release, Detail: cmp.Or(status.Detail, status.Clock.DescribeProblems()),
	}
	node.Storage, node.Problems = status.Storage, status.Problems
	node.Storage.Logs = nil
	return node
}

// describeFormat returns the realm's format version, and names the nodes that keep it from rising.
func (s realmStatus) describeFormat() string {
	var committed, highest int
	for _, node := range s.Nodes {
		committed, highest = max(committed, node.FormatVersion), max(highest, node.MaxFormatVersion)
	}
	var pending []string
	for _, node := range s.Nodes {
		if committed < highest && node.MaxFormatVersion < highest {
			pending = append(pending, node.Name)
		}
	}
	if len(pending) == 0 {
		return fmt.Sprintf("format version %d", committed)
	}
	return fmt.Sprintf("format version %d\nformat version %d waits for an upgrade or an answer of %s", committed, highest, strings.Join(pending, ", "))
}

func (s realmStatus) writeTables(output io.Writer) {
	fmt.Fprintf(output, "realm %s, leader %s, %s\n\n", s.Realm, cmp.Or(s.Leader, "none"), s.describeFormat())
	writeRow(output, "NODE", "ADDRESS", "ROLE", "STATE", "READY", "TERM", "POSITION", "RELEASE", "DETAIL")
	for _, node := range s.Nodes {
		if node.State == stateUnreachable {
			writeRow(output, node.Name, node.GRPCAddress, formatRole(node.Member), node.State, "", "", "", "", "")
		} else {
			writeRow(output, node.Name, node.GRPCAddress, formatRole(node.Member), node.State, node.Ready, node.Term, node.Position, node.Release, node.Detail)
		}
	}
	s.writeDiscardedAppends(output)
	s.writeProblems(output)
	s.writeFailover(output)
	writeHealth(output, s.Mirrors)
	s.writePlacement(output)
	writeLinks(output, s.Links)
	s.writeLinkAlarms(output)
	writeMirrors(output, s.Mirrors, s.Links)
	s.writeStorage(output)
}

func (s realmStatus) writeDiscardedAppends(output io.Writer) {
	for _, node := range s.Nodes {
		if node.DiscardedAppends > 0 {
			fmt.Fprintf(output, "\nALARM: the log lacks appends that %s may have acknowledged (%d); run `realmlog discarded list` on that node\n", node.Name, node.DiscardedAppends)
		}
	}
}

func (s realmStatus) writeProblems(output io.Writer) {
	for _, node := range s.Nodes {
		for _, problem := range node.Problems {
			fmt.Fprintf(output, "\nPROBLEM of %s: %s\n", node.Name, problem.Message)
		}
	}
}

func writeLinks(output io.Writer, links []api.LinkStatus) {
	if len(links) > 0 {
		fmt.Fprintln(output)
		writeRow(output, "LINK TO", "CONNECTED", "LAST CONTACT", "CONFIRMED", "BACKLOG", "EVENTS/S", "TIME TO DRAIN")
	}
	for _, link := range links {
		writeRow(output, link.Realm, link.Connected, formatLastContact(link.LastContact), link.ConfirmedPosition,
			link.Backlog, int64(link.EventsPerSecond), formatDrainTime(link.Backlog, link.DrainSeconds))
	}
}

func (s realmStatus) writeLinkAlarms(output io.Writer) {
	for _, link := range s.Links {
		if link.RejectsHistory {
			fmt.Fprintf(output, "FORK: %[1]s rejects this history of %[2]s; see `realmlog status` at %[1]s, and run `realmlog fork resolve %[2]s` there\n", link.Realm, s.Realm)
		}
	}
}

func writeMirrors(output io.Writer, mirrors []api.MirrorStatus, links []api.LinkStatus) {
	if len(mirrors) > 0 {
		fmt.Fprintln(output)
		writeRow(output, "MIRROR OF", "LAST CONTACT", "POSITION", "BACKLOG", "EVENTS/S", "TIME TO DRAIN", "FORK")
	}
	for _, mirror := range mirrors {
		backlog, drainTime := formatMirrorBacklog(mirror, links)
		writeRow(output, mirror.Realm, formatLastContact(mirror.LastContact), mirror.Position, backlog, int64(mirror.EventsPerSecond), drainTime, mirror.Fork)
	}
	for _, mirror := range mirrors {
		if mirror.PriorityPosition > 0 {
			fmt.Fprintf(output, "the priority streams of %s are readable up to position %d; its other streams and the merged order are behind\n", mirror.Realm, mirror.PriorityPosition)
		}
		if mirror.Filtered {
			fmt.Fprintf(output, "the mirror of %s has only the streams that are exported to this realm\n", mirror.Realm)
		}
	}
}

// formatMirrorBacklog gives at most a lower bound for an origin that is cut off, because it may still be appending.
func formatMirrorBacklog(mirror api.MirrorStatus, links []api.LinkStatus) (backlog, drainTime string) {
	knownCount := mirror.CountBacklog()
	switch {
	case isOriginConnected(mirror, links):
		return fmt.Sprint(knownCount), formatDrainTime(knownCount, mirror.EstimateDrainSeconds())
	case mirror.Retired:
		return "retired", ""
	case knownCount > 0:
		return fmt.Sprint(">=", knownCount), "unknown"
	default:
		return "unknown", "unknown"
	}
}

// maxRelayedContactAge is the silence after which an origin behind a relay counts as cut off.
const maxRelayedContactAge = 15 * time.Second

func isOriginConnected(mirror api.MirrorStatus, links []api.LinkStatus) bool {
	if index := slices.IndexFunc(links, func(link api.LinkStatus) bool { return link.Realm == mirror.Realm }); index >= 0 {
		return links[index].Connected
	}
	return mirror.LastContact != nil && time.Since(*mirror.LastContact) < maxRelayedContactAge
}

// maxDrainSeconds is the estimate above which a backlog counts as not shrinking.
const maxDrainSeconds = 365 * 24 * 3600

func formatDrainTime(backlog uint64, seconds *float64) string {
	switch {
	case backlog == 0:
		return "0s"
	case seconds == nil || *seconds > maxDrainSeconds:
		return "unknown"
	default:
		return time.Duration(*seconds * float64(time.Second)).Round(time.Second).String()
	}
}
