package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/test/harness"
)

// appendToStreams appends one event to each of 40 streams hq/item/N.
func (f realmFixture) appendToStreams(round int) (ids []string) {
	var appends []api.StreamAppend
	for index := range 40 {
		ids = append(ids, fmt.Sprint(round, "-", index))
		appends = append(appends, newAppendOfIDs(fmt.Sprint("hq/item/", index), api.AnyVersion, ids[index]))
	}
	_, err := appendUntilAnswered(f.t.Context(), f.NewClient("hq"), appends...)
	require.NoError(f.t, err)
	return ids
}

// waitForIdleGroup waits until group "stock" has memberCount members with their shards, and no lag.
func (f realmFixture) waitForIdleGroup(memberCount int) {
	store := f.NewClient("hq")
	harness.WaitUntil(f.t, func(ctx context.Context) error {
		status, err := client.DescribeGroup(ctx, store, "stock")
		if err == nil && (status.CountMembers() != memberCount || status.Rebalancing || status.LagEvents > 0) {
			err = fmt.Errorf("the group has status %+v", status)
		}
		return err
	})
}

func extractPrintedIDs(output string) (ids []string) {
	for _, match := range regexp.MustCompile(`"id":"([^"]*)"`).FindAllStringSubmatch(output, -1) {
		ids = append(ids, match[1])
	}
	return ids
}

func TestGroupRedeliversUnacknowledgedEventsAfterADisconnectAndAFailover(t *testing.T) {
	f := startRealm(t, harness.Options{Shape: harness.Shape{HQNodes: 3}})
	ids, disconnected := f.appendToStreams(0), f.NewClient("hq")
	options := client.GroupOptions{GroupSettings: api.GroupSettings{StreamPrefix: "hq/item/", LeaseTimeout: api.Duration(2 * time.Second)}}
	first, err := client.JoinGroup(t.Context(), disconnected, "stock", options)
	require.NoError(t, err)
	for page, err := range first.ReadPages(t.Context()) {
		require.NoError(t, err)
		first.Acknowledge(page.Events[9])
		break
	}
	harness.WaitUntil(t, func(ctx context.Context) error {
		status, err := client.DescribeGroup(ctx, disconnected, "stock")
		if reset, _ := client.ResetGroup(ctx, disconnected, "stock", api.ResetToStart, true); err == nil && reset.LagEvents != status.LagEvents+10 {
			err = fmt.Errorf("the lag is %d of %d", status.LagEvents, reset.LagEvents)
		}
		return err
	})
	require.NoError(t, disconnected.Close())
	require.Error(t, first.Close())
	f.Kill(f.WaitForLeader("hq").Name)
	f.WaitForLeader("hq")

	result := f.RunCommand("hq", "replay", "--group=stock", "--stream-prefix=hq/item/", "--json")
	require.Equal(t, ids[10:], extractPrintedIDs(result.Stdout), result.Stderr)
	f.waitForIdleGroup(0)
}

func TestGroupCommandsShareEventsAndReplaceAKilledMember(t *testing.T) {
	f := startRealm(t, harness.Options{Shape: harness.Shape{HQNodes: 1}})
	replay := []string{"replay", "--group=stock", "--stream-prefix=hq/item/", "--json", "--endpoint", f.Node("hq-1").GRPCAddress}
	killed, survivor := harness.StartCommand(t, append(replay, "--follow")...), harness.StartCommand(t, append(replay, "--follow")...)
	f.waitForIdleGroup(2)
	ids := f.appendToStreams(0)
	f.waitForIdleGroup(2)
	killed.SendSignal(syscall.SIGKILL)
	share := extractPrintedIDs(killed.WaitForExit().Stdout)
	require.NotEmpty(t, share)
	require.Less(t, len(share), len(ids))
	ids = append(ids, f.appendToStreams(1)...)
	f.waitForIdleGroup(1)
	survivor.SendSignal(syscall.SIGINT)
	result := survivor.WaitForExit()
	require.Zero(t, result.ExitCode, result.Stderr)
	require.ElementsMatch(t, ids, append(share, extractPrintedIDs(result.Stdout)...))

	require.Contains(t, f.RunCommand("hq", "group", "reset", "stock", "--to=start", "--dry-run").Stdout, "would reset")
	require.Contains(t, f.RunCommand("hq", "group", "reset", "stock", "--to=start").Stderr, "pass --yes")
	require.Contains(t, f.RunCommand("hq", "group", "reset", "stock", "--to=middle", "--yes").Stderr, "must be start, end or saved")
	require.Regexp(t, `stock +0 +stream +0 +0s`, f.RunCommand("hq", "group", "list").Stdout)
	require.Zero(t, f.RunCommand("hq", "group", "reset", "stock", "--to=start", "--yes").ExitCode)
	require.Regexp(t, `\(no owner\) +64 +\d{2,}`, f.RunCommand("hq", "group", "show", "stock").Stdout)
	require.Equal(t, ids[:7], extractPrintedIDs(harness.RunCommand(t, append(replay, "--limit=7")...).Stdout))
	require.Equal(t, ids[7:], extractPrintedIDs(harness.RunCommand(t, replay...).Stdout))
	require.Zero(t, f.RunCommand("hq", "group", "delete", "stock", "--yes").ExitCode)
	require.Contains(t, f.RunCommand("hq", "group", "show", "stock").Stderr, "has no group")
}

