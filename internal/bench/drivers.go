package bench

import (
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/bench/load"
)

// A Go client keeps a connection to every node for its first seconds. These bounds keep the generator within its limit of open files.
const (
	clientsPerSecond      = 500
	maxConcurrentConnects = 16
)

// openDrivers returns the clients of target. A negative retryTimeout disables the Go client's retries.
func (r *realm) openDrivers(target Target, retryTimeout time.Duration) ([]load.Driver, error) {
	drivers, limiter := make([]load.Driver, target.ClientCount), rate.NewLimiter(clientsPerSecond, clientsPerSecond)
	connects, ctx := errgroup.WithContext(r.ctx)
	connects.SetLimit(maxConcurrentConnects)
	for index := range drivers {
		connects.Go(func() (err error) {
			if err = limiter.Wait(ctx); err == nil {
				drivers[index], err = r.openDriver(target.Interface, index, retryTimeout)
			}
			return err
		})
	}
	return drivers, connects.Wait()
}

// openDriver assigns the clients without routing of their own to the nodes in turn, from the leader on, as a load balancer would.
func (r *realm) openDriver(interfaceName string, clientIndex int, retryTimeout time.Duration) (load.Driver, error) {
	members := r.listMembersFrom(clientIndex)
	switch interfaceName {
	case InterfaceHTTP:
		var urls []string
		for _, member := range members {
			urls = append(urls, r.credentials.FormatBaseURL(member.HTTPAddress))
		}
		driver := load.NewHTTPDriver(urls, r.credentials)
		r.addCleanup(func() { _ = driver.Close() })
		return driver, nil
	case InterfaceKurrentDB:
		connection, err := r.credentials.DialGRPC(members[0].GRPCAddress)
		if err != nil {
			return nil, err
		}
		r.addCleanup(func() { _ = connection.Close() })
		return load.NewKurrentDBDriver(connection, load.NewStoreDriver(r.client)), nil
	default:
		opened, err := r.openClient(client.Config{Endpoints: r.endpoints, RetryTimeout: retryTimeout})
		if err != nil {
			return nil, err
		}
		return load.NewStoreDriver(opened), opened.Connect(r.ctx)
	}
}

// listMembersFrom rotates the members so that the one at offset from the leader is first.
func (r *realm) listMembersFrom(offset int) []api.Member {
	leaderIndex := slices.IndexFunc(r.members, func(member api.Member) bool { return member.Name == r.start.Leader })
	first := (max(leaderIndex, 0) + offset) % len(r.members)
	return slices.Concat(r.members[first:], r.members[:first])
}
