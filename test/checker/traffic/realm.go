package traffic

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/checker"
)

// store is what all client interfaces have in common.
type store interface {
	Append(ctx context.Context, appends ...api.StreamAppend) ([]api.AppendResult, error)
	ReadStream(ctx context.Context, request api.ReadStreamRequest) (api.StreamPage, error)
	ReadEvents(ctx context.Context, request api.ReadEventsRequest) (api.EventPage, error)
	ListStreams(ctx context.Context, request api.ListStreamsRequest) (api.StreamList, error)
	SubscribeEvents(ctx context.Context, request api.ReadEventsRequest) iter.Seq2[api.Event, error]
	Close() error
}

type grpcStore struct{ *client.Client }

func (g grpcStore) SubscribeEvents(ctx context.Context, request api.ReadEventsRequest) iter.Seq2[api.Event, error] {
	return api.SubscribeEvents(ctx, g.Client, request)
}

// endpoint is one way to reach a realm.
type endpoint struct {
	store
	name       string
	hasRetries bool
	// traits has the flags that each operation through the endpoint is recorded with.
	traits checker.Operation
	// limitAppend, if set, returns the part of an append that the interface can express.
	limitAppend func(api.StreamAppend) api.StreamAppend
}

// withRandomTimeout bounds a call. A few calls are abandoned while they are in flight.
func withRandomTimeout(ctx context.Context, random *rand.Rand) (context.Context, context.CancelFunc) {
	if random.IntN(50) == 0 {
		return context.WithTimeout(ctx, time.Duration(random.Int64N(int64(5*time.Millisecond))))
	}
	// The longest timeout exceeds those of the nodes and of the client's retries.
	return context.WithTimeout(ctx, ChooseItem(random, time.Second, 4*time.Second, 2*client.DefaultRetryTimeout))
}

// dataCentre has the clients of single nodes.
type dataCentre struct {
	// nodeClients retry on one node. They, nodeHTTPAPIs and grpcAddresses are parallel to the initial Realm.Nodes.
	nodeClients   []*client.Client
	grpcAddresses []string
	nodeHTTPAPIs  []httpStore
	// singleAttemptEndpoints has the gRPC and HTTP API of each node.
	singleAttemptEndpoints []endpoint
}

// realm has the clients of one realm and the state of the load on it.
type realm struct {
	checker.Realm
	workload Workload
	// client discovers nodes and retries.
	client *client.Client
	// separateClients are those of Workload.SeparateClients.
	separateClients []*client.Client
	// Session.SwitchDataCentres exchanges dataCentre and standby, under switchGate and chainLoad.writeGate.
	dataCentre
	standby    dataCentre
	switchGate sync.RWMutex
	// extendedEndpoints has each interface of each node for each user.
	extendedEndpoints []endpoint
	// arrowEndpoints has each content encoding of each node for each user.
	arrowEndpoints []endpoint
	// origins are those of Mirrors that are part of the run.
	origins []*realm

	groups groupPool
	// acknowledgedCallTime is the Operation.Call of a recent append that stored new events.
	acknowledgedCallTime atomic.Int64
	// recentCursors has a recently returned api.Cursor by origin, and that of the merged order under "".
	recentCursors sync.Map
	// recentCommitTime is the time.Time of an event that an extended replay has returned.
	recentCommitTime atomic.Value
	wantCount        atomic.Int64
}

const retryingClientName = "client"

func (r *realm) chooseEndpoint(random *rand.Rand) endpoint {
	if random.IntN(3) == 0 {
		return endpoint{store: grpcStore{r.client}, name: retryingClientName, hasRetries: true}
	}
	return ChooseItem(random, r.singleAttemptEndpoints...)
}

// chooseOrigin returns r or a realm that it mirrors.
func (r *realm) chooseOrigin(random *rand.Rand) *realm {
	if len(r.origins) > 0 && random.IntN(3) == 0 {
		return ChooseItem(random, r.origins...)
	}
	return r
}

