package node

import (
	"context"
	"net"

	"github.com/kolvana/realmlog/internal/server/access"
	"github.com/kolvana/realmlog/internal/server/kafkaapi"
)

func (n *node) serveKafka(ctx context.Context) error {
	config := kafkaapi.Config{
		Settings: n.config.Kafka, Realm: n.config.Realm, Node: n.config.Node,
		Backend: n.backend, Budget: n.budget, Peers: routedNetwork{Network: n.peers, routes: n.config.PeerRoutes},
	}
	if config.AdvertisedAddress == "" {
		config.AdvertisedAddress = n.deriveKafkaAddress()
	}
	if n.authority.RequiresCredentials() {
		config.Login = func(ctx context.Context, conn net.Conn, user, password string) (context.Context, func(), error) {
			return access.AuthenticateLogin(ctx, n.authority, conn, user, password)
		}
	}
	return kafkaapi.NewServer(config).Serve(ctx, n.wrapProtocolListener(n.listeners.kafka))
}

// deriveKafkaAddress returns the port of the listener with the host of grpc_address, which clients reach and the certificate names.
func (n *node) deriveKafkaAddress() string {
	host, _, _ := net.SplitHostPort(n.config.LocalMember().GRPCAddress)
	_, port, _ := net.SplitHostPort(n.listeners.kafka.Addr().String())
	return net.JoinHostPort(host, port)
}
