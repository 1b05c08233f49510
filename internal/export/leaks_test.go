package export_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/store/machine"
)

func TestVariableOfAnInputGrantsOnlyATimeOrTheNameOfTheSite(t *testing.T) {
	hq := newOrigin(t, machine.Config{})
	site := hq.newReceiver(machine.Config{Realm: "site-01"}, "id")
	hq.electLeader("hq/public")
	hq.publishJob("site-*", "@hq/plan/{site}", "@hq/model/{day}")
	isGranted := map[string]bool{
		"hq/plan/site-01": true, "hq/model/2027-01-01": true,
		"hq/plan/site-02": false, "hq/plan/0042": false, "hq/model/private": false,
	}
	for name := range isGranted {
		hq.buildPartition(name, model.NewRunID("hq", model.GenerateNonce()))
		site.sendWant(name)
	}
	site.catchUp()
	for name, expected := range isGranted {
		require.Equal(t, expected, site.countStored(model.PartitionStream(name)) > 0, name)
		require.Equal(t, expected, hq.checkPartitions("site-01", name) == "", name)
	}
}

// recordSecretInputs builds hq/public/report from partitions of which site may see only the first two.
func (o *origin) recordSecretInputs(runID string) model.PartitionRecord {
	record := model.PartitionRecord{
		RunID: runID, Job: "report", Message: "input hq/secret/salaries has another version",
		Trace: model.Trace{Tick: new(model.TickTrace).SentBy("secret-site")},
		Inputs: []api.Instance{
			{Partition: "hq/public/model", RunID: "hq.model"}, {Partition: "site/forecast", RunID: "site.forecast"},
			{Partition: "hq/secret/salaries", RunID: "hq.input"}, {Partition: "secret-site/forecast", RunID: "secret-site.1"},
		},
		DiscoveredInputs: []string{"hq/public/model", "hq/secret/salaries"}, OmittedInputs: []string{"hq/secret/bonus"},
	}
	batch := model.NewBatch("hq", runID)
	batch.Add(model.PartitionStream("hq/public/report"), api.AnyVersion, model.TypePartitionBuilt, record)
	o.commitAppends(batch.Appends())
	return record
}

func TestRecordOfAnExportedPartitionNamesNoHiddenInput(t *testing.T) {
	hq := newOrigin(t, machine.Config{})
	site := hq.newReceiver(siteConfig, "id")
	hq.electLeader("hq/prices/")
	site.catchUp()
	hq.recordSecretInputs("hq.backfilled")
	hq.electLeader("hq/build/partition/public/")
	site.catchUp()
	expected := hq.recordSecretInputs("hq.live")
	site.catchUp()

	events, _ := readStream(site.Node, model.PartitionStream("hq/public/report"))
	require.Len(t, events, 2)
	for _, stored := range events {
		require.NotContains(t, string(stored.Data), "secret")
		record, err := model.Decode[model.PartitionRecord](stored)
		require.NoError(t, err)
		require.Equal(t, expected.Inputs[:2], record.Inputs[:2])
		require.Equal(t, "hq.input", record.Inputs[2].RunID)
		require.Equal(t, "hq/public/model", record.DiscoveredInputs[0])
		for _, name := range []string{record.Inputs[2].Partition, record.Inputs[3].Partition, record.OmittedInputs[0]} {
			site.requireRefused(model.PartitionStream(name))
		}
	}
}

