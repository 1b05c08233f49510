package mqtt_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	v3 "github.com/eclipse/paho.mqtt.golang/packets"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/test/harness"
)

// nodeFault keeps one node from serving its devices between inject and heal.
type nodeFault struct {
	isAtLeader   bool
	inject, heal func(f fixture, victim string)
}

func listNodeFaults() map[string]nodeFault {
	restart := func(f fixture, victim string) { f.Restart(victim) }
	unblock := func(f fixture, _ string) { f.BlockPeers("hq") }
	blockDirection := func(isInbound bool) func(fixture, string) {
		return func(f fixture, victim string) {
			var pairs []fleet.NodePair
			for _, other := range f.ListNodeNames("hq") {
				if pair := (fleet.NodePair{victim, other}); other != victim {
					if isInbound {
						slices.Reverse(pair[:])
					}
					pairs = append(pairs, pair)
				}
			}
			f.BlockPeers("hq", pairs...)
		}
	}
	return map[string]nodeFault{
		"stopped follower":            {false, func(f fixture, victim string) { f.Stop(victim) }, restart},
		"wiped leader":                {true, func(f fixture, victim string) { f.Wipe(victim) }, restart},
		"paused leader":               {true, func(f fixture, victim string) { f.Pause(victim) }, func(f fixture, victim string) { f.Resume(victim) }},
		"leader that hears no peer":   {true, blockDirection(true), unblock},
		"follower that no peer hears": {false, blockDirection(false), unblock},
		"partitioned follower with a wrong clock": {false, func(f fixture, victim string) {
			f.SetClockOffset(victim, time.Hour)
			f.PartitionPeers("hq", victim)
		}, unblock},
		"leader with a stalled disk": {
			true,
			func(f fixture, victim string) { f.SetSyncDelay(victim, time.Hour) },
			func(f fixture, victim string) { f.SetSyncDelay(victim, 0) },
		},
	}
}

func TestSessionsAndWillsOutlastEachFaultOfTheirNode(t *testing.T) {
	t.Parallel()
	for name, fault := range listNodeFaults() {
		t.Run(name, func(t *testing.T) {
			f := startFleet(t, harness.Options{Shape: harness.Shape{HQNodes: 3}, ProxyPeers: true})
			f.WaitForFormat("hq", format.V4)
			f.WaitForReady(f.ListNodeNames("hq")...)
			victim := f.WaitForLeader("hq")
			if !fault.isAtLeader {
				victim = f.ListFollowers("hq")[0]
			}
			f.checkSessionsAndWills(victim, fault)
		})
	}
}

// checkSessionsAndWills has one device of victim for each way in which a connection can end during fault.
func (f fixture) checkSessionsAndWills(victim *fleet.Node, fault nodeFault) {
	connectWithWill(f.t, victim.MQTTAddress, "disconnected", true).disconnect()
	vanished := connectWithWill(f.t, victim.MQTTAddress, "vanished", false)
	vanished.subscribe("commands")
	replaced := connectWithWill(f.t, victim.MQTTAddress, "moved", false)
	replaced.subscribe("commands")

	fault.inject(f, victim.Name)
	require.NoError(f.t, vanished.Close())
	survivor := (*f.listAddresses(victim.Name))[0]
	moved := f.resumeSession(survivor, "moved")
	moved.publish("moved", "returned")
	// The victim may have closed this socket.
	_ = newV3Publish("moved", 1, 2, "late").Write(replaced)
	f.requirePayloads("hq/vanished", "online", "offline")
	f.appendPayloads("hq/commands", "open")
	moved.receivePayloads("open")

	fault.heal(f, victim.Name)
	f.WaitForReady(victim.Name)
	require.NoError(f.t, replaced.SetDeadline(time.Now().Add(harness.Timeout)))
	_, err := io.Copy(io.Discard, replaced)
	require.NotErrorIs(f.t, err, os.ErrDeadlineExceeded)
	f.resumeSession(victim.MQTTAddress, "vanished").receivePayloads("open")
	f.requirePayloads("hq/vanished", "online", "offline")
	f.requirePayloads("hq/disconnected", "online")
	events, err := readStream(f.t.Context(), f.store, "hq/moved")
	require.NoError(f.t, err)
	require.Equal(f.t, "returned", string(events[len(events)-1].Data), "a replaced connection stores no message and no will")
}

// resumeSession repeats a CONNECT without a will until the node at address accepts it.
func (f fixture) resumeSession(address, clientID string) (device v3Client) {
	harness.WaitUntil(f.t, func(context.Context) error {
		device = v3Client{dial(f.t, address), f.t}
		device.send(newV3Connect(clientID, false))
		received, err := v3.ReadPacket(device)
		answer, _ := received.(*v3.ConnackPacket)
		if err != nil || answer.ReturnCode != v3.Accepted {
			return errors.Join(fmt.Errorf("the CONNECT of %s got %v", clientID, received), err)
		}
		require.True(f.t, answer.SessionPresent, clientID)
		return nil
	})
	return device
}
