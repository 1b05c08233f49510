package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/eclipse/paho.mqtt.golang/packets"
	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"github.com/kolvana/realmlog/internal/fleet"
)

// natsConfig has the durability of realmlog: five replicas, and fsync before an acknowledgement.
const natsConfig = `server_name: %s
listen: %q
jetstream { store_dir: %q, sync_interval: always }
cluster { name: hq, listen: %q, routes: ["nats://%s"] }
mqtt { listen: %q, stream_replicas: 5 }
`

func startNATS(ctx context.Context, o options) (running cluster, _ error) {
	firstPort, releasePorts, err := fleet.ReservePorts(3 * nodeCount)
	if err != nil {
		return running, err
	}
	var addresses []string
	for offset := range 3 * nodeCount {
		addresses = append(addresses, fmt.Sprint("127.0.0.1:", firstPort+offset))
	}
	routes := addresses[nodeCount : 2*nodeCount]
	running.addresses = addresses[2*nodeCount:]
	for index := range nodeCount {
		name := fleet.FormatNodeName(fleet.HQ, index+1)
		path := filepath.Join(o.directory, name)
		config := fmt.Appendf(nil, natsConfig, name, addresses[index], path, routes[index], strings.Join(routes, `", "nats://`), running.addresses[index])
		process := fleet.NewProcess(name, path+".log", o.natsExecutable, []string{"--config", path + ".conf"}, []string{"GOGC=400", "GOMAXPROCS=" + strconv.Itoa(coreCount)})
		running.processes = append(running.processes, process)
		err = errors.Join(err, os.WriteFile(path+".conf", config, 0o600), process.Start())
	}
	processes := running.processes
	running.close = func() {
		for _, process := range processes {
			process.Kill()
		}
		releasePorts()
	}
	running.visitStored = func(ctx context.Context, visit func(string, []byte) error) error {
		return visitNATSMessages(ctx, addresses[0], visit)
	}
	if err == nil {
		err = fleet.Poll(ctx, func() error { return subscribeOffline(ctx, running.addresses[0]) })
	}
	if err != nil {
		running.close()
	}
	return running, err
}

// subscribeOffline leaves a persistent subscription, without which NATS acknowledges a message and discards it.
func subscribeOffline(ctx context.Context, address string) error {
	connect := newConnect("subscriber")
	connect.CleanSession = false
	conn, err := connectDevice(ctx, func() (net.Conn, error) { return net.Dial("tcp", address) }, connect)
	if err != nil {
		return err
	}
	defer conn.Close()
	subscribe := packets.SubscribePacket{FixedHeader: packets.FixedHeader{MessageType: packets.Subscribe, Qos: 1}, MessageID: 1, Topics: []string{topicPrefix + "+"}, Qoss: []byte{1}}
	if err := subscribe.Write(conn); err != nil {
		return err
	}
	answer, err := packets.ReadPacket(conn)
	if granted, isSuback := answer.(*packets.SubackPacket); !isSuback || granted.ReturnCodes[0] != 1 {
		return errors.Join(fmt.Errorf("the answer to SUBSCRIBE is %v", answer), err)
	}
	return nil
}

func visitNATSMessages(ctx context.Context, address string, visit func(string, []byte) error) error {
	connection, err := nats.Connect("nats://" + address)
	if err != nil {
		return err
	}
	defer connection.Close()
	client, err := jetstream.New(connection)
	if err != nil {
		return err
	}
	consumer, err := client.CreateConsumer(ctx, "$MQTT_msgs", jetstream.ConsumerConfig{Durable: "verifier", AckPolicy: jetstream.AckNonePolicy, MemoryStorage: true})
	if err != nil {
		return err
	}
	messages, err := consumer.Messages(jetstream.PullMaxMessages(10_000))
	if err != nil {
		return err
	}
	defer messages.Stop()
	for {
		message, err := messages.Next(jetstream.NextContext(ctx))
		if err != nil {
			return err
		}
		metadata, err := message.Metadata()
		if err == nil {
			err = visit(strings.ReplaceAll(strings.TrimPrefix(message.Subject(), "$MQTT.msgs."), ".", "/"), message.Data())
		}
		if err != nil || metadata.NumPending == 0 {
			return err
		}
	}
}
