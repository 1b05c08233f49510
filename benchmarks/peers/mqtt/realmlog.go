package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"time"

	"github.com/eclipse/paho.mqtt.golang/packets"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/bench"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/node"
	"github.com/kolvana/realmlog/internal/server/access"
	"github.com/kolvana/realmlog/internal/server/mqttapi"
)

func startFleet(ctx context.Context, o options, fleetOptions fleet.Options) (*fleet.Fleet, error) {
	fleetOptions.Executable = o.realmlogExecutable
	fleetOptions.Directory = o.directory
	fleetOptions.HQNodeCores = coreCount
	fleetOptions.MQTT = true
	fleetOptions.ConfigureNode = func(config *node.Config) {
		config.MQTT.Rules = []mqttapi.Rule{{Topic: topicPrefix + "+", IDFields: []string{idField}}}
	}
	local, err := fleet.New(fleetOptions)
	if err != nil {
		return nil, err
	}
	if err := local.Start(ctx); err != nil {
		local.Close(0)
		return nil, err
	}
	return local, nil
}

func startRealmlog(ctx context.Context, o options) (cluster, error) {
	local, err := startFleet(ctx, o, fleet.Options{Shape: fleet.Shape{HQNodes: nodeCount}})
	if err != nil {
		return cluster{}, err
	}
	running := cluster{processes: local.Processes(), close: func() { local.Close(0) }}
	for _, member := range local.Nodes() {
		running.addresses = append(running.addresses, member.MQTTAddress)
	}
	running.visitStored = func(ctx context.Context, visit func(string, []byte) error) error {
		store, err := local.Nodes()[0].NewClient()
		if err != nil {
			return err
		}
		defer store.Close()
		for stored, err := range api.ReplayEvents(ctx, store, api.ReadEventsRequest{Realm: fleet.HQ}) {
			if _, name := api.SplitStream(stored.Stream); err == nil && !strings.HasPrefix(name, "$") && !strings.HasPrefix(name, "build/") && !strings.HasPrefix(name, api.MQTTSessionPrefix) {
				err = visit(name, stored.Data)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	return running, nil
}

// measureIdleDevices connects devices with persistent sessions to one node. Each publishes once.
func measureIdleDevices(ctx context.Context, o options) (string, error) {
	// A node returns its garbage to the operating system after a whole interval of 30 s without work.
	const idleTime = 65 * time.Second
	// A node with 2 GiB sets this limit itself.
	local, err := startFleet(ctx, o, fleet.Options{Shape: fleet.Shape{HQNodes: 1}, TLS: true, Environment: []string{"GOMEMLIMIT=1GiB"}})
	if err != nil {
		return "", err
	}
	defer local.Close(0)
	target, admin := local.Nodes()[0], local.Certificates().AdminLogin()
	ca, caErr := os.ReadFile(admin.CA)
	token, tokenErr := os.ReadFile(admin.TokenFile)
	before, err := bench.ReadProcessUsage(target.PID())
	if err := errors.Join(caErr, tokenErr, err); err != nil {
		return "", err
	}
	dialer := tls.Dialer{Config: &tls.Config{RootCAs: x509.NewCertPool(), MinVersion: tls.VersionTLS13}}
	dialer.Config.RootCAs.AppendCertsFromPEM(ca)
	for index := range o.idleCount {
		connect := newConnect(fmt.Sprint("device-", index))
		connect.CleanSession = false
		connect.UsernameFlag = true
		connect.Username = access.TokenUser
		connect.PasswordFlag = true
		connect.Password = bytes.TrimSpace(token)
		conn, err := connectDevice(ctx, func() (net.Conn, error) { return dialer.DialContext(ctx, "tcp", target.MQTTAddress) }, connect)
		if err == nil {
			err = publishOnce(conn, index)
		}
		if err != nil {
			return "", err
		}
	}
	connected, err := bench.ReadProcessUsage(target.PID())
	if err := errors.Join(err, notify.Sleep(ctx, idleTime)); err != nil {
		return "", err
	}
	after, err := bench.ReadProcessUsage(target.PID())
	if err == nil && after.MaxOpenFiles < o.idleCount {
		err = fmt.Errorf("the node has only %d open files", after.MaxOpenFiles)
	}
	return fmt.Sprintf("resident MiB: %d before, %d once connected, %d after %v", before.MaxRSSBytes>>20, connected.MaxRSSBytes>>20, after.MaxRSSBytes>>20, idleTime), err
}

func publishOnce(conn net.Conn, deviceIndex int) error {
	publish := packets.PublishPacket{
		FixedHeader: packets.FixedHeader{MessageType: packets.Publish, Qos: 1}, MessageID: 1,
		TopicName: fmt.Sprint(topicPrefix, deviceIndex), Payload: payloadSet{[]byte("0")}.buildPayload(0, 0),
	}
	if err := publish.Write(conn); err != nil {
		return err
	}
	_, err := packets.ReadPacket(conn)
	return err
}
