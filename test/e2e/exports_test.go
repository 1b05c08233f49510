package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/test/harness"
)

func TestSiteStoresOnlyWhatIsExportedToIt(t *testing.T) {
	local := startExportFleet(t, harness.Options{Shape: harness.Shape{Sites: 2, Nodes: 3, HQNodes: 3}, HQExports: []string{"hq/prices/", "hq/inbox/{realm}/"}})
	local.appendIDs("hq", "hq/employee/"+secret, secret+"-salary")
	local.appendIDs("site-02", "hq/inbox/site-02/orders", secret+"-order")
	_, err := appendUntilAnswered(t.Context(), local.NewClient("hq"), newAppendOfIDs("hq/prices/tomato", api.NoStream, "public-price"), newAppendOfIDs("hq/margin", api.NoStream, secret))
	require.NoError(t, err)
	site, position := local.NewClient("site-01"), local.appendIDs("site-01", "hq/inbox/site-01/orders", "own-order")
	page := requireAnswer(t, site.ReadStream, api.ReadStreamRequest{Stream: "hq/inbox/site-01/orders", MinPosition: position})
	require.Equal(t, position, page.Events[0].Position)
	local.requireExported("site-01", "hq/prices/tomato")
	local.requireExported("site-02", "hq/inbox/site-02/orders")
	local.requireNotStored("site-01", "public-price", secret, "site-02", "hq/margin")

	local.Restart(local.ListNodeNames("site-01")...)
	for stream, expected := range map[string]api.Code{"hq/margin": api.CodePermissionDenied, "hq/absent": api.CodePermissionDenied, "hq/prices/absent": api.CodeNotFound} {
		local.waitForReadCode("site-01", stream, expected)
	}
	local.requireFailure(`realm "hq" does not export prefix "hq/employee/"`, "site-01", "replay", "--stream-prefix", "hq/employee/")
	for _, info := range requireAnswer(t, site.ListStreams, api.ListStreamsRequest{}).Streams {
		require.Regexp(t, `^(site-01/|hq/(\$realm|\$exports/site-01/|prices/|inbox/site-01/))`, info.Stream)
	}
}

func TestChangedExportsSendStreamsFromTheirStartWhileTheNodesDisagree(t *testing.T) {
	local := startExportFleet(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 3, HQNodes: 3}, HQExports: []string{"hq/old/"}})
	local.appendIDs("hq", "hq/old/stream", "old-0")
	local.appendIDs("hq", "hq/late/stream", "late-0", "late-1")
	local.requireExported("site-01", "hq/old/stream")
	writer := newRecordingWriter(t, local.Fleet, "hq")
	writer.appendEvents(api.MaxAppendEvents + 2000)
	stopLoad := writer.startLoad()

	// Each restart moves the link or the leadership between nodes with different rules.
	rules := newSiteExports("hq/late/", "hq/sensor")
	local.restartWithExports(rules, local.ListFollowers("hq")[0].Name)
	for range 2 {
		leader := local.WaitForLeader("hq").Name
		local.Stop(leader)
		local.Restart(leader)
		local.WaitForReady(leader)
	}
	local.restartWithExports(rules, local.ListNodeNames("hq")...)
	local.waitForReadCode("site-01", "hq/old/stream", api.CodePermissionDenied)
	local.waitForReadCode("site-01", "hq/late/stream", "")
	stopLoad()
	local.appendIDs("hq", "hq/old/stream", secret)
	local.appendIDs("hq", "hq/late/stream", "late-2")
	local.requireExported("site-01", "hq/late/stream")

	versions := map[string]api.Version{}
	events := replayOnNode(t, local.Fleet, "site-01-1", api.ReadEventsRequest{Filter: api.Filter{StreamPrefix: "hq/sensor"}})
	require.Len(t, events, len(writer.digests))
	for _, event := range events {
		require.Equal(t, versions[event.Stream], event.Version, event.Stream)
		require.Equal(t, writer.digests[event.Position], digestEvent(event.Stream, &event.NewEvent))
		versions[event.Stream]++
	}
	local.requireNotStored("site-01", "late-0", secret)
}

