package node

import (
	"fmt"
	"net"
	"slices"
)

// listeners are a node's sockets. The fields link, mqtt and kafka are nil unless they are configured.
type listeners struct {
	http, grpc, peer, link, mqtt, kafka net.Listener
}

// openListeners binds addresses. Unless allowsRemote, each must be a loopback address.
func openListeners(addresses Listen, allowsRemote bool) (opened listeners, err error) {
	for _, port := range []struct {
		name, address string
		listener      *net.Listener
	}{
		{"http", addresses.HTTP, &opened.http},
		{"grpc", addresses.GRPC, &opened.grpc},
		{"peer", addresses.Peer, &opened.peer},
		{"link", addresses.Link, &opened.link},
		{"mqtt", addresses.MQTT, &opened.mqtt},
		{"kafka", addresses.Kafka, &opened.kafka},
	} {
		if port.address == "" {
			continue
		}
		if *port.listener, err = openListener(port.address, allowsRemote); err != nil {
			opened.close()
			return listeners{}, fmt.Errorf("%s address %s: %w", port.name, port.address, err)
		}
	}
	return opened, nil
}

func openListener(address string, allowsRemote bool) (net.Listener, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, err
	}
	if !allowsRemote && !resolved.IP.IsLoopback() {
		return nil, fmt.Errorf("refusing to listen beyond loopback without TLS; configure tls, or pass --insecure")
	}
	return net.Listen("tcp", resolved.String())
}

func (l listeners) close() {
	for _, listener := range []net.Listener{l.http, l.grpc, l.peer, l.link, l.mqtt, l.kafka} {
		if listener != nil {
			_ = listener.Close()
		}
	}
}

// checkLoopbackUplinks refuses an uplink address on another host. Whoever answers there gets the realm's whole log.
func checkLoopbackUplinks(config Config) error {
	addresses := config.describeFailover().Addresses
	for _, uplink := range config.Uplinks {
		addresses = slices.Concat(addresses, uplink.Addresses, uplink.StandbyAddresses)
	}
	for _, address := range addresses {
		if host, _, _ := net.SplitHostPort(address); host != "localhost" && !net.ParseIP(host).IsLoopback() {
			return fmt.Errorf("uplink address %s: refusing to ship beyond loopback without TLS; configure tls, or pass --insecure", address)
		}
	}
	return nil
}
