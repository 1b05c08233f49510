package kafkaapi

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/transport"
)

const (
	// addressChannel sends a node's advertised address, and ends. A node without the endpoint refuses it.
	addressChannel  transport.Channel = "kafka.address"
	maxAddressBytes                   = 512
	addressTimeout                    = 2 * time.Second
	// addressLifetime is how long the address of a peer is cached, and failureLifetime a failure to get it.
	addressLifetime = 10 * time.Second
	failureLifetime = time.Second
	clusterLifetime = 200 * time.Millisecond
	// brokerIDCount keeps the first byte of an ID zero. In a metadata response the controller's ID follows the cluster ID,
	// which librdkafka reads up to the next zero byte, and confluent-kafka crashes if that text is not UTF-8.
	brokerIDCount = 1 << 24
)

// broker is a node with the endpoint.
type broker struct {
	name string
	// id depends only on name, so it survives changes of the membership.
	id   int32
	host string
	port int32
}

func newBroker(name, address string) (broker, error) {
	host, portText, splitErr := net.SplitHostPort(address)
	port, parseErr := strconv.ParseUint(portText, 10, 16)
	if splitErr != nil || parseErr != nil || host == "" || port == 0 {
		return broker{}, fmt.Errorf("address %q must have the form HOST:PORT", address)
	}
	return broker{name: name, id: int32(xxh3.HashString(name) % brokerIDCount), host: host, port: int32(port)}, nil
}

// cluster is one node's immutable view of the brokers of its realm.
type cluster struct {
	// brokers are sorted by name, and never empty.
	brokers []broker
	// coordinator serves all groups. It is the Raft leader if that is a broker, and nil without a leader.
	coordinator *broker
	// term ends the memberships of all groups when it changes, because another node may have coordinated them meanwhile.
	term uint64
}

func (c *cluster) findPartitionLeader(partition int) *broker {
	return &c.brokers[partition%len(c.brokers)]
}

// cachedBroker is the zero broker after a failure.
type cachedBroker struct {
	broker
	expiresAt time.Time
}

// brokerDirectory asks the serving members for their addresses, but only while clients need them.
type brokerDirectory struct {
	config Config
	local  broker

	mutex     sync.Mutex
	peers     map[string]*cachedBroker
	current   *cluster
	expiresAt time.Time
}

func newBrokerDirectory(config Config) *brokerDirectory {
	local, _ := newBroker(config.Node, config.AdvertisedAddress) // The settings are valid.
	config.Peers.Handle(addressChannel, func(_ context.Context, conn *transport.Conn) {
		_ = conn.SetDeadline(time.Now().Add(addressTimeout))
		_, _ = io.WriteString(conn, config.AdvertisedAddress+"\n")
	})
	return &brokerDirectory{config: config, local: local}
}

func (d *brokerDirectory) loadCluster(ctx context.Context) (*cluster, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if time.Now().Before(d.expiresAt) {
		return d.current, nil
	}
	status, err := d.config.Backend.BriefStatus(ctx)
	if err != nil {
		return nil, err
	}
	d.refreshPeers(context.WithoutCancel(ctx), &status)
	loaded := &cluster{term: status.Term}
	for _, peer := range d.peers {
		if peer.name != "" {
			loaded.brokers = append(loaded.brokers, peer.broker)
		}
	}
	isServing := slices.ContainsFunc(status.Members, func(member api.Member) bool { return member.Name == d.local.name && member.Serving })
	if isServing || status.Leader == d.local.name || len(loaded.brokers) == 0 {
		loaded.brokers = append(loaded.brokers, d.local)
	}
	slices.SortFunc(loaded.brokers, func(a, b broker) int { return cmp.Compare(a.name, b.name) })
	if status.Leader != "" {
		leaderIndex := slices.IndexFunc(loaded.brokers, func(candidate broker) bool { return candidate.name == status.Leader })
		loaded.coordinator = &loaded.brokers[max(0, leaderIndex)]
	}
	d.current = loaded
	d.expiresAt = time.Now().Add(clusterLifetime)
	return loaded, nil
}

// refreshPeers leaves an entry for each other member that serves or leads. It requires the mutex.
func (d *brokerDirectory) refreshPeers(ctx context.Context, status *api.Status) {
	var lookups sync.WaitGroup
	peers := map[string]*cachedBroker{}
	for _, member := range status.Members {
		if member.Name == d.local.name || !member.Serving && member.Name != status.Leader {
			continue
		}
		if cached := d.peers[member.Name]; cached != nil && time.Now().Before(cached.expiresAt) {
			peers[member.Name] = cached
			continue
		}
		added := new(cachedBroker)
		peers[member.Name] = added
		lookups.Go(func() {
			found, err := d.askPeer(ctx, member)
			*added = cachedBroker{broker: found, expiresAt: time.Now().Add(addressLifetime)}
			if err != nil {
				added.expiresAt = time.Now().Add(failureLifetime)
			}
		})
	}
	lookups.Wait()
	d.peers = peers
}

func (d *brokerDirectory) askPeer(ctx context.Context, member api.Member) (broker, error) {
	ctx, cancel := context.WithTimeout(ctx, addressTimeout)
	defer cancel()
	conn, err := d.config.Peers.Dial(ctx, member.PeerAddress, transport.Identity{Realm: d.config.Realm, Node: member.Name}, addressChannel)
	if err != nil {
		return broker{}, err
	}
	defer conn.Close()
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	line, err := bufio.NewReaderSize(conn, maxAddressBytes).ReadSlice('\n')
	if err != nil {
		return broker{}, err
	}
	return newBroker(member.Name, string(line[:len(line)-1]))
}
