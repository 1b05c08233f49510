package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/eclipse/paho.mqtt.golang/packets"
	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/event/eventjson"
	"github.com/kolvana/realmlog/internal/event/workload"
	"github.com/kolvana/realmlog/internal/fleet"
)

const (
	topicPrefix = "sensor/"
	// idField is the member of a payload with the message's number within its device.
	idField               = "sequence"
	generatedPayloadCount = 50_000
	maxConcurrentConnects = 32
)

// payloadSet has JSON values.
type payloadSet [][]byte

func loadPayloads(path string) (payloads payloadSet, _ error) {
	if path == "" {
		random := rand.New(rand.NewPCG(1, 0))
		for index := range generatedPayloadCount {
			payloads = append(payloads, workload.NewSensorEvent(random, index, time.Now()).Data)
		}
		return payloads, nil
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for line := range bytes.Lines(content) {
		_, recorded, err := eventjson.DecodeLine(line)
		if err != nil {
			return nil, fmt.Errorf("%s, line %d: %w", path, len(payloads)+1, err)
		}
		payloads = append(payloads, recorded.Data)
	}
	if len(payloads) == 0 {
		return nil, fmt.Errorf("%s has no line", path)
	}
	return payloads, nil
}

func (p payloadSet) buildPayload(deviceIndex, number int) []byte {
	const stride = 7919
	return fmt.Appendf(nil, `{"%s":%d,"data":%s}`, idField, number, p[(deviceIndex*stride+number)%len(p)])
}

// load is a closed loop of MQTT 3.1.1 devices that publish at QoS 1, each to its own topic and with one write per message.
type load struct {
	windowSize int
	payloads   payloadSet
	// sentCounts has an item per device. All of those messages are acknowledged when run returns.
	sentCounts        []int
	acknowledgedCount atomic.Int64
	isStopped         atomic.Bool
}

func newLoad(deviceCount, windowSize int, payloads payloadSet) *load {
	return &load{windowSize: windowSize, payloads: payloads, sentCounts: make([]int, deviceCount)}
}

func newConnect(clientID string) *packets.ConnectPacket {
	connect := packets.NewControlPacket(packets.Connect).(*packets.ConnectPacket)
	connect.ProtocolName = "MQTT"
	connect.ProtocolVersion = 4
	connect.ClientIdentifier = clientID
	connect.CleanSession = true
	return connect
}

// connectDevice retries while the cluster starts. The connection ends with ctx.
func connectDevice(ctx context.Context, dial func() (net.Conn, error), connect *packets.ConnectPacket) (conn net.Conn, _ error) {
	err := fleet.Poll(ctx, func() error {
		opened, err := dial()
		if err != nil {
			return err
		}
		context.AfterFunc(ctx, func() { _ = opened.Close() })
		if err := connect.Write(opened); err != nil {
			return err
		}
		answer, err := packets.ReadPacket(opened)
		if accepted, isConnack := answer.(*packets.ConnackPacket); !isConnack || accepted.ReturnCode != packets.Accepted {
			return errors.Join(fmt.Errorf("the answer to CONNECT is %v", answer), err, opened.Close())
		}
		conn = opened
		return nil
	})
	return conn, err
}

func (l *load) run(ctx context.Context, target cluster, duration time.Duration) (string, error) {
	devices, ctx := errgroup.WithContext(ctx)
	connections := make([]net.Conn, len(l.sentCounts))
	var connects errgroup.Group
	connects.SetLimit(maxConcurrentConnects)
	for index := range connections {
		connects.Go(func() (err error) {
			dial := func() (net.Conn, error) { return net.Dial("tcp", target.addresses[index%len(target.addresses)]) }
			connections[index], err = connectDevice(ctx, dial, newConnect(fmt.Sprint("device-", index)))
			return err
		})
	}
	if err := connects.Wait(); err != nil {
		return "", err
	}
	for index, conn := range connections {
		devices.Go(func() error { return l.publishUntilStopped(conn, index) })
	}
	// If a device fails, ctx ends and Wait has the cause.
	_ = notify.Sleep(ctx, warmup)
	start, startCount, startCPU := time.Now(), l.acknowledgedCount.Load(), target.readCPUSeconds()
	_ = notify.Sleep(ctx, duration)
	seconds, count, cpuSeconds := time.Since(start).Seconds(), float64(l.acknowledgedCount.Load()-startCount), target.readCPUSeconds()-startCPU
	l.isStopped.Store(true)
	return fmt.Sprintf("%.0f messages/s, %.1f CPU seconds per million", count/seconds, cpuSeconds/count*1e6), devices.Wait()
}

func selectPacketID(number int) uint16 { return uint16(number%65535 + 1) }

func (l *load) publishUntilStopped(conn net.Conn, deviceIndex int) error {
	input, sentCount := bufio.NewReader(conn), &l.sentCounts[deviceIndex]
	publish := packets.PublishPacket{FixedHeader: packets.FixedHeader{MessageType: packets.Publish, Qos: 1}, TopicName: topicPrefix + strconv.Itoa(deviceIndex)}
	for acknowledgedCount := 0; ; acknowledgedCount++ {
		for ; *sentCount < acknowledgedCount+l.windowSize && !l.isStopped.Load(); *sentCount++ {
			publish.MessageID = selectPacketID(*sentCount)
			publish.Payload = l.payloads.buildPayload(deviceIndex, *sentCount)
			if err := publish.Write(conn); err != nil {
				return err
			}
		}
		if acknowledgedCount == *sentCount {
			return nil
		}
		answer, err := packets.ReadPacket(input)
		if puback, isPuback := answer.(*packets.PubackPacket); !isPuback || puback.MessageID != selectPacketID(acknowledgedCount) {
			return errors.Join(fmt.Errorf("device %d got %v for message %d", deviceIndex, answer, acknowledgedCount), err)
		}
		l.acknowledgedCount.Add(1)
	}
}

// verify requires that target has every message once, in order and unchanged.
func (l *load) verify(ctx context.Context, target cluster) error {
	storedCounts := make([]int, len(l.sentCounts))
	err := target.visitStored(ctx, func(topic string, payload []byte) error {
		index, err := strconv.Atoi(strings.TrimPrefix(topic, topicPrefix))
		if err != nil || index < 0 || index >= len(storedCounts) {
			return fmt.Errorf("no device has the topic %q", topic)
		}
		if !bytes.Equal(payload, l.payloads.buildPayload(index, storedCounts[index])) {
			return fmt.Errorf("message %d of device %d is stored as %.200q", storedCounts[index], index, payload)
		}
		storedCounts[index]++
		return nil
	})
	for index, storedCount := range storedCounts {
		if err == nil && storedCount != l.sentCounts[index] {
			err = fmt.Errorf("device %d has %d acknowledged and %d stored messages", index, l.sentCounts[index], storedCount)
		}
	}
	return err
}
