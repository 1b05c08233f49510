package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"github.com/kolvana/realmlog/internal/bench"
	"github.com/kolvana/realmlog/internal/fleet"
)

// natsMaxPendingPublishes exceeds what load.Writer.Fill has in flight.
const natsMaxPendingPublishes = 1 << 16

// natsCluster is nodeCount JetStream servers with a log that is replicated to all of them.
type natsCluster struct {
	*natsLog
	servers       *serverGroup
	clients       [nodeCount][]jetstream.JetStream
	leafAddresses []string
}

func startNATS(ctx context.Context, servers *serverGroup, isDurable bool) (*natsCluster, error) {
	addresses, err := servers.reserveAddresses(3 * nodeCount)
	if err != nil {
		return nil, err
	}
	routeAddresses := addresses[nodeCount : 2*nodeCount]
	cluster := &natsCluster{natsLog: newNATSLog(fleet.HQ, servers.shardCount, servers.workload.StreamCount), servers: servers, leafAddresses: addresses[2*nodeCount:]}
	for index := range nodeCount {
		topology := fmt.Sprintf("cluster { name: hq, listen: %q, routes: [\"nats://%s\"] }\nleafnodes { listen: %q, no_advertise: true }",
			routeAddresses[index], strings.Join(routeAddresses, `", "nats://`), cluster.leafAddresses[index])
		server := natsServer{name: formatServerName(index), domain: fleet.HQ, address: addresses[index], topology: topology, isDurable: isDurable}
		if err := server.start(servers); err != nil {
			return nil, err
		}
	}
	for index := range nodeCount {
		if cluster.clients[index], err = connectNATS(ctx, servers, addresses[index]); err != nil {
			return nil, err
		}
	}
	for index := range cluster.shards {
		if err := cluster.createShard(ctx, index); err != nil {
			return nil, err
		}
	}
	return cluster, nil
}

// createShard creates the stream of a shard and routes its requests to its leader. Leaders are spread evenly over the servers.
func (c *natsCluster) createShard(ctx context.Context, shardIndex int) error {
	shard := &c.shards[shardIndex]
	config := shard.newStreamConfig(nodeCount)
	if c.servers.isCompressed {
		config.Compression = jetstream.S2Compression
	}
	shard.clients = c.clients[shardIndex%nodeCount]
	if _, err := createNATSStream(ctx, shard.clients[0], config); err != nil {
		return err
	}
	return c.moveStreamLeader(ctx, shard.name, shardIndex%nodeCount)
}

func (c *natsCluster) moveStreamLeader(ctx context.Context, name string, serverIndex int) error {
	_, err := retryRequest(ctx, func(ctx context.Context) (int, error) {
		leaderIndex, err := c.findStreamLeader(ctx, name)
		if err != nil || leaderIndex == serverIndex {
			return leaderIndex, err
		}
		request := fmt.Appendf(nil, `{"placement": {"preferred": %q}}`, formatServerName(serverIndex))
		if _, err := c.clients[0][0].Conn().RequestWithContext(ctx, "$JS.API.STREAM.LEADER.STEPDOWN."+name, request); err != nil {
			return 0, err
		}
		return 0, fmt.Errorf("server %d leads stream %s, expected server %d", leaderIndex, name, serverIndex)
	})
	return err
}

func (c *natsCluster) findLeader(ctx context.Context) (int, error) {
	return c.findStreamLeader(ctx, c.shards[0].name)
}

func (c *natsCluster) findStreamLeader(ctx context.Context, name string) (int, error) {
	// A stream does not answer during an election.
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout/8)
	defer cancel()
	stream, err := c.clients[0][0].Stream(ctx, name)
	if err != nil {
		return 0, err
	}
	group := stream.CachedInfo().Cluster
	index := slices.IndexFunc(c.servers.processes, func(server *fleet.Process) bool { return group != nil && server.Name == group.Leader })
	if index < 0 {
		return 0, fmt.Errorf("stream %s has no leader", name)
	}
	return index, nil
}

func (c *natsCluster) routeRequests(serverIndex int) {
	for index := range c.shards {
		c.shards[index].clients = c.clients[serverIndex]
	}
}

// measureStoreBytes covers the default account $G. Raft logs belong to the system account.
func (c *natsCluster) measureStoreBytes(context.Context) (byteCount int64, err error) {
	for index := range nodeCount {
		byteCount += bench.SumFileSizes(filepath.Join(c.servers.directory, formatServerName(index), "jetstream", "$G"))
	}
	return byteCount, nil
}

// natsServer is the configuration of one server.
type natsServer struct {
	name, domain, address string
	// topology is the cluster and leafnodes blocks.
	topology  string
	isDurable bool
}

func (s natsServer) start(servers *serverGroup) error {
	syncSetting := ""
	if s.isDurable {
		syncSetting = ", sync_interval: always"
	}
	directory := filepath.Join(servers.directory, s.name)
	content := fmt.Appendf(nil, "server_name: %s\nlisten: %q\njetstream { store_dir: %q, domain: %s%s }\n%s\n",
		s.name, s.address, directory, s.domain, syncSetting, s.topology)
	if err := os.WriteFile(directory+".conf", content, 0o600); err != nil {
		return err
	}
	return servers.startServer(s.name, servers.natsExecutable, "--config", directory+".conf")
}

func connectNATS(ctx context.Context, servers *serverGroup, address string) (clients []jetstream.JetStream, err error) {
	for range servers.connectionCount {
		connection, err := retryRequest(ctx, func(context.Context) (*nats.Conn, error) { return nats.Connect("nats://"+address, nats.NoReconnect()) })
		if err != nil {
			return nil, err
		}
		servers.addCleanup(connection.Close)
		client, err := jetstream.New(connection, jetstream.WithPublishAsyncMaxPending(natsMaxPendingPublishes))
		if err != nil {
			return nil, err
		}
		clients = append(clients, client)
	}
	return clients, nil
}

func createNATSStream(ctx context.Context, client jetstream.JetStream, config jetstream.StreamConfig) (jetstream.Stream, error) {
	return retryRequest(ctx, func(ctx context.Context) (jetstream.Stream, error) { return client.CreateStream(ctx, config) })
}
