package mqtt_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/knownissue"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/node"
	"github.com/kolvana/realmlog/test/harness"
)

func TestKnownIssueWillOfAFailedNodeNeedsMQTTAtTheLeader(t *testing.T) {
	t.Parallel()
	f := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 3}, MQTT: true, ConfigureNode: func(config *node.Config) {
		if config.Node != "hq-1" {
			config.Listen.MQTT = ""
		}
	}})
	f.WaitForFormat("hq", format.V4)
	f.WaitForReady(f.ListNodeNames("hq")...)
	connectWithWill(t, f.Node("hq-1").MQTTAddress, "valve", true)
	f.Kill("hq-1")
	f.WaitForLeader("hq")
	// Twice the documented delay of a will.
	time.Sleep(20 * time.Second)
	var events []api.Event
	store := f.NewClient("hq")
	harness.WaitUntil(t, func(ctx context.Context) (err error) {
		events, err = readStream(ctx, store, "hq/valve")
		return err
	})
	require.NotEmpty(t, events)
	knownissue.ExpectFailure(t, len(events) == 2, "a leader without listen.mqtt stores no will of a failed node")
}
