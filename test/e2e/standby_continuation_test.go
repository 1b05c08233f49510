package e2e

import (
	"context"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/consumergroup"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/node"
	"github.com/kolvana/realmlog/internal/store"
	"github.com/kolvana/realmlog/test/harness"
)

const (
	ordersStream   = "hq/orders/a"
	readingsStream = "site-01/orders/a"
)

var standbyShape = harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1, HasStandby: true}

// connectBothDataCentres returns a client of whichever data centre serves hq.
func (f exportFleet) connectBothDataCentres() *client.Client {
	// The calls must outlast the restart of the nodes on a slow host.
	return f.OpenClient(client.Config{Realm: "hq", Endpoints: append(f.Realm("hq").Endpoints(), f.Realm(fleet.Standby).Endpoints()...), RetryTimeout: time.Minute})
}

func (f exportFleet) cutStandbyOff() {
	f.WaitForMirror(fleet.Standby, "hq")
	f.Cut(fleet.Standby)
	f.WaitForStatus("standby-1", func(status api.Status) bool { return !status.Failover.IsLinked })
}

// runningConsumer is a named consumer whose filter also selects its own saves.
type runningConsumer struct {
	*client.Consumer
	t        *testing.T
	nextPage func() (api.EventPage, error, bool)
	token    api.Token
}

func openRunningConsumer(t *testing.T, store *client.Client, name string, progress api.Progress) (*runningConsumer, error) {
	filter := api.Filter{Types: []string{newAppendOfIDs(ordersStream, api.AnyVersion, "any").Events[0].Type, consumergroup.CursorEventType}}
	consumer, err := client.ResumeConsumer(t.Context(), store, name, api.ReadEventsRequest{Filter: filter, Wait: true}, progress)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(t.Context(), 3*harness.Timeout)
	nextPage, stop := iter.Pull2(consumer.ReadPages(ctx))
	t.Cleanup(func() {
		cancel()
		stop()
	})
	return &runningConsumer{Consumer: consumer, t: t, nextPage: nextPage}, nil
}

// receiveOrders acknowledges pages until they have had count orders, and returns the IDs of those.
func (c *runningConsumer) receiveOrders(count int) (ids []string) {
	c.t.Helper()
	for len(ids) < count {
		page, err, isOpen := c.nextPage()
		require.NoError(c.t, err)
		require.True(c.t, isOpen, "the pages have ended after orders %v", ids)
		for _, received := range page.Events {
			if strings.Contains(received.Stream, "/orders/") {
				ids = append(ids, received.ID)
			}
			c.Acknowledge(received)
		}
		c.token = page.Token
	}
	return ids
}

func TestPlannedSwitchNeedsNoConfirmationAndContinuesJobs(t *testing.T) {
	shape := standbyShape
	shape.Workers = 1
	local := startExportFleet(t, harness.Options{Shape: shape, TLS: true})
	jobs := filepath.Join(t.TempDir(), "jobs.yaml")
	require.NoError(t, os.WriteFile(jobs, []byte(`jobs: [{name: item, partition: "item/{name}", command: [sh, -c, 'echo -n built > "$REALMLOG_OUTPUT"'], realms: [hq]}]`), 0o600))
	local.requireSuccess("hq", "job", "apply", jobs)
	builds := connectBuilds(t, local.Fleet, "hq")
	local.Stop("hq-worker-1")
	builds.wantItem("open")
	builds.Client = local.connectBothDataCentres()
	readOrders := func(processRealm string) (ids []string) {
		for _, kind := range []string{"--consumer", "--group"} {
			ids = append(ids, extractPrintedIDs(local.requireSuccess(processRealm, "replay", "--json", "--stream-prefix", ordersStream, kind, "orders"))...)
		}
		return ids
	}
	local.appendIDs("hq", ordersStream, "0")
	require.Equal(t, []string{"0", "0"}, readOrders("hq"))
	ctx, cancel := context.WithTimeout(t.Context(), 5*harness.Timeout)
	defer cancel()
	member, err := client.JoinGroup(ctx, local.connectBothDataCentres(), "running", client.GroupOptions{GroupSettings: api.GroupSettings{StreamPrefix: ordersStream}, Wait: true})
	require.NoError(t, err)
	nextPage, stop := iter.Pull2(member.ReadPages(ctx))
	defer stop()
	// A member whose lease has expired on a stalled host receives its last event again.
	awaitOrder := func(id string) {
		for received := ""; received != id; {
			page, err, _ := nextPage()
			require.NoError(t, err)
			require.NotEmpty(t, page.Events)
			received = page.Events[len(page.Events)-1].ID
			member.Acknowledge(page.Events[len(page.Events)-1])
		}
	}
	awaitOrder("0")

	for index, processRealm := range []string{fleet.Standby, "hq"} {
		require.True(t, local.promote(processRealm, "--planned").IsLossless)
		id := fmt.Sprint(index + 1)
		// The expected version has no history, and from the second round on it names an event of a promoted realm.
		_, err := appendUntilAnswered(ctx, local.NewClient(processRealm), newAppendOfIDs(ordersStream, api.Version(index), id))
		require.NoError(t, err)
		require.Equal(t, []string{id, id}, readOrders(processRealm))
		awaitOrder(id)
		builds.awaitWant("open", api.WantSatisfied)
		other := map[string]string{fleet.Standby: "hq-1", "hq": "standby-1"}[processRealm]
		local.WaitForStatus(other, func(status api.Status) bool { return status.Realm == fleet.Standby && status.Failover.IsLinked })
	}
	require.NoError(t, member.Close())
}

