package e2e

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/kurrent-io/KurrentDB-Client-Go/protos/kurrentdb/protocols/v1/streams"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/harness"
)

func (f exportFleet) waitForLinkedStandby(nodeName string) {
	f.WaitForStatus(nodeName, func(status api.Status) bool {
		return status.Realm == fleet.Standby && status.Ready && status.Failover.IsLinked
	})
}

func TestOldHeadquartersRefusesTheClientsThatStayAtItsAddress(t *testing.T) {
	local := startExportFleet(t, harness.Options{Shape: standbyShape})
	local.promote(fleet.Standby, "--planned")
	local.waitForLinkedStandby("hq-1")

	connection, err := grpc.NewClient(local.Node("hq-1").GRPCAddress, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer connection.Close()
	call, err := streams.NewStreamsClient(connection).Append(t.Context())
	require.NoError(t, err)
	_, err = call.CloseAndRecv()
	require.ErrorContains(t, err, "is the standby")
	for path, body := range map[string]string{
		"/v1/groups/orders/members": `{}`,
		"/v1/jobs":                  `{"jobs": [{"name": "item", "partition": "item/{name}", "command": ["true"]}]}`,
		"/v1/wants":                 `{"partition": "hq/item/a"}`,
	} {
		require.Contains(t, string(local.callHTTP(http.StatusServiceUnavailable, http.MethodPost, "hq-1", path, "application/json", []byte(body))), "is the standby", path)
	}
	for _, path := range []string{"jobs", "jobs/item", "partitions", "groups", "operations", "wants/first/why"} {
		require.Contains(t, string(local.callHTTP(http.StatusServiceUnavailable, http.MethodGet, "hq-1", "/v1/"+path, "", nil)), "is the standby", path)
	}
	harness.WaitUntil(t, func(ctx context.Context) error {
		_, err := local.NewNodeClient("hq-1").FenceMirror(ctx, api.FenceRequest{Realm: "site-01", DryRun: true})
		if api.CodeOf(err) != api.CodeFailedPrecondition {
			return fmt.Errorf("the standby has not refused to fence the connected site: %w", err)
		}
		return nil
	})
}

func TestRecoveredHeadquartersIsFencedByAStandbyThatHasMissedTheRecovery(t *testing.T) {
	local := startExportFleet(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 2, HasStandby: true}})
	local.WaitForPosition("hq", "hq", local.appendIDs("hq", ordersStream, "kept"))
	local.cutStandbyOff()
	local.wipeMajority([]string{"hq-2"}, []string{"hq-1"})
	local.recoverRealm("hq-1", "--yes", "--ignore-copies", "*")
	local.appendIDs("hq", ordersStream, "lost")
	local.waitForIDs("site-01", "hq", ordersStream, "kept", "lost")

	// Only the site reaches both data centres.
	local.promote(fleet.Standby)
	local.appendIDs(fleet.Standby, ordersStream, "new")
	local.waitForIDs("site-01", "hq", ordersStream, "kept", "new")
	local.WaitForStatus("hq-1", func(status api.Status) bool { return status.Realm == fleet.Standby })
	local.Heal(fleet.Standby)
	local.waitForIDs("hq", "hq", ordersStream, "kept", "new")
	local.waitForIDs("hq", "hq-fork-1", ordersStream, "kept", "lost")
}

func TestPlannedSwitchHandsOverPriorityEventsAndRetirements(t *testing.T) {
	local := startExportFleet(t, harness.Options{Shape: standbyShape, PriorityPrefixes: []string{"{realm}/alarm/"}})
	site := priorityFleet(local)
	site.appendToSite(alarmStream, "mirrored")
	local.WaitForMirror("hq", "site-01")
	local.Cut("site-01")
	local.waitUntilSiteIsDisconnected()
	site.appendBacklog()
	site.healSlowly()
	for index, id := range []string{"early", "later"} {
		site.appendToSite(alarmStream, id)
		site.waitForVersion(alarmStream, api.Version(index+1))
	}
	local.Cut("site-01")
	local.waitUntilSiteIsDisconnected()
	local.requireSuccess("hq", "retire", "site-01")
	local.WaitForStatus("standby-1", func(status api.Status) bool { return fleet.FindMirrorStatus(status, "site-01").Retired })

	for _, processRealm := range []string{fleet.Standby, "hq"} {
		local.promote(processRealm, "--planned")
		page := requireAnswer(t, local.NewClient(processRealm).ReadStream, api.ReadStreamRequest{Stream: alarmStream})
		require.Equal(t, []string{"mirrored", "early", "later"}, listEventIDs(page.Events))
		require.Equal(t, processRealm == fleet.Standby, fleet.FindMirrorStatus(local.FetchStatus(processRealm+"-1"), "site-01").Retired)
		local.requireSuccess(processRealm, "retire", "site-01", "--undo")
	}
}

func TestWorkerOutlastsANodeThatReportsAnotherRealm(t *testing.T) {
	local := startExportFleet(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1}})
	// Without a leader among its endpoints, the client waits for the answers of both.
	local.replaceAllDisks("hq")
	local.replaceAllDisks("site-01")
	endpoints := "--endpoint=" + local.Node("hq-1").GRPCAddress + "," + local.Node("site-01-1").GRPCAddress
	worker := harness.StartCommand(t, "worker", "--name=board", "--work-dir="+t.TempDir(), endpoints)
	waitForOutput := func(expected string) {
		harness.WaitUntil(t, func(context.Context) error {
			if output := worker.ReadOutput().Stderr; !strings.Contains(output, expected) {
				return fmt.Errorf("the worker has not logged %q: %s", expected, output)
			}
			return nil
		})
	}
	waitForOutput("waiting for the nodes to agree")
	local.Kill("site-01-1")
	require.NoError(t, fleet.BootstrapRealm(t.Context(), local.Node("hq-1")))
	waitForOutput("worker registered")
}
