package e2e

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
	"github.com/kolvana/realmlog/test/harness"
)

// streamAnswer is the HTTP answer to an append or, with LastVersion only, to a read.
type streamAnswer struct {
	api.AppendResult
	Error api.Error `json:"error"`
}

// sendHTTPRequest returns once the request is in the node's socket, so a paused
// node finds it when it resumes. An empty body selects GET.
func sendHTTPRequest(t *testing.T, node *fleet.Node, path, body string) (readAnswer func() streamAnswer) {
	request, err := http.NewRequest(http.MethodGet, node.URL(path), strings.NewReader(body))
	require.NoError(t, err)
	if body != "" {
		request.Method = http.MethodPost
		request.Header.Set("Content-Type", "application/json")
	}
	connection, err := net.Dial("tcp", node.HTTPAddress)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	require.NoError(t, request.Write(connection))
	return func() (answer streamAnswer) {
		require.NoError(t, connection.SetReadDeadline(time.Now().Add(harness.Timeout)))
		response, err := http.ReadResponse(bufio.NewReader(connection), request)
		require.NoError(t, err)
		defer response.Body.Close()
		require.NoError(t, json.NewDecoder(response.Body).Decode(&answer))
		return answer
	}
}

func TestResumedLeaderGivesNoStaleReadAndNoFalseConflict(t *testing.T) {
	realm := startRealm(t, harness.Options{})
	// An isolated node cannot learn of its successor before it handles the requests.
	for round, isIsolated := range []bool{false, true, false} {
		stream := fmt.Sprintf("hq/orders-%d", round)
		realm.requireAppend(newAppendOfIDs(stream, api.NoStream, "a"))
		former := realm.WaitForLeader(fleet.HQ)
		realm.Pause(former.Name)
		if isIsolated {
			realm.PartitionPeers(fleet.HQ, former.Name)
		}
		realm.waitForSuccessor(former)
		realm.requireAppend(newAppendOfIDs(stream, 0, "b"))
		readPage := sendHTTPRequest(t, former, "/v1/streams/"+stream, "")
		readOutcome := sendHTTPRequest(t, former, "/v1/streams/"+stream, `{"expected_version": 1, "events": [{"id": "c", "type": "Noted", "data": "c"}]}`)
		realm.Resume(former.Name)

		if page := readPage(); page.Error.Code != api.CodeUnavailable {
			require.GreaterOrEqual(t, page.LastVersion, api.Version(1), "%+v", page)
		}
		require.Contains(t, []api.Code{"", api.CodeUnavailable, api.CodeOutcomeUnknown}, readOutcome().Error.Code)
		realm.BlockPeers(fleet.HQ)
		_, err := appendUntilAnswered(t.Context(), realm.NewNodeClient(former.Name), newAppendOfIDs(stream, 1, "c"))
		require.NoError(t, err)
		realm.requireEventIDs(stream, "a", "b", "c")
	}
}

func TestLeaderHasASuccessorBeforeItShutsDown(t *testing.T) {
	realm := startRealm(t, harness.Options{})
	requirePromises := realm.startCheckedLoad()
	former := realm.WaitForLeader(fleet.HQ).Name
	realm.Stop(former)
	leaders := realm.listLogRecords(former, "the realm has a leader")
	require.NotEqual(t, former, leaders[len(leaders)-1].Leader)
	realm.requireProgress()
	realm.Restart(former)
	requirePromises()
}

func TestLeadershipLeavesANodeWhoseDiskStalls(t *testing.T) {
	realm := startRealm(t, harness.Options{})
	requirePromises := realm.startCheckedLoad()
	former := realm.WaitForLeader(fleet.HQ)
	realm.SetSyncDelay(former.Name, time.Hour)
	realm.waitForSuccessor(former)
	realm.requireProgress()
	realm.SetSyncDelay(former.Name, 0)
	realm.Restart(former.Name)
	requirePromises()
}