func TestConsumersLoseOnlyWhatTheStandbyLacked(t *testing.T) {
	local := startExportFleet(t, harness.Options{Shape: standbyShape})
	local.appendIDs("hq", ordersStream, "kept")
	running, err := openRunningConsumer(t, local.connectBothDataCentres(), "running", api.Progress{})
	require.NoError(t, err)
	require.Equal(t, []string{"kept"}, running.receiveOrders(1))
	keptToken, err := local.drainGroup("orders", "")
	require.NoError(t, err)

	// The standby lacks an event of the site and the saves that follow it, but no other event of hq.
	local.cutStandbyOff()
	local.appendIDs("site-01", readingsStream, "resent")
	require.Equal(t, []string{"resent"}, running.receiveOrders(1))
	harness.WaitUntil(t, func(ctx context.Context) error {
		page, err := local.NewClient("hq").ReadStream(ctx, api.ReadStreamRequest{Stream: "hq/consumer/running", Backward: true, Limit: 1})
		if err == nil && !strings.Contains(string(page.Events[0].Data), `"token"`) {
			err = fmt.Errorf("the consumer has not saved a token")
		}
		return err
	})
	_, err = local.drainGroup("orders", keptToken)
	require.NoError(t, err)
	local.appendIDs("site-01", readingsStream, "after-saves")
	require.Equal(t, []string{"after-saves"}, running.receiveOrders(1))
	lostPosition := local.appendIDs("hq", ordersStream, "lost")
	lostToken, err := local.drainGroup("orders", keptToken)
	require.NoError(t, err)
	local.Kill("hq-1")
	promotion := local.promote(fleet.Standby)
	require.False(t, promotion.IsLossless)

	promoted := local.connectBothDataCentres()
	_, err = openRunningConsumer(t, promoted, "unknown", api.Progress{})
	require.ErrorContains(t, err, "--processed")
	_, err = client.JoinGroup(t.Context(), promoted, "orders", client.GroupOptions{Progress: api.Progress{Processed: lostToken}})
	require.Error(t, err)
	lost := api.AsError(err, api.CodeInternal).Lost
	require.NotNil(t, lost, "%v", err)
	require.Equal(t, promotion.ParentPosition+1, lost.First)
	require.GreaterOrEqual(t, lost.Last, lostPosition)
	member, err := client.JoinGroup(t.Context(), promoted, "orders", client.GroupOptions{Progress: api.Progress{Processed: keptToken}})
	require.NoError(t, err)
	require.NoError(t, member.Close())

	local.appendIDs(fleet.Standby, ordersStream, "new")
	local.waitForIDs(fleet.Standby, "site-01", readingsStream, "resent", "after-saves")
	resumed, err := openRunningConsumer(t, promoted, "other", api.Progress{Processed: running.token})
	require.NoError(t, err)
	require.Equal(t, []string{"new"}, resumed.receiveOrders(1))
	require.NoError(t, resumed.Close())
}

func TestRunningConsumerOutlastsAPromotionThatHasLostItsSaves(t *testing.T) {
	local := startExportFleet(t, harness.Options{Shape: standbyShape})
	local.appendIDs("hq", ordersStream, "kept")
	local.cutStandbyOff()
	running, err := openRunningConsumer(t, local.connectBothDataCentres(), "running", api.Progress{})
	require.NoError(t, err)
	require.Equal(t, []string{"kept"}, running.receiveOrders(1))
	local.appendIDs("site-01", readingsStream, "resent")
	require.Equal(t, []string{"resent"}, running.receiveOrders(1))
	local.Kill("hq-1")
	local.promote(fleet.Standby)

	local.appendIDs(fleet.Standby, ordersStream, "new")
	require.Equal(t, []string{"new"}, running.receiveOrders(1))
	require.NoError(t, running.Close())
	local.appendIDs("site-01", readingsStream, "later")
	restarted, err := openRunningConsumer(t, local.connectBothDataCentres(), "running", api.Progress{})
	require.NoError(t, err)
	require.Equal(t, []string{"later"}, restarted.receiveOrders(1))
	require.NoError(t, restarted.Close())
}

func TestPromotedRealmContinuesTheArchiveWithoutUploadingItAgain(t *testing.T) {
	directory := t.TempDir()
	local := startExportFleet(t, harness.Options{Shape: standbyShape, ArchiveURL: "file://" + directory, ConfigureNode: func(config *node.Config) {
		if config.Failover != nil {
			config.Archive.Interval, config.Retention.MaxBytes = time.Second, store.MinRetentionBytes
		}
	}})
	writer := newRecordingWriter(t, local.Fleet, "site-01")
	writer.newEvent = newIncompressibleEvent
	findFirstSegments := func() []string {
		paths, err := filepath.Glob(filepath.Join(directory, "hq/*/segments/*/*/*-site-01.0-1-*.events"))
		require.NoError(t, err)
		return paths
	}
	waitUntilArchived := func(processRealm string) {
		end := local.WaitForMirror(processRealm, "site-01")
		local.WaitForStatus(processRealm+"-1", func(status api.Status) bool { return findStoredLog(status, "site-01").ArchivedPosition >= end })
	}
	for len(findFirstSegments()) == 0 {
		writer.appendEvents(1000)
		waitUntilArchived("hq")
	}
	expected := local.replay("site-01-1", "site-01")
	local.promote(fleet.Standby, "--planned")
	writer.appendEvents(10)
	waitUntilArchived(fleet.Standby)
	require.Len(t, findFirstSegments(), 1)
	require.Zero(t, harness.RunCommand(t, "verify", "--archive", "file://"+directory).ExitCode)
	require.Equal(t, expected[len(expected)-1].ID, local.replay("standby-1", "site-01")[len(expected)-1].ID)
}