func (s *Session) connectRealms(ctx context.Context, httpAddresses []string) error {
	for _, address := range httpAddresses {
		if err := s.connectNode(ctx, address); err != nil {
			return fmt.Errorf("node at %s: %w", address, err)
		}
	}
	for _, local := range s.realms {
		for _, name := range local.Mirrors {
			if origin := s.realmsByName[name]; origin != nil {
				local.origins = append(local.origins, origin)
			}
		}
	}
	return errors.Join(s.connectStandby(ctx), s.waitForReplication(ctx))
}

func (s *Session) fetchReadyStatus(ctx context.Context, httpAddress string) (status api.Status, _ error) {
	httpAPI := newHTTPStore(httpAddress, s.credentials)
	defer httpAPI.Close()
	err := fleet.Poll(ctx, func() (err error) {
		if status, err = httpAPI.fetchStatus(ctx); err != nil {
			return err
		}
		return fleet.CheckReady(status)
	})
	return status, err
}

func (s *Session) connectNode(ctx context.Context, httpAddress string) error {
	status, err := s.fetchReadyStatus(ctx, httpAddress)
	if err != nil {
		return err
	}
	local, err := s.findOrAddRealm(status)
	if err != nil {
		return err
	}
	local.Nodes = append(local.Nodes, status.Node)
	for _, mirror := range status.Mirrors {
		if !slices.Contains(local.Mirrors, mirror.Realm) {
			local.Mirrors = append(local.Mirrors, mirror.Realm)
		}
	}
	if err := s.addNodeClients(&local.dataCentre, local.Name, httpAddress, status); err != nil {
		return err
	}
	return s.connectExtendedEndpoints(local, status)
}

// addNodeClients adds to target the clients that use the node of status while it serves realmName.
func (s *Session) addNodeClients(target *dataCentre, realmName, httpAddress string, status api.Status) error {
	httpAPI := newHTTPStore(httpAddress, s.credentials)
	target.nodeHTTPAPIs = append(target.nodeHTTPAPIs, httpAPI)
	for _, member := range status.Members {
		if member.Name == status.Node {
			target.grpcAddresses = append(target.grpcAddresses, member.GRPCAddress)
		}
	}
	config := client.Config{Realm: realmName, Endpoints: []string{httpAddress}, DisableDiscovery: true, RetryTimeout: time.Minute}
	retrying, err := s.credentials.NewClient(config)
	if err != nil {
		return err
	}
	target.nodeClients = append(target.nodeClients, retrying)
	config.RetryTimeout = -1
	singleAttempt, err := s.credentials.NewClient(config)
	if err != nil {
		return err
	}
	target.singleAttemptEndpoints = append(target.singleAttemptEndpoints,
		endpoint{store: grpcStore{singleAttempt}, name: "grpc " + status.Node}, endpoint{store: httpAPI, name: "http " + status.Node})
	return nil
}

func (s *Session) findOrAddRealm(status api.Status) (local *realm, err error) {
	if local = s.realmsByName[status.Realm]; local != nil {
		return local, nil
	}
	// The name becomes part of file names.
	if err := api.ValidateRealm(status.Realm); err != nil {
		return nil, err
	}
	var config client.Config
	for _, member := range status.Members {
		config.Endpoints = append(config.Endpoints, member.GRPCAddress)
	}
	if status.Failover != nil {
		config.Realm, config.Endpoints = status.Realm, append(config.Endpoints, s.standbyHTTPAddresses...)
	}
	local = &realm{Realm: checker.Realm{Name: status.Realm}, groups: groupPool{prefix: status.Realm + "/" + s.manifest.Scope + "/"}}
	if local.client, err = s.credentials.NewClient(config); err != nil {
		return nil, err
	}
	s.realms, s.realmsByName[local.Name] = append(s.realms, local), local
	return local, s.connectSeparateClients(local, config)
}

func (s *Session) closeClients() {
	for _, local := range s.realms {
		for _, opened := range append(slices.Concat(local.nodeClients, local.standby.nodeClients, local.separateClients), local.client) {
			_ = opened.Close()
		}
		for _, opened := range slices.Concat(local.singleAttemptEndpoints, local.standby.singleAttemptEndpoints, local.extendedEndpoints, local.arrowEndpoints) {
			_ = opened.Close()
		}
	}
}
