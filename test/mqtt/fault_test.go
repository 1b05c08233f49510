package mqtt_test

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	v3 "github.com/eclipse/paho.mqtt.golang/packets"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/checker"
	"github.com/kolvana/realmlog/test/harness"
)

var killCount = flag.Int("kills", 3, "count of nodes that TestDevicesLoseNothingWhileNodesAreKilled kills")

const (
	// windowSize is the count of messages that a device has in flight, and of its packet IDs.
	windowSize = 16
	// sendInterval bounds the length of the history.
	sendInterval = 2 * time.Millisecond
)

// device is an MQTT 3.1.1 client with a persistent session. It also abandons connections at random,
// with packets in flight, and leaves them open as a lost link would.
type device struct {
	checker.DeviceHistory
	topic, stream string
	qos           byte
	// isSubscriber makes the device receive topic into Stored, instead of publishing.
	isSubscriber bool

	// receivedCount counts the messages that have got their PUBREC.
	receivedCount int
	// progress is AcknowledgedCount, or the count of distinct deliveries.
	progress  atomic.Int64
	violation error
	// conn is the latest connection.
	conn atomic.Pointer[net.Conn]
}

// addressList has the addresses that devices dial.
type addressList struct{ atomic.Pointer[[]string] }

func formatReading(number int) string { return fmt.Sprintf(`{"number": %d}`, number) }

func parseReading(payload []byte) int {
	reading := struct{ Number int }{-1}
	_ = json.Unmarshal(payload, &reading)
	return reading.Number
}

func selectPacketID(number int) uint16 { return uint16(number%windowSize + 1) }

func (d *device) run(ctx context.Context, random *rand.Rand, addresses *addressList) {
	for ; d.violation == nil && ctx.Err() == nil; _ = notify.Sleep(ctx, 20*time.Millisecond) {
		candidates := *addresses.Load()
		conn, err := net.Dial("tcp", candidates[random.IntN(len(candidates))])
		if err != nil {
			continue
		}
		d.conn.Store(&conn)
		context.AfterFunc(ctx, func() { _ = conn.Close() })
		if d.useConnection(ctx, conn, 1+random.IntN(400)) != nil || d.isSubscriber {
			_ = conn.Close()
		}
	}
}

// leaveNode ends the device's connection if that is to address, as a timeout would.
func (d *device) leaveNode(address string) {
	if conn := d.conn.Load(); conn != nil && (*conn).RemoteAddr().String() == address {
		_ = (*conn).SetDeadline(time.Now())
	}
}

// useConnection returns nil after packetCount packets from the node.
func (d *device) useConnection(ctx context.Context, conn net.Conn, packetCount int) error {
	input := bufio.NewReader(conn)
	if err := newV3Connect(d.Device, false).Write(conn); err != nil {
		return err
	}
	for range 1 + packetCount {
		received, err := v3.ReadPacket(input)
		if err != nil {
			return err
		}
		answers, err := d.handlePacket(received)
		if err != nil {
			return err
		}
		for ; !d.isSubscriber && d.SentCount < d.AcknowledgedCount+windowSize; d.SentCount++ {
			answers = append(answers, newV3Publish(d.topic, d.qos, selectPacketID(d.SentCount), formatReading(d.SentCount)))
			_ = notify.Sleep(ctx, sendInterval)
		}
		for _, answer := range answers {
			if err := answer.Write(conn); err != nil {
				return err
			}
		}
	}
	return nil
}

func (d *device) handlePacket(received v3.ControlPacket) (answers []v3.ControlPacket, _ error) {
	switch received := received.(type) {
	case *v3.ConnackPacket:
		if received.ReturnCode != v3.Accepted {
			return nil, errors.New("the node has refused the connection")
		}
		if !received.SessionPresent && (d.SentCount > 0 || d.isSubscriber) {
			d.violation = errors.New("the session is lost")
		}
		return d.listResends(), d.violation
	case *v3.PubrecPacket:
		d.countAcknowledgement(&d.receivedCount, received.MessageID)
		return []v3.ControlPacket{newV3Release(received.MessageID)}, d.violation
	case *v3.PubackPacket, *v3.PubcompPacket:
		d.countAcknowledgement(&d.AcknowledgedCount, received.Details().MessageID)
		d.progress.Store(int64(d.AcknowledgedCount))
	case *v3.PublishPacket:
		number := parseReading(received.Payload)
		d.Stored = append(d.Stored, number)
		d.progress.Store(max(d.progress.Load(), int64(number+1)))
		return []v3.ControlPacket{newV3Puback(received.MessageID)}, nil
	}
	return nil, d.violation
}

func (d *device) countAcknowledgement(count *int, packetID uint16) {
	if packetID != selectPacketID(*count) {
		d.violation = fmt.Errorf("packet %d is acknowledged, expected %d", packetID, selectPacketID(*count))
	}
	*count++
}

func (d *device) listResends() (packets []v3.ControlPacket) {
	for number := d.AcknowledgedCount; number < d.SentCount; number++ {
		if number < d.receivedCount {
			packets = append(packets, newV3Release(selectPacketID(number)))
			continue
		}
		resent := newV3Publish(d.topic, d.qos, selectPacketID(number), formatReading(number))
		resent.Dup = true
		packets = append(packets, resent)
	}
	return packets
}