func TestRecordsAreRedactedFromTheFirstSelectionAfterAnUpgrade(t *testing.T) {
	hq := newOriginWithFormat(t, machine.Config{}, format.V2)
	site := hq.newReceiver(siteConfig, "id")
	hq.electLeader("hq/build/partition/public/")
	hq.recordSecretInputs("hq.before")
	site.catchUp()
	hq.format = format.V3
	hq.appendEvents("hq/private/", 1)
	hq.commitPlans()
	hq.recordSecretInputs("hq.after")
	site.catchUp()

	events, _ := readStream(site.Node, model.PartitionStream("hq/public/report"))
	require.Contains(t, string(events[0].Data), "secret", "a stored copy must stay valid")
	require.NotContains(t, string(events[1].Data), "secret")
	emptyNode := hq.newReceiver(siteConfig, "id")
	emptyNode.catchUp()
	require.Equal(t, site.readBoundary(), emptyNode.readBoundary())

	// A node of format version 2 decodes a selection as an object.
	sent, _ := readStream(site.Node, "hq/$exports/site/id")
	stored, _ := readStream(hq.Node, "hq/$exports/site/id")
	require.NoError(t, json.Unmarshal(sent[1].Data, new(struct{})), "a subscriber must accept it")
	require.Error(t, json.Unmarshal(stored[1].Data, new(struct{})), "a relay must refuse it")
}

func TestInvalidationOfAnExportedConsumerOmitsTheReasonOfAHiddenTaint(t *testing.T) {
	hq := newOrigin(t, machine.Config{})
	site := hq.newReceiver(siteConfig, "id")
	hq.electLeader("hq/build/partition/public/")
	site.catchUp()
	instances := []api.Instance{{Partition: "hq/public/report", RunID: "hq.report"}}
	batch := model.NewBatch("hq", "taints")
	for _, reason := range []string{`"secret-site has reported wrong salaries"`, model.ReplacedReason, model.LostReason} {
		batch.Add(model.InvalidationStream("hq"), api.AnyVersion, model.TypeInstancesTainted, model.TaintCreated{Instances: instances, Reason: reason})
	}
	hq.commitAppends(batch.Appends())
	site.catchUp()

	events, _ := readStream(site.Node, model.InvalidationStream("hq"))
	var reasons []string
	for _, stored := range events {
		announced, err := model.Decode[model.TaintCreated](stored)
		require.NoError(t, err)
		require.Equal(t, instances, announced.Instances)
		reasons = append(reasons, announced.Reason)
	}
	require.Equal(t, []string{"realm hq has the reason", model.ReplacedReason, model.LostReason}, reasons)
}

func TestPrefixOfSystemStreamsExportsNoCheckpointPages(t *testing.T) {
	const pages, roots = "hq/$checkpoint/pages", "hq/$checkpoint"
	for _, otherPrefix := range []string{"hq/prices/", "hq/build/partition/"} {
		hq := newOrigin(t, machine.Config{})
		site := hq.newReceiver(siteConfig, "id")
		hq.electLeader(otherPrefix)
		site.catchUp()
		hq.commitAppends(hq.newAppend(pages, roots))
		hq.electLeader(otherPrefix, "hq/$")
		site.catchUp()
		hq.commitAppends(hq.newAppend(pages, roots))
		site.catchUp()
		site.requireExported(roots)
		site.requireRefused(pages)
		require.False(t, site.receivedStreams[pages])

		hq.electLeader("hq/")
		site.catchUp()
		site.requireExported(pages)
		emptyNode := hq.newReceiver(siteConfig, "id")
		emptyNode.catchUp()
		require.Equal(t, site.readBoundary(), emptyNode.readBoundary())
	}
}

func TestCheckpointPagesAreOmittedFromTheFirstSelectionAfterAnUpgrade(t *testing.T) {
	const pages = "hq/$checkpoint/pages"
	hq := newOriginWithFormat(t, machine.Config{}, format.V3)
	site := hq.newReceiver(siteConfig, "id")
	hq.electLeader("hq/$checkpoint")
	hq.commitAppends(hq.newAppend(pages))
	site.catchUp()
	hq.format = format.V4
	hq.appendEvents("hq/private/", 1)
	hq.commitPlans()
	hq.commitAppends(hq.newAppend(pages))
	site.catchUp()
	require.Equal(t, 1, site.countStored(pages), "a stored copy must stay valid, and get no later page")
	site.requireRefused(pages)
	emptyNode := hq.newReceiver(siteConfig, "id")
	emptyNode.catchUp()
	require.Equal(t, site.readBoundary(), emptyNode.readBoundary())
}