func TestCommitTimesIgnoreALeaderClockThatIsAYearOff(t *testing.T) {
	const year = 365 * 24 * time.Hour
	realm := startRealm(t, harness.Options{})
	requirePromises := realm.startCheckedLoad()
	for _, offset := range []time.Duration{year, -year} {
		names := realm.listNamesFromLeader()
		realm.SetClockOffset(names[0], offset)
		// The later rounds leave the wrong clock in a bare majority, and without earlier readings of its peers.
		for _, injectFault := range []func(){func() {}, func() { realm.Kill(names[3:]...) }, func() { realm.Restart(names...) }} {
			injectFault()
			// A commit time that is merely clamped at its previous value stays below this bound.
			earliest := time.Now().Add(time.Second)
			harness.WaitUntil(t, func(context.Context) error {
				request := api.ReadStreamRequest{Stream: "hq/progress", From: new(realm.requireProgress())}
				if commitTime := requireAnswer(t, realm.store.ReadStream, request).Events[0].Time; commitTime.Before(earliest) {
					return fmt.Errorf("commit time %v has not reached %v", commitTime, earliest)
				}
				return nil
			})
		}
		realm.SetClockOffset(names[0], 0)
	}
	requirePromises()
}

// listPairs returns every pair of one of senders and one of receivers.
func listPairs(senders, receivers []string) (pairs []fleet.NodePair) {
	for _, sender := range senders {
		for _, receiver := range receivers {
			pairs = append(pairs, fleet.NodePair{sender, receiver})
		}
	}
	return pairs
}

func TestAppendsContinueInPartialPartitions(t *testing.T) {
	t.Parallel()
	separate := func(a, b []string) []fleet.NodePair { return append(listPairs(a, b), listPairs(b, a)...) }
	for name, selectBlocked := range map[string]func(names []string) []fleet.NodePair{
		"leader cannot send":          func(names []string) []fleet.NodePair { return listPairs(names[:1], names[1:]) },
		"leader cannot receive":       func(names []string) []fleet.NodePair { return listPairs(names[1:], names[:1]) },
		"one node bridges two halves": func(names []string) []fleet.NodePair { return separate(names[:2], names[3:]) },
		"leader reaches one follower": func(names []string) []fleet.NodePair { return separate(names[:1], names[2:]) },
	} {
		t.Run(name, func(t *testing.T) {
			realm := startRealm(t, harness.Options{})
			requirePromises := realm.startCheckedLoad()
			realm.BlockPeers(fleet.HQ, selectBlocked(realm.listNamesFromLeader())...)
			for range 200 {
				realm.requireProgress()
			}
			realm.BlockPeers(fleet.HQ)
			requirePromises()
		})
	}
}

func TestFlappingPartitionsCostNoRightAnswer(t *testing.T) {
	realm := startRealm(t, harness.Options{})
	requirePromises := realm.startCheckedLoad()
	// The partitions end before, during and after an election.
	for duration := 100 * time.Millisecond; duration < 2*time.Second; duration += 200 * time.Millisecond {
		realm.PartitionPeers(fleet.HQ, realm.listNamesFromLeader()[:2]...)
		time.Sleep(duration)
		realm.BlockPeers(fleet.HQ)
	}
	realm.requireProgress()
	requirePromises()
}

func TestLeadershipLeavesANodeWhoseLinksDropLargeMessages(t *testing.T) {
	realm := startRealm(t, harness.Options{})
	former := realm.WaitForLeader(fleet.HQ)
	require.NoError(t, realm.Realm(fleet.HQ).SetPeerLinks(former.Name, linkproxy.Settings{MTUBytes: 1400}))
	realm.appendMebibytes(3)
	realm.waitForSuccessor(former)
	require.NoError(t, realm.Realm(fleet.HQ).SetPeerLinks(former.Name, linkproxy.Settings{}))
	require.EqualValues(t, 2, requireAnswer(t, realm.NewNodeClient(former.Name).ReadStream, api.ReadStreamRequest{Stream: "hq/filler"}).LastVersion)
}