func newDevices() []*device {
	devices := []*device{
		{topic: "greenhouse/a/reading", stream: "hq/sensor/a", qos: 1},
		{topic: "greenhouse/b/reading", stream: "hq/sensor/b", qos: 1},
		{topic: "exactly-once/a", stream: "hq/exactly-once/a", qos: 2},
		{topic: "exactly-once/b", stream: "hq/exactly-once/b", qos: 2},
		{topic: "$unroutable", stream: deadLetterStream, qos: 2},
		{topic: "at-least-once", stream: "hq/at-least-once", qos: 1},
		{topic: "sensor/a", isSubscriber: true},
	}
	for _, added := range devices {
		added.Device = added.topic
		if !added.isSubscriber {
			added.WindowSize = windowSize
		}
		added.IsDuplicateFree = added.topic != "at-least-once" && !added.isSubscriber
	}
	return devices
}

// waitForProgress also makes the devices leave the nodes with failedAddresses.
func waitForProgress(t *testing.T, devices []*device, failedAddresses ...string) {
	for _, waiting := range devices {
		target := waiting.progress.Load() + 4*windowSize
		harness.WaitUntil(t, func(context.Context) error {
			for _, address := range failedAddresses {
				waiting.leaveNode(address)
			}
			if progress := waiting.progress.Load(); progress < target {
				return fmt.Errorf("device %s is at message %d, expected %d", waiting.Device, progress, target)
			}
			return nil
		})
	}
}

// listAddresses returns those of all nodes but omittedName.
func (f fixture) listAddresses(omittedName string) *[]string {
	var addresses []string
	for _, node := range f.Nodes() {
		if node.Name != omittedName {
			addresses = append(addresses, node.MQTTAddress)
		}
	}
	return &addresses
}

func TestDevicesLoseNothingWhileNodesAreKilled(t *testing.T) {
	checkDevicesUnderFaults(t, harness.Options{}, func(f fixture, devices []*device, _ *addressList) {
		for round := range *killCount {
			waitForProgress(t, devices)
			// The leader, a follower, and all nodes at once.
			victims := [][]string{{f.WaitForLeader("hq").Name}, {f.ListFollowers("hq")[0].Name}, f.ListNodeNames("hq")}[round%3]
			f.Kill(victims...)
			if len(victims) == 1 {
				waitForProgress(t, devices)
			}
			f.Restart(victims...)
			f.WaitForReady(victims...)
		}
	})
}

func TestDevicesKeepTheirOrderWhileNodesArePausedAndCutOff(t *testing.T) {
	checkDevicesUnderFaults(t, harness.Options{ProxyPeers: true}, func(f fixture, devices []*device, addresses *addressList) {
		for round := range 4 {
			waitForProgress(t, devices)
			victim := []*fleet.Node{f.ListFollowers("hq")[0], f.WaitForLeader("hq")}[round%2]
			// Each device moves to the victim, so that this has messages of all when it fails.
			addresses.Store(&[]string{victim.MQTTAddress})
			waitForProgress(t, devices, *f.listAddresses(victim.Name)...)
			if round < 2 {
				f.Pause(victim.Name)
			} else {
				f.PartitionPeers("hq", victim.Name)
			}
			addresses.Store(f.listAddresses(victim.Name))
			waitForProgress(t, devices, victim.MQTTAddress)
			if round < 2 {
				f.Resume(victim.Name)
			} else {
				f.BlockPeers("hq")
			}
			f.WaitForReady(victim.Name)
			addresses.Store(f.listAddresses(""))
		}
	})
}

// checkDevicesUnderFaults runs devices against three nodes during injectFaults, and checks their histories.
func checkDevicesUnderFaults(t *testing.T, options harness.Options, injectFaults func(fixture, []*device, *addressList)) {
	options.HQNodes = 3
	f := startFleet(t, options)
	addresses := new(addressList)
	addresses.Store(f.listAddresses(""))
	devices := newDevices()
	source, subscriber := devices[0], devices[len(devices)-1]
	subscribing, _ := connectV3(t, dial(t, f.address), newV3Connect(subscriber.Device, false))
	subscribing.send(newV3Subscribe(subscriber.topic), v3.NewControlPacket(v3.Disconnect))
	receiveV3[*v3.SubackPacket](subscribing)

	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	stopDevices := sync.OnceFunc(func() {
		cancel()
		running.Wait()
		for _, stopped := range devices {
			assert.NoError(t, stopped.violation, stopped.Device)
		}
	})
	defer stopDevices()
	for index, started := range devices {
		running.Go(func() { started.run(ctx, rand.New(rand.NewPCG(1, uint64(index))), addresses) })
	}
	injectFaults(f, devices, addresses)
	waitForProgress(t, devices)
	stopDevices()

	subscriber.SentCount = source.SentCount
	for _, checked := range devices {
		if !checked.isSubscriber {
			events, err := readStream(t.Context(), f.store, checked.stream)
			require.NoError(t, err)
			for _, stored := range events {
				checked.Stored = append(checked.Stored, parseReading(stored.Data))
			}
		}
		t.Logf("%s: %d sent, %d acknowledged, %d stored", checked.Device, checked.SentCount, checked.AcknowledgedCount, len(checked.Stored))
		assert.NoError(t, checker.CheckDevices(checked.DeviceHistory))
	}
}