func TestGroupMemberOverHTTPUsesAnyNode(t *testing.T) {
	local := startRestoreFleet(t, 3)
	local.appendBatch(0, 3)
	callCount := 0
	post := func(expectedStatus int, path, body string) (answer struct{ ID, Receipt string }, ids []string) {
		callCount++
		encoded := local.callHTTP(expectedStatus, http.MethodPost, fmt.Sprint("site-01-", 1+callCount%3), "/v1/groups/stock"+path, "application/json", []byte(body))
		require.NoError(t, json.Unmarshal(encoded, &answer))
		return answer, extractPrintedIDs(string(encoded))
	}
	joined, _ := post(http.StatusOK, "/members", fmt.Sprintf(`{"stream_prefix": %q}`, forkedStream))
	poll := "/members/" + joined.ID + "/poll"
	_, unacknowledged := post(http.StatusOK, poll, `{"limit": 2}`)
	first, ids := post(http.StatusOK, poll, `{"limit": 2}`)
	require.Equal(t, []string{"0", "1", "0", "1"}, slices.Concat(unacknowledged, ids))
	second, ids := post(http.StatusOK, poll, fmt.Sprintf(`{"receipt": %q, "wait": "10s"}`, first.Receipt))
	require.Equal(t, []string{"2"}, ids)
	post(http.StatusOK, "/members/"+joined.ID+"/renew", fmt.Sprintf(`{"receipt": %q}`, second.Receipt))
	_, ids = post(http.StatusOK, poll, fmt.Sprintf(`{"receipt": %q, "wait": "50ms"}`, first.Receipt))
	require.Empty(t, ids)

	for _, invalid := range []string{`{"receipt": "1.x"}`, `{"limit": -1}`, `{"wait": "1h"}`, `{"other": 1}`} {
		post(http.StatusBadRequest, poll, invalid)
	}
	post(http.StatusConflict, "/members", `{}`)
	post(http.StatusOK, "/reset", `{"to": "start"}`)
	_, ids = post(http.StatusOK, poll, fmt.Sprintf(`{"receipt": %q}`, second.Receipt))
	require.Equal(t, []string{"0", "1", "2"}, ids)
	require.Contains(t, string(local.callHTTP(http.StatusOK, http.MethodGet, "site-01-1", "/v1/groups", "", nil)), joined.ID)
	post(http.StatusOK, "/members/"+joined.ID+"/leave", `{}`)
	post(http.StatusNotFound, poll, `{}`)
}

func TestGroupThatMayHaveProcessedLostEventsStopsUntilItIsReset(t *testing.T) {
	local := startRestoreFleet(t, 1)
	visitGroups := func(visit func(realm, name string, replay []string)) {
		for _, realm := range []string{"hq", "site-01"} {
			for _, key := range []string{"origin", "stream"} {
				visit(realm, key, strings.Fields("replay --json --stream-prefix="+forkedStream+" --group="+key+" --shard-by="+key))
			}
		}
	}
	requireDelivery := func(id string, flags ...string) {
		local.WaitForMirror("hq", "site-01")
		visitGroups(func(realm, _ string, replay []string) {
			require.Equal(t, []string{id}, extractPrintedIDs(local.requireSuccess(realm, append(replay, flags...)...)))
		})
	}
	local.appendBatch(0, 1)
	requireDelivery("0")
	path := local.createBackup("site-01")
	local.appendBatch(100, 1)
	requireDelivery("100")

	local.restoreBackup("site-01", path)
	local.appendBatch(200, 1)
	local.WaitForStatus("hq-1", reportsFork)
	local.requireSuccess("hq", "fork", "resolve", "site-01", "--yes")
	local.WaitForMirror("hq", "site-01")
	visitGroups(func(realm, name string, replay []string) {
		local.requireFailure("failed_precondition", realm, replay...)
		status, err := client.DescribeGroup(t.Context(), local.NewClient(realm), name)
		require.NoError(t, err)
		if realm == "hq" {
			require.Equal(t, "site-01", status.FindError().Lost.Realm)
		} else {
			require.ErrorContains(t, status.FindError(), "--to saved")
		}
		local.requireFailure("failed_precondition", realm, append(replay, "--no-results")...)
		local.requireSuccess(realm, "group", "reset", name, "--to=saved", "--yes")
	})
	requireDelivery("200", "--no-results")
}