func TestSiteBuildsWithOutputsOfHeadquartersAndReceivesNoOthers(t *testing.T) {
	local := startExportFleet(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 3, Workers: 1}, HQExports: []string{}})
	hq, site := connectBuilds(t, local.Fleet, "hq"), connectBuilds(t, local.Fleet, "site-01")
	setContent := func(content string) {
		require.NoError(t, os.WriteFile(filepath.Join(hq.directory, "content"), []byte(content), 0o600))
	}
	buildPartition := func(builds *buildClient, id, partition string) string {
		callBuilds(t, builds.CreateWant, api.CreateWantRequest{ID: id, Partition: partition})
		callBuilds(t, builds.ExplainWant, api.GetRequest{ID: id})
		builds.awaitWant(id, api.WantSatisfied)
		return string(callBuilds(t, builds.GetOutput, api.PartitionRequest{Partition: partition}).Data)
	}
	const copyContent = `cat "$TEST_DIRECTORY/content" > "$REALMLOG_OUTPUT"`
	plan := buildtest.NewShellJob("plan/{month}/{day}", "echo "+secret, hq.directory)
	hq.applyJobs(plan, buildtest.NewShellJob("model/{month}", copyContent+"; echo "+secret, hq.directory), buildtest.NewShellJob(secret+"/{name}", copyContent, hq.directory))
	hq.applyJobs(buildtest.NewShellJob("salaries", copyContent, hq.directory))
	setContent(secret)
	buildPartition(hq, "salaries", "hq/salaries")
	buildPartition(hq, secret, "hq/"+secret+"/payroll")
	buildPartition(hq, "other", "hq/model/"+secret)
	buildPartition(hq, "replaced", "hq/model/2027-01")
	setContent("first-model")
	callBuilds(t, hq.CreateTaint, api.CreateTaintRequest{ID: "first", Partition: "hq/model/2027-01"})
	require.Equal(t, "first-model", buildPartition(hq, "first", "hq/model/2027-01"))
	local.WaitForMirror("site-01", "hq")

	plan = buildtest.NewShellJob("plan/{month}/{day}", `cat "$REALMLOG_INPUT_DIR"/hq/model/* > "$REALMLOG_OUTPUT"`, hq.directory)
	plan.Realms, plan.Inputs = []string{"site-*"}, []string{"@hq/model/{month}"}
	hq.applyJobs(plan)
	require.True(t, buildtest.PollUntil(func() bool { return len(callBuilds(t, site.ListJobs, api.BuildListRequest{}).Jobs) == 1 }))
	require.Equal(t, "first-model", buildPartition(site, "monday", "site-01/plan/2027-01/monday"))
	require.Equal(t, "first-model", buildPartition(site, "remote", "hq/model/2027-02"))
	localJob := buildtest.NewShellJob("local", "true", hq.directory)
	localJob.Inputs = []string{"@hq/salaries"}
	site.applyJobs(localJob)
	for _, name := range []string{"hq/salaries", "hq/unknown", "site-01/local"} {
		id := api.NewID()
		callBuilds(t, site.CreateWant, api.CreateWantRequest{ID: id, Partition: name})
		site.awaitWant(id, api.WantFailed)
		require.Contains(t, callBuilds(t, site.GetWant, api.GetRequest{ID: id}).Message, `realm "hq" does not export partition`)
	}

	setContent("second-model")
	callBuilds(t, hq.CreateTaint, api.CreateTaintRequest{ID: secret, Partition: "hq/" + secret + "/payroll", Reason: secret, NoRebuild: true})
	callBuilds(t, hq.CreateTaint, api.CreateTaintRequest{ID: "second", Partition: "hq/model/2027-01"})
	require.Equal(t, "second-model", buildPartition(hq, "rebuilt", "site-01/plan/2027-01/monday"))
	require.NotEmpty(t, callBuilds(t, site.ListWants, api.BuildListRequest{Realm: api.AllRealms}).Wants)
	require.NotEmpty(t, callBuilds(t, site.ListRuns, api.BuildListRequest{Realm: api.AllRealms}).Runs)
	require.Equal(t, api.PartitionBuilt, callBuilds(t, site.GetPartition, api.PartitionRequest{Partition: "hq/model/2027-01"}).State)
	local.requireFailure("does not export", "site-01", "partition", "cat", "hq/model/other")

	local.Cut("site-01")
	require.Equal(t, "second-model", buildPartition(site, "tuesday", "site-01/plan/2027-01/tuesday"))
	local.requireNotStored("site-01", "second-model", secret)
}

