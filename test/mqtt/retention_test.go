package mqtt_test

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"testing"

	v3 "github.com/eclipse/paho.mqtt.golang/packets"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/history"
	"github.com/kolvana/realmlog/test/harness"
)

// deleteUpTo appends to stream until retention at the node site-01-1 has deleted position of the realm of stream.
func (f fixture) deleteUpTo(stream string, position api.Position) {
	realm, _ := api.SplitStream(stream)
	filler := make([]byte, api.MaxEventBytes)
	for range 40 {
		_, _ = rand.Read(filler)
		f.appendPayloads(stream, string(filler))
	}
	harness.WaitUntil(f.t, func(context.Context) error {
		logs := f.FetchStatus("site-01-1").Storage.Logs
		if slices.ContainsFunc(logs, func(log api.StoredLog) bool { return log.Name == realm && log.FirstLocalPosition > position }) {
			return nil
		}
		return fmt.Errorf("the site has not deleted position %d of realm %s", position, realm)
	})
}

func TestSessionsOutlastRetentionAtACutOffSite(t *testing.T) {
	f := startFleet(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1}, ArchiveURL: "file://" + t.TempDir(), RetentionBytes: 32 << 20})
	f.store = f.NewClient("site-01")
	address := f.Node("site-01-1").MQTTAddress
	devices := map[string]v3Client{}
	for _, name := range []string{"offline", "stalled", "idle"} {
		devices[name], _ = connectV3(t, dial(t, address), newV3Connect(name, false))
		devices[name].subscribe("commands/" + name)
	}
	devices["offline"].disconnect()
	f.appendPayloads("site-01/commands/stalled", "deleted")
	receiveV3[*v3.PublishPacket](devices["stalled"])
	f.appendPayloads("site-01/commands/idle", "acknowledged")
	devices["idle"].receivePayloads("acknowledged")
	const sealedStream = "site-01/mqtt/dead-letter"
	_, err := f.store.Append(t.Context(), api.StreamAppend{Stream: sealedStream, ExpectedVersion: api.NoStream, Events: []api.NewEvent{{ID: "1", Type: "T", Seal: true}}})
	require.NoError(t, err)
	f.deleteUpTo("site-01/filler", f.FetchStatus("site-01-1").Position)
	f.waitForSavedPosition("idle")
	f.Cut("site-01")
	f.Kill("site-01-1")
	f.Restart("site-01-1")
	f.WaitForReady("site-01-1")

	for name := range devices {
		var answer *v3.ConnackPacket
		devices[name], answer = connectV3(t, dial(t, address), newV3Connect(name, false))
		require.True(t, answer.SessionPresent, name)
	}
	// A subscription that waits for the uplink does not delay the messages of its client, nor does the sealed stream.
	devices["stalled"].publish("$invalid", "unroutable")
	f.requirePayloads(sealedStream+"-2", "unroutable")
	for name := range devices {
		f.appendPayloads("site-01/commands/"+name, "new")
	}
	devices["offline"].receivePayloads("new")
	devices["idle"].receivePayloads("new")
	f.Heal("site-01")
	devices["stalled"].receivePayloads("deleted", "new")
}

// waitForSavedPosition waits until the session of clientID at site-01 resumes after the deleted events.
func (f fixture) waitForSavedPosition(clientID string) {
	harness.WaitUntil(f.t, func(ctx context.Context) error {
		page, err := f.store.ReadLatest(ctx, api.ReadLatestRequest{StreamPrefix: "site-01/mqtt/session/"})
		firstLocal := f.FetchStatus("site-01-1").Storage.Logs[0].FirstLocalPosition
		for _, stored := range page.Events {
			var record struct {
				ClientID      string `json:"client_id"`
				Subscriptions []struct{ Token api.Token }
			}
			require.NoError(f.t, json.Unmarshal(stored.Data, &record))
			token, err := history.DecodeToken(record.Subscriptions[0].Token)
			require.NoError(f.t, err)
			if record.ClientID == clientID && token.Cursor >= api.Cursor(firstLocal) {
				return nil
			}
		}
		return errors.Join(err, fmt.Errorf("the session of %q resumes before position %d", clientID, firstLocal))
	})
}

func TestSubscriptionSkipsDeletedEventsOfAFilteredCopyWithARecord(t *testing.T) {
	f := startFleet(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1}, HQExports: []string{"hq/commands/"}, ArchiveURL: "file://" + t.TempDir(), RetentionBytes: 32 << 20})
	f.appendPayloads("hq/not-exported", "hidden")
	f.WaitForMirror("site-01", "hq")
	address := f.Node("site-01-1").MQTTAddress
	device, _ := connectV3(t, dial(t, address), newV3Connect("device", false))
	device.subscribe("$realms/hq/commands/7")
	device.disconnect()
	f.appendPayloads("hq/commands/7", "deleted")
	f.deleteUpTo("hq/commands/filler", f.FetchStatus("hq-1").Position)
	f.appendPayloads("hq/commands/7", "new")
	// The restart empties the caches.
	f.Restart("site-01-1")
	f.WaitForReady("site-01-1")
	device, _ = connectV3(t, dial(t, address), newV3Connect("device", false))
	device.receivePayloads("new")
	f.store = f.NewClient("site-01")
	skips, err := readStream(t.Context(), f.store, "site-01/mqtt/session/skipped")
	require.NoError(t, err)
	require.Contains(t, string(skips[0].Data), `"client_id":"device","filter":"$realms/hq/commands/7","realm":"hq"`)
}
