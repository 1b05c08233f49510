package kafka

import (
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/test/harness"
)

func (f fixture) createBackup(realm string) string {
	path := filepath.Join(f.t.TempDir(), realm+".backup")
	f.runSuccessfully(realm, "backup", path)
	return path
}

// restoreBackup loses the events after the backup. The realm has one node.
func (f fixture) restoreBackup(realm, path string) {
	f.Wipe(realm + "-1")
	f.Restart(realm + "-1")
	f.FetchStatus(realm + "-1")
	f.runSuccessfully(realm, "restore", path, "--yes", "--ignore-copies", "*")
}

func (f fixture) consumeAfter(record *kgo.Record) *kgo.Client {
	return f.consumePartition(record.Topic, record.Partition, kgo.NewOffset().At(record.Offset+1))
}

func TestOffsetOfAResolvedForkIsRefusedAndTheSharedPrefixContinues(t *testing.T) {
	f := startFleet(t, harness.Options{Shape: harness.Shape{Sites: 2, Nodes: 1, HQNodes: 1}})
	shared := f.appendEvents("site-01/orders/a", "shared", 3)
	backup := f.createBackup("site-01")
	lost := f.appendEvents("site-01/orders/a", "lost", 5)
	number, otherNumber := f.findPartition("site-01"), f.findPartition("site-02")
	live := f.consumePartition(orderTopic, number, kgo.NewOffset().AtStart())
	records := f.pollRecords(live, len(shared)+len(lost))

	f.restoreBackup("site-01", backup)
	replacing := f.appendEvents("site-01/orders/a", "replacing", 20)
	f.WaitForStatus("hq-1", func(status api.Status) bool {
		return slices.ContainsFunc(status.Mirrors, func(mirror api.MirrorStatus) bool { return mirror.Fork != "" })
	})
	f.runSuccessfully("hq", "fork", "resolve", "site-01", "--yes")
	f.WaitForMirror("hq", "site-01")

	f.requireRefusal(live, kerr.PolicyViolation)
	for _, record := range records[len(shared):] {
		f.requireRefusal(f.consumeAfter(record), kerr.PolicyViolation)
	}
	require.Equal(t, replacing, listIDs(f.pollRecords(f.consumeAfter(records[len(shared)-1]), len(replacing))))
	require.Equal(t, number, f.findPartition("site-01"))
	require.Equal(t, otherNumber, f.findPartition("site-02"))

	events := f.replayOrigin("site-01")
	whole := f.pollRecords(f.consumePartition(allTopic, number, kgo.NewOffset().AtStart()), len(events))
	for index, record := range whole {
		position, hasPosition := mapHeaders(record)["position"]
		if !hasPosition {
			position = strconv.FormatInt(record.Offset+1, 10)
		}
		require.Equal(t, []string{events[index].ID, strconv.Itoa(index + 1)}, []string{mapHeaders(record)["id"], position})
	}
	end := f.listOffset(f.connectConsumer(), orderTopic, number, -1)
	next := f.appendEvents("site-01/orders/a", "next", 1)
	require.Equal(t, next, listIDs(f.pollRecords(f.consumePartition(orderTopic, number, kgo.NewOffset().At(end)), 1)))
}

func TestRestoreGivesNoOffsetAndNoPartitionToOtherEvents(t *testing.T) {
	f := startFleet(t, harness.Options{Shape: harness.Shape{Sites: 3, Nodes: 1, HQNodes: 1}})
	// A new headquarters meets the sites one after another.
	f.Kill("site-01-1", "site-02-1", "site-03-1")
	f.Wipe("hq-1", "site-01-1", "site-02-1", "site-03-1")
	f.initializeRealm("hq")
	f.initializeRealm("site-01")
	kept := f.appendEvents("site-01/orders/a", "kept", 2)
	f.appendEvents("hq/orders/a", "own", 1)
	live := f.connectConsumer(kgo.ConsumeTopics(orderTopic))
	keptRecords := slices.DeleteFunc(f.pollRecords(live, 3), func(record *kgo.Record) bool { return record.Partition == 0 })
	require.Equal(t, kept, listIDs(keptRecords))
	backup := f.createBackup("hq")

	f.initializeRealm("site-02")
	f.appendEvents("site-02/orders/a", "second", 1)
	second := f.pollRecords(live, 1)[0]
	require.EqualValues(t, 2, second.Partition, "a new site is a new partition")
	f.appendEvents("hq/orders/a", "lost", 1)
	lost := f.pollRecords(live, 1)[0]
	live.Close()

	f.Kill("site-02-1")
	f.restoreBackup("hq", backup)
	f.appendEvents("hq/orders/a", "replacing", 20)
	f.initializeRealm("site-03")
	third := f.appendEvents("site-03/orders/a", "third", 20)
	f.WaitForMirror("hq", "site-03")
	require.Equal(t, second.Partition, f.findPartition("site-03"))

	f.requireRefusal(f.consumeAfter(lost), kerr.PolicyViolation)
	f.requireRefusal(f.consumeAfter(second), kerr.PolicyViolation)
	thirdRecords := f.pollRecords(f.consumePartition(orderTopic, second.Partition, kgo.NewOffset().AtStart()), len(third))
	require.Equal(t, third, listIDs(thirdRecords))
	require.Equal(t, third[1:], listIDs(f.pollRecords(f.consumeAfter(thirdRecords[0]), len(third)-1)))
	require.Equal(t, kept[1:], listIDs(f.pollRecords(f.consumeAfter(keptRecords[0]), 1)))
}

func (f fixture) initializeRealm(realm string) {
	f.Restart(realm + "-1")
	f.FetchStatus(realm + "-1")
	f.runSuccessfully(realm, "init")
	f.WaitForReady(realm + "-1")
}