func TestRelayPassesOnOnlyWhatTheOriginExports(t *testing.T) {
	local := startExportFleet(t, harness.Options{
		Shape:       harness.Shape{Sites: 4, Nodes: 1, HQNodes: 1},
		DirectLinks: []fleet.DirectLink{{From: "site-02", To: "site-01", Mirrors: []string{"hq"}}, {From: "site-03", To: "site-02", Mirrors: []string{"hq"}}, {From: "site-04", To: "site-03", Mirrors: []string{"hq"}}},
	})
	local.Cut("site-02", "site-03", "site-04")
	local.restartWithExports(append(newSiteExports("hq/inbox/{realm}/"), api.PrefixRule{Realms: []string{"site-0[12]"}, Prefixes: []string{"hq/"}}), "hq-1")
	local.appendIDs("hq", "hq/employee", secret)
	local.appendIDs("hq", "hq/inbox/site-03/orders", "third-order")
	local.requireExported("site-02", "hq/employee")
	local.requireExported("site-03", "hq/inbox/site-03/orders")
	local.waitForLogText("site-04-1", "cannot relay it")
	local.requireNotStored("site-04", "hq/$realm", secret, "third-order")
	local.requireNotStored("site-03", "third-order", secret)
}

func TestRestoredSiteGetsWhatWasExportedMeanwhileAndNothingThatWasRevoked(t *testing.T) {
	local := startExportFleet(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1}, HQExports: []string{"hq/old/"}})
	fullPath, ownPath := filepath.Join(t.TempDir(), "full.backup"), filepath.Join(t.TempDir(), "own.backup")
	local.appendIDs("hq", "hq/old/stream", secret)
	local.appendIDs("hq", "hq/late/stream", "late-0")
	local.requireExported("site-01", "hq/old/stream")
	local.requireSuccess("site-01", "backup", fullPath)
	local.restartWithExports(newSiteExports("hq/late/"), "hq-1")
	local.requireExported("site-01", "hq/late/stream")

	local.replaceAllDisks("site-01")
	local.requireSuccess("site-01", "restore", fullPath, "--yes")
	local.requireExported("site-01", "hq/late/stream")

	// This is how an operator removes revoked streams from a site.
	local.requireSuccess("site-01", "backup", "--realm", "site-01", ownPath)
	local.replaceAllDisks("site-01")
	local.requireSuccess("site-01", "restore", ownPath, "--yes")
	local.requireExported("site-01", "hq/late/stream")
	local.requireNotStored("site-01", "late-0", secret)
}

func TestNamedConsumerAtASiteGetsEachEventOfALateStreamOnce(t *testing.T) {
	local := startExportFleet(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1}, HQExports: []string{"hq/prices"}})
	requireNext := func(id string) {
		for name, flags := range map[string][]string{"merged": nil, "origin": {"--realm", "hq"}} {
			arguments := append([]string{"replay", "--consumer", name, "--type", "Noted", "--limit", "1", "--json"}, flags...)
			require.Contains(t, local.requireSuccess("site-01", arguments...), id, name)
		}
	}
	local.appendIDs("hq", "hq/late", "late-0", "late-1", "late-2")
	local.appendIDs("hq", "hq/prices", "price-0")
	local.requireExported("site-01", "hq/prices")
	requireNext("price-0")
	local.restartWithExports(newSiteExports("hq/prices", "hq/late"), "hq-1")
	local.appendIDs("hq", "hq/late", "late-3")
	local.requireExported("site-01", "hq/late")
	for _, id := range []string{"late-0", "late-1", "late-2", "late-3"} {
		requireNext(id)
	}
}

func TestLeaderOutsideTheCopysetExportsWhatASiteWants(t *testing.T) {
	local := startExportFleet(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1, HQStorageNodes: 3, Workers: 1}, HQExports: []string{"hq/config/"}})
	_, others := local.findCopyset(newRecordingWriter(t, local.Fleet, placedSite))
	require.Equal(t, []string{"hq-1"}, others)
	site, hq := connectBuilds(t, local.Fleet, placedSite), connectBuilds(t, local.Fleet, "hq")
	hq.applySourceJob("value")
	hq.publishReportJob(site)
	site.requireBuiltOutput("first", placedSite+"/report/20270101", "value")
}
